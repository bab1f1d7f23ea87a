//! One test node: a chain core on a memory disk, with fake signatures.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use slotfin_chain::{ChainConfig, ChainError, ChainSetup, ChainView, OpenedChain, open_chain};
use slotfin_ledger::{FinalizedState, Seed};
use slotfin_storage::{DataDirectory, Disk as _, EpochStore, MemoryDisk, OpenMode};
use slotfin_types::{
    AccountKey, BlsSignature, Certificate, ChainEvent, ChainSpec, Checkpoint, Genesis, Hash,
    NodeIndex, PartialCertificate, Payment, PaymentSignature, Proof, Signatures, SignedTransaction,
    UnixMs, ValidatorSets, Vote, hash_parts, split_units,
};

pub const ACCOUNT_COUNT: u64 = 200;
pub const VALID_SIGNATURE: PaymentSignature = PaymentSignature([1; 64]);
const VALID_SIGNATURES: Signatures =
    Signatures::Proof(Proof { depth: 1, signature: BlsSignature([1; 48]), repeats: Vec::new() });

pub fn derive_account(index: u64) -> AccountKey {
    AccountKey(hash_parts(&[&index.to_le_bytes()]).0)
}

fn encode_accounts() -> Vec<u8> {
    let encode_record = |index| [&derive_account(index).0[..], &100_000u64.to_le_bytes()].concat();
    (0..ACCOUNT_COUNT).flat_map(encode_record).collect()
}

pub fn create_genesis_state(spec: &ChainSpec, seed: Seed) -> FinalizedState {
    FinalizedState::from_genesis(spec, &encode_accounts()[..], seed).unwrap()
}

pub fn create_spec(node_count: usize, max_block_payments: u32) -> Arc<ChainSpec> {
    let validators = (0..node_count as u32).map(|index| (NodeIndex(index), 1));
    let genesis = Genesis {
        max_block_payments,
        account_count: ACCOUNT_COUNT,
        accounts_hash: hash_parts(&[&encode_accounts()]),
        ..Genesis::without_keys(node_count, validators)
    };
    Arc::new(ChainSpec::new(genesis).unwrap())
}

/// A certificate that justifies and finalizes `source`.
pub fn create_proof(spec: &ChainSpec, source: Checkpoint) -> Arc<Certificate> {
    let vote = Vote { source, target: Checkpoint { round: source.round + 1, ..source } };
    let signers = (0..spec.membership.validator_count()).collect();
    Arc::new(Certificate {
        pieces: vec![PartialCertificate { vote, signers, signatures: VALID_SIGNATURES }],
    })
}

/// What a node does to the packets that it sends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Behavior {
    #[default]
    Honest,
    Silent,
    /// Flips one bit in each packet.
    Corrupting,
}

#[derive(Default)]
pub struct Node {
    pub disk: MemoryDisk,
    pub config: ChainConfig,
    /// The specs after epoch 0 that a trusted checkpoint proves.
    pub trusted_specs: Vec<Arc<ChainSpec>>,
    pub process: Option<OpenedChain>,
    pub boot_count: u64,
    pub behavior: Behavior,
    /// Accepts any payment signature.
    pub skips_verification: bool,
    /// Passes inputs before the core has run out of work, as the node's driver does.
    pub interrupts_polling: bool,
    /// Nodes exchange packets only within one partition.
    pub partition: u8,
    pub events: Vec<ChainEvent>,
    pub error: Option<ChainError>,
    pub wakeup_time: UnixMs,
    pub store_idle_time: UnixMs,
    pub sent_packet_count: usize,
    pub sent_bytes: usize,
    /// Limits the packets of the chain above 2 KiB, which leave one at a time.
    pub upload_mbit_s: Option<std::num::NonZeroU32>,
    pub uplink_idle_time: UnixMs,
    verified_count: Arc<AtomicUsize>,
}

impl Node {
    pub fn open_process(&mut self, spec: &Arc<ChainSpec>, node: NodeIndex, seed: Seed) {
        self.try_open_process(spec, node, seed).unwrap();
    }

