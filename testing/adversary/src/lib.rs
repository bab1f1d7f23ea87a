//! Byzantine behaviors, as wrappers around an honest node's core.
//!
//! An [`Adversary`] sees every effect of the replica, the chain and the payment pool, and every
//! received packet. It signs with its own copy of the node's keys, because the node's signer
//! refuses conflicting messages. The same code runs in node processes and in the simulator.

mod adversary;
mod altered_proofs;
mod batch_source;
mod behavior;
mod censor;
mod colluding_censors;
mod conflicting_batches;
mod devnet;
mod equivocate;
mod false_prevote;
mod false_status;
mod faulty_collector;
mod faulty_prover;
mod faulty_relay;
mod flood;
mod invalid;
mod misbehavior;
mod replay;
mod withhold;

pub use adversary::Adversary;
pub use behavior::AdversaryKeys;
pub use devnet::create_devnet_factory;
pub use misbehavior::Misbehavior;
