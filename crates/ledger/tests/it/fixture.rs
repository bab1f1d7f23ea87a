//! A chain with funded wallets. A signature is valid unless its first byte is `BAD_SIGNATURE`.
#![allow(dead_code, reason = "the tests of two crates and a benchmark each use a part")]

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use slotfin_ledger::{BlockError, ExecutedBlock, FinalizedState, Ledger};
use slotfin_mempool::{
    Admission, BatchKeys, LogWrite, ManifestResolver, Pool, PoolConfig, PoolInput, PoolOutput,
    PoolPort, PoolSetup, PoolTime, PoolView, Refusal, Resolution,
};
use slotfin_types::{
    AccountKey, ChainSpec, Genesis, Hash, NodeIdentity, NodeIndex, Outgoing, Packet, Payment,
    Reference, SignedTransaction, Slot, UnixMs, ValidatorSets, hash_parts, split_units,
};

pub const SLOT_MS: u64 = slotfin_types::Timing::DEFAULT.slot_ms();
pub const OPENING_BALANCE: u64 = 1_000_000;
pub const BAD_SIGNATURE: u8 = 0xff;

pub fn derive_key(wallet: u64) -> AccountKey {
    AccountKey(hash_parts(&[&wallet.to_le_bytes()]).0)
}

pub fn encode_accounts(balances: impl IntoIterator<Item = (u64, u64)>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (wallet, balance) in balances {
        bytes.extend(derive_key(wallet).0);
        bytes.extend(balance.to_le_bytes());
    }
    bytes
}

pub fn create_resolver((built, manifest): &(ExecutedBlock, Vec<u8>)) -> ManifestResolver {
    ManifestResolver::decode(manifest, built.block.header.payment_count).unwrap()
}

/// A payment that expires in slot 20.
pub fn create_payment(sender: u64, recipient: u64, amount: u64, reference: u64) -> Payment {
    Payment {
        sender: derive_key(sender),
        recipient: derive_key(recipient),
        amount,
        expiry_slot: 20,
        reference: Reference(u128::from(reference).to_le_bytes()),
        ..Payment::default()
    }
}

fn has_valid_signatures(chain_id: &Hash, unit: &[Payment]) -> bool {
    if !unit[0].is_transaction_entry() {
        return unit[0].signature.0[0] != BAD_SIGNATURE;
    }
    SignedTransaction::decode_entries(chain_id, unit).is_ok_and(|signed| {
        signed.signatures.iter().all(|signature| signature.0[0] != BAD_SIGNATURE)
    })
}

/// A batch's signature is the signer's identity followed by the signing root.
pub struct TestKeys(NodeIdentity);

impl BatchKeys for TestKeys {
    fn sign_batch(&self, signing_root: &Hash) -> [u8; 64] {
        [self.0.0, signing_root.0].as_flattened().try_into().unwrap()
    }

    fn verify_batch(
        &self,
        origin: &NodeIdentity,
        signing_root: &Hash,
        signature: &[u8; 64],
    ) -> bool {
        Self(*origin).sign_batch(signing_root) == *signature
    }
}

pub struct TestChain {
    pub spec: Arc<ChainSpec>,
    pub accounts_file: Vec<u8>,
}

impl TestChain {
    pub fn new(node_count: u32, wallet_count: u64, max_block_payments: u32) -> Self {
        let file = encode_accounts((0..wallet_count).map(|wallet| (wallet, OPENING_BALANCE)));
        Self::from_accounts(node_count, file, max_block_payments)
    }

    pub fn from_accounts(node_count: u32, accounts_file: Vec<u8>, max_block_payments: u32) -> Self {
        let validators = (0..node_count).map(|node| (NodeIndex(node), 1));
        let genesis = Genesis {
            max_block_payments,
            account_count: accounts_file.len() as u64 / 40,
            accounts_hash: hash_parts(&[&accounts_file]),
            ..Genesis::without_keys(node_count as usize, validators)
        };
        Self { spec: Arc::new(ChainSpec::new(genesis).unwrap()), accounts_file }
    }

    pub fn get_keys(&self, index: u32) -> TestKeys {
        TestKeys(
            self.spec
                .set
                .get_member(NodeIndex(index))
                .map(|member| member.identity)
                .unwrap_or_default(),
        )
    }

    pub fn start_node(&self, index: u32, boot_count: u8) -> TestNode {
        self.start_configured_node(index, boot_count, PoolConfig::default())
    }

