//! Executes the core's effects: each goes to the transport or into the channel of a thread.

use std::sync::Arc;

use anyhow::Context as _;
use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
use slotfin_chain::ChainInput;
use slotfin_core::{Effect, Interceptor, Work, WorkerQueue};
use slotfin_mempool::PoolInput;
use slotfin_network::{Delivery, Network};
use slotfin_replica::ReplicaInput;
use slotfin_types::PeerSet;

use crate::{Clock, cpu_budget::set_verification_backlog, exit_with_error};

/// Hours of inputs, so the channel fills, and the node stops, only if the chain's thread hangs.
const MAX_QUEUED_CHAIN_INPUTS: usize = 16_384;

type Channel<T> = (Sender<T>, Receiver<T>);

/// The channels between a node's threads. No method blocks.
pub struct Executor {
    clock: Clock,
    interceptor: Option<Arc<dyn Interceptor>>,
    network: Network,
    set_peers: PeerSetter,
    /// The replica never blocks, and takes these inputs before any packet.
    replica_inputs: Channel<ReplicaInput>,
    chain_inputs: Channel<ChainInput>,
    /// The pool never blocks either.
    pool_inputs: Channel<PoolInput>,
    worker_queues: [Channel<Work>; WorkerQueue::ALL.len()],
}

type PeerSetter = Box<dyn Fn(PeerSet) -> anyhow::Result<()> + Send + Sync>;

impl Executor {
    pub(crate) fn new(
        clock: Clock,
        interceptor: Option<Arc<dyn Interceptor>>,
        network: Network,
        set_peers: PeerSetter,
    ) -> Self {
        Self {
            clock,
            interceptor,
            network,
            set_peers,
            replica_inputs: unbounded(),
            chain_inputs: bounded(MAX_QUEUED_CHAIN_INPUTS),
            pool_inputs: unbounded(),
            worker_queues: WorkerQueue::ALL.map(|_| unbounded()),
        }
    }

    pub(crate) fn clone_interceptor(&self) -> Option<Arc<dyn Interceptor>> {
        self.interceptor.clone()
    }

    pub(crate) fn get_replica_inputs(&self) -> Receiver<ReplicaInput> {
        self.replica_inputs.1.clone()
    }

    pub(crate) fn get_chain_inputs(&self) -> Receiver<ChainInput> {
        self.chain_inputs.1.clone()
    }

    pub(crate) fn get_pool_inputs(&self) -> Receiver<PoolInput> {
        self.pool_inputs.1.clone()
    }

    pub(crate) fn get_work_items(&self, queue: WorkerQueue) -> Receiver<Work> {
        self.worker_queues[queue as usize].1.clone()
    }

    /// Whether a received packet goes to its state machine.
    pub fn admit_delivery(&self, delivery: &Delivery) -> bool {
        self.interceptor.as_ref().is_none_or(|interceptor| {
            interceptor.admit_packet(self.clock.read_ms(), delivery.sender, &delivery.packet)
        })
    }

    /// Executes `effect`, and ends the process if that fails.
    pub fn execute_effect(&self, effect: Effect) {
        let result = match &self.interceptor {
            None => self.dispatch_effect(effect),
            Some(interceptor) => {
                (interceptor.rewrite_effect(self.clock.read_ms(), effect).into_iter())
                    .try_for_each(|effect| self.dispatch_effect(effect))
            }
        };
        result.unwrap_or_else(|error| exit_with_error(error));
    }

    fn dispatch_effect(&self, effect: Effect) -> anyhow::Result<()> {
        match effect {
            Effect::Send(outgoing) => self.network.send(outgoing),
            Effect::Replica(input) => self.replica_inputs.0.send(input)?,
            Effect::Chain(input) => {
                if let ChainInput::VerificationBacklog(has_backlog) = input {
                    set_verification_backlog(has_backlog);
                }
                self.chain_inputs.0.try_send(input).context("cannot queue an input of the chain")?
            }
            Effect::Pool(input) => self.pool_inputs.0.send(input)?,
            Effect::Run(work) => {
                let queue = work.get_queue();
                let (sender, _) = &self.worker_queues[queue as usize];
                if queue.admit_item(sender.len())? {
                    sender.send(work)?;
                }
            }
            Effect::SetPeers(peer_set) => (self.set_peers)(peer_set)?,
            Effect::Stop(error) => return Err(error),
        }
        Ok(())
    }
}
