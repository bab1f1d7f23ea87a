//! The input of a slot's aggregation plan.

use ssz::{Decode, DecodeError, Encode};

use crate::Regions;

/// The proposer's view of the provers, from which all nodes derive one aggregation plan.
/// It is a hint, never a validity rule.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Roster {
    /// The typical one-way delay between two nodes.
    pub hop_ms: u16,
    /// For each node, its job time as a percentage of the modelled time; 0 if it is not live.
    pub job_time_percents: Vec<u16>,
    /// The nodes with short round trips among them.
    pub regions: Regions,
    /// The number of proofs that the nodes of a quorum can each verify at once; 0 if unknown.
    pub verifier_core_count: u8,
    /// For each node, its measured upload rate; 0, or no entry, if its link has limited nothing.
    pub upload_mbit_s: Vec<u16>,
}

/// The last field, or the last three, are omitted if they are the default. Evidence files hold
/// proposals that were signed without them.
impl Encode for Roster {
    fn is_ssz_fixed_len() -> bool {
        false
    }

    fn ssz_append(&self, buffer: &mut Vec<u8>) {
        let Self { hop_ms, job_time_percents, regions, verifier_core_count, upload_mbit_s } =
            self.clone();
        if !upload_mbit_s.is_empty() {
            (hop_ms, job_time_percents, regions, verifier_core_count, upload_mbit_s)
                .ssz_append(buffer);
        } else if regions == Regions::default() && verifier_core_count == 0 {
            (hop_ms, job_time_percents).ssz_append(buffer);
        } else {
            (hop_ms, job_time_percents, regions, verifier_core_count).ssz_append(buffer);
        }
    }

    fn ssz_bytes_len(&self) -> usize {
        let mut buffer = Vec::new();
        self.ssz_append(&mut buffer);
        buffer.len()
    }
}

impl Decode for Roster {
    fn is_ssz_fixed_len() -> bool {
        false
    }

    fn from_ssz_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        if let Ok((hop_ms, job_time_percents)) = Decode::from_ssz_bytes(bytes) {
            return Ok(Self { hop_ms, job_time_percents, ..Self::default() });
        }
        let (hop_ms, job_time_percents, regions, verifier_core_count, upload_mbit_s) =
            Decode::from_ssz_bytes(bytes).or_else(|_| {
                let (hop_ms, percents, regions, core_count) = Decode::from_ssz_bytes(bytes)?;
                Ok((hop_ms, percents, regions, core_count, Vec::new()))
            })?;
        Ok(Self { hop_ms, job_time_percents, regions, verifier_core_count, upload_mbit_s })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_encodings_round_trip() {
        let short = Roster { hop_ms: 10, job_time_percents: vec![100, 0], ..Roster::default() };
        assert_eq!(short.as_ssz_bytes(), [10, 0, 6, 0, 0, 0, 100, 0, 0, 0]);
        let with_regions = Roster { regions: [1, 1].into_iter().collect(), ..short.clone() };
        let with_cores = Roster { verifier_core_count: 4, ..short.clone() };
        assert_eq!(with_cores.as_ssz_bytes(), [10, 0, 11, 0, 0, 0, 15, 0, 0, 0, 4, 100, 0, 0, 0]);
        let with_rates = Roster { upload_mbit_s: vec![0, 30], ..short.clone() };
        for roster in [with_rates, with_cores, with_regions, short] {
            assert_eq!(Roster::from_ssz_bytes(&roster.as_ssz_bytes()), Ok(roster));
        }
    }
}