    pub fn try_open_process(
        &mut self,
        spec: &Arc<ChainSpec>,
        node: NodeIndex,
        seed: Seed,
    ) -> Result<(), ChainError> {
        self.process = None;
        let (verified_count, skips_verification) =
            (self.verified_count.clone(), self.skips_verification);
        // `VALID_SIGNATURES` stands for the aggregate signature of all validators.
        let (validator_count, chain_id) = (spec.membership.validator_count(), spec.chain_id);
        let directory = DataDirectory::open(Arc::new(self.disk.clone()), spec)?;
        let sets = ValidatorSets::from(spec.clone());
        self.trusted_specs.iter().for_each(|spec| assert!(sets.append_spec(spec.clone())));
        EpochStore::new(&directory).load_handovers(&sets)?;
        let setup = ChainSetup {
            sets,
            config: self.config.clone(),
            node,
            directory,
            seed,
            pool_config: Default::default(),
            batch_keys: Arc::new(crate::batch_keys::UncheckedBatchKeys),
            verify_payments: Arc::new(move |payments| {
                verified_count.fetch_add(payments.len(), Ordering::Relaxed);
                let is_valid = |unit: &[Payment]| {
                    let signed = SignedTransaction::decode_entries(&chain_id, unit);
                    let signature = signed.map_or(unit[0].signature, |signed| signed.signatures[0]);
                    skips_verification || signature == VALID_SIGNATURE
                };
                split_units(payments).flat_map(|unit| vec![is_valid(unit); unit.len()]).collect()
            }),
            prover: Arc::new(crate::verifier::RefusingProver),
            verifier: Arc::new(crate::verifier::PredicateVerifier(move |proof: &Certificate| {
                proof.pieces.iter().all(|partial| {
                    partial.signatures == VALID_SIGNATURES
                        && partial.signers.len() == validator_count
                })
            })),
        };
        self.process = Some(open_chain(setup, || Ok(create_genesis_state(spec, seed)))?);
        self.boot_count += 1;
        self.events.clear();
        Ok(())
    }

    pub fn get_view(&self) -> &ChainView {
        let Some(process) = &self.process else { panic!("the node stopped: {:?}", self.error) };
        &process.view
    }

    pub fn get_verified_count(&self) -> usize {
        self.verified_count.load(Ordering::Relaxed)
    }

    pub fn has_imported(&self, root: Hash) -> bool {
        let is_match = |event: &ChainEvent| matches!(event, ChainEvent::BlockImported(header) if header.compute_root() == root);
        self.events.iter().rev().any(is_match)
    }

    pub fn has_deferred(&self, root: Hash) -> bool {
        (self.events.iter())
            .any(|event| matches!(event, ChainEvent::BlockIsDeferred(found) if *found == root))
    }

    pub fn has_rejected(&self, root: Hash) -> bool {
        self.events
            .iter()
            .any(|event| matches!(event, ChainEvent::BlockRejected(rejected) if *rejected == root))
    }

    pub fn has_evicted(&self, root: Hash) -> bool {
        self.events
            .iter()
            .any(|event| matches!(event, ChainEvent::BlockEvicted(evicted) if *evicted == root))
    }

    /// Whether the node has reported `expected`, or a later checkpoint, as finalized.
    pub fn has_finalized(&self, expected: Checkpoint) -> bool {
        let is_match = |event: &ChainEvent| matches!(event, ChainEvent::Finalized { checkpoint, .. } if checkpoint.round >= expected.round);
        self.events.iter().rev().any(is_match)
    }

    pub fn list_files(&self, suffix: &str) -> Vec<String> {
        self.disk.list_paths().into_iter().filter(|path| path.ends_with(suffix)).collect()
    }

    /// Inverts every 97th byte of the file at `path`.
    pub fn corrupt_file(&self, path: &str) {
        let file = self.disk.open_file(path, OpenMode::Update).unwrap();
        let mut bytes = file.read_at(0, file.get_length().unwrap() as usize).unwrap();
        bytes.iter_mut().step_by(97).for_each(|byte| *byte = !*byte);
        file.write_at(0, &bytes).unwrap();
        file.sync_data().unwrap();
    }
}
