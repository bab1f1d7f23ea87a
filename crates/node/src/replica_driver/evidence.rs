//! Keeps evidence of equivocation across restarts. A background thread writes it, so the replica
//! never waits for the disk.

use std::sync::Arc;

use crossbeam_channel::{Sender, unbounded};
use slotfin_replica::Equivocation;
use slotfin_storage::{DataDirectory, ValueFile};
use slotfin_types::{PartialCertificate, SignedProposal};
use ssz::Encode as _;
use ssz_derive::{Decode, Encode};

use crate::spawn_core_thread;

/// The earliest evidence is kept, so that an offender cannot displace it with more.
const MAX_EQUIVOCATIONS: usize = 256;
const MAX_EVIDENCE_BYTES: usize = 16 << 20;

/// The disk format of an [`Equivocation`].
#[derive(Encode, Decode)]
#[ssz(enum_behaviour = "union")]
enum Record {
    Proposals((SignedProposal, SignedProposal)),
    Votes((PartialCertificate, PartialCertificate)),
}

impl From<&Equivocation> for Record {
    fn from(equivocation: &Equivocation) -> Self {
        match equivocation.clone() {
            Equivocation::Proposals(pair) => Self::Proposals((*pair).into()),
            Equivocation::Votes(pair) => Self::Votes((*pair).into()),
        }
    }
}

impl From<&Record> for Equivocation {
    fn from(record: &Record) -> Self {
        match record {
            Record::Proposals(pair) => Self::Proposals(Box::new(pair.clone().into())),
            Record::Votes(pair) => Self::Votes(Box::new(pair.clone().into())),
        }
    }
}

pub(crate) struct EvidenceStore {
    equivocations: Arc<Vec<Equivocation>>,
    byte_count: usize,
    merged_count: usize,
    /// Carries at most `MAX_EQUIVOCATIONS` records in the life of the process.
    new_records: Sender<Record>,
}

impl EvidenceStore {
    pub fn open(directory: &DataDirectory) -> anyhow::Result<Self> {
        let (mut file, records) = ValueFile::<Vec<Record>>::open(directory, "evidence")?;
        let mut records = records.unwrap_or_default();
        let equivocations = Arc::new(records.iter().map(Equivocation::from).collect());
        let byte_count = records.ssz_bytes_len();
        let (new_records, receiver) = unbounded();
        // A failed start drops the store. This thread must not end first and hide that failure.
        let own_sender = new_records.clone();
        spawn_core_thread("evidence", move || {
            let _open_channel = own_sender;
            loop {
                records.push(receiver.recv()?);
                records.extend(receiver.try_iter());
                file.save_value(&records)?;
            }
        });
        Ok(Self { equivocations, byte_count, merged_count: 0, new_records })
    }

    /// Stores the new items of the append-only list `found`, and returns all that are stored.
    pub fn merge_equivocations(&mut self, found: &[Equivocation]) -> Arc<Vec<Equivocation>> {
        for equivocation in
            found.iter().skip(std::mem::replace(&mut self.merged_count, found.len()))
        {
            if self.equivocations.len() < MAX_EQUIVOCATIONS
                && self.byte_count < MAX_EVIDENCE_BYTES
                && !self.equivocations.contains(equivocation)
            {
                let record = Record::from(equivocation);
                self.byte_count += record.ssz_bytes_len();
                self.new_records.send(record).ok();
                Arc::make_mut(&mut self.equivocations).push(equivocation.clone());
            }
        }
        self.equivocations.clone()
    }
}