    pub fn start_configured_node(
        &self,
        index: u32,
        boot_count: u8,
        config: PoolConfig,
    ) -> TestNode {
        let (spec, node) = (self.spec.clone(), NodeIndex(index));
        let seed = hash_parts(&[&index.to_le_bytes(), &[boot_count]]).0;
        let state = FinalizedState::from_genesis(&spec, &self.accounts_file[..], seed).unwrap();
        let ledger = Ledger::new(spec.clone(), state);
        let chain_id = spec.chain_id;
        let verifier = Arc::new(move |entries: &[Payment]| {
            let results = split_units(entries)
                .map(|unit| vec![has_valid_signatures(&chain_id, unit); unit.len()]);
            results.flatten().collect()
        });
        let keys = Arc::new(self.get_keys(index));
        let sets = ValidatorSets::from(spec);
        let setup = PoolSetup {
            sets: sets.clone(),
            config,
            node,
            state: ledger.get_reader(),
            verifier,
            keys,
            seed,
        };
        let machine = Pool::new(setup);
        let node = TestNode {
            index: node,
            sets,
            ledger,
            pool: machine.get_view(),
            port: machine.create_port(),
            machine: machine.into(),
            now: Cell::default(),
            outbox: RefCell::default(),
            log: RefCell::default(),
            is_disk_stalled: false,
        };
        node.pass_input(0, PoolInput::Tick);
        node
    }
}

/// A ledger and a pool whose tasks and writes take no time.
pub struct TestNode {
    pub index: NodeIndex,
    pub sets: ValidatorSets,
    pub ledger: Ledger,
    pub machine: RefCell<Pool>,
    pub pool: PoolView,
    pub port: PoolPort,
    /// The latest time of an input.
    now: Cell<UnixMs>,
    outbox: RefCell<Vec<Outgoing>>,
    pub log: RefCell<Vec<LogWrite>>,
    pub is_disk_stalled: bool,
}

impl TestNode {
    pub fn get_tip_root(&self) -> Hash {
        self.ledger.get_finalized_header().compute_root()
    }

    fn get_time(&self, now: UnixMs) -> PoolTime {
        self.now.set(now.max(self.now.get()));
        PoolTime { clock_ms: now, uptime_ms: self.now.get() }
    }

    /// The resulting packets wait for [`Self::take_packets`].
    pub fn pass_input(&self, now: UnixMs, input: PoolInput) {
        let outputs = self.machine.borrow_mut().run_inline(self.get_time(now), input);
        for output in outputs {
            match output {
                PoolOutput::Send(outgoing) => self.outbox.borrow_mut().push(outgoing),
                PoolOutput::Write(write) if !self.is_disk_stalled => {
                    self.log.borrow_mut().push(write);
                    self.pass_input(now, PoolInput::WriteDone(0));
                }
                _ => {}
            }
        }
    }

    pub fn take_packets(&self) -> Vec<Outgoing> {
        self.outbox.take()
    }

    /// Passes the events of `port` to the pool.
    pub fn pass_events(&mut self) {
        while let Some(event) = self.port.poll_event() {
            self.pass_input(self.now.get(), PoolInput::Block(event));
        }
    }

    pub fn submit_payments(
        &self,
        now: UnixMs,
        payments: impl IntoIterator<Item = Payment>,
    ) -> Vec<Result<Admission, Refusal>> {
        let results =
            self.machine.borrow_mut().admit_payments(self.get_time(now), Vec::from_iter(payments));
        self.pass_input(now, PoolInput::Tick);
        results
    }

    pub fn handle_tick(&self, now: UnixMs) -> Vec<Outgoing> {
        self.pass_input(now, PoolInput::Tick);
        self.take_packets()
    }

    pub fn handle_packet(&self, now: UnixMs, sender: NodeIndex, packet: &Packet) -> Vec<Outgoing> {
        self.pass_input(now, PoolInput::Packet(sender, packet.clone()));
        self.take_packets()
    }

    pub fn build_on_tip(&mut self, slot: u64) -> (ExecutedBlock, Vec<u8>) {
        self.build_block(slot, self.get_tip_root())
    }

    pub fn build_block(&mut self, slot: u64, parent_root: Hash) -> (ExecutedBlock, Vec<u8>) {
        let result =
            self.port.build_block(slot * SLOT_MS, &mut self.ledger, Slot(slot), parent_root);
        self.pass_events();
        result.unwrap()
    }

    pub fn import_manifest(
        &mut self,
        proposal: &(ExecutedBlock, Vec<u8>),
    ) -> Result<ExecutedBlock, BlockError> {
        let (header, resolver) = (&proposal.0.block.header, &mut create_resolver(proposal));
        let Resolution::Ready(candidates) = self.port.resolve_manifest(0, header, resolver) else {
            panic!("node {} cannot resolve the manifest of slot {}", self.index, header.slot);
        };
        self.pass_events();
        self.ledger.import_candidates(header, &candidates.to_groups())
    }

    pub fn finalize_block(&mut self, block: &ExecutedBlock) {
        self.ledger.finalize_block(&block.root).unwrap();
        self.remove_finalized(block);
    }

    pub fn remove_finalized(&mut self, block: &ExecutedBlock) {
        self.port.remove_finalized(block);
        self.port.set_finalized_checkpoint(block.block.header.slot);
        self.pass_events();
    }
}
