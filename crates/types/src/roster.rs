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
}

/// `regions` and `verifier_core_count` are omitted if both are the default. Evidence files hold
/// proposals that were signed without them.
impl Encode for Roster {
    fn is_ssz_fixed_len() -> bool {
        false
    }

    fn ssz_append(&self, buffer: &mut Vec<u8>) {
        let Self { hop_ms, job_time_percents, regions, verifier_core_count } = self.clone();
        if regions == Regions::default() && verifier_core_count == 0 {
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
        let (hop_ms, job_time_percents, regions, verifier_core_count) =
            Decode::from_ssz_bytes(bytes)?;
        Ok(Self { hop_ms, job_time_percents, regions, verifier_core_count })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_encodings_round_trip() {
        let short = Roster { hop_ms: 10, job_time_percents: vec![100, 0], ..Roster::default() };
        assert_eq!(short.as_ssz_bytes(), [10, 0, 6, 0, 0, 0, 100, 0, 0, 0]);
        let with_regions = Roster { regions: [1, 1].into_iter().collect(), ..short.clone() };
        for roster in [Roster { verifier_core_count: 4, ..short.clone() }, with_regions, short] {
            assert_eq!(Roster::from_ssz_bytes(&roster.as_ssz_bytes()), Ok(roster));
        }
    }
}
