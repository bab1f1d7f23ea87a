//! The one point at which a test harness can wrap a node. A node of a real network has none.

use std::{fmt, sync::Arc};

use slotfin_replica::ReplicaSetup;
use slotfin_types::{NodeIndex, Packet, UnixMs, ValidatorSets};

use crate::Effect;

/// Stands between one node's state machines and its driver. All threads of the node call it.
pub trait Interceptor: Send + Sync {
    /// Returns the effects that the driver executes instead of `effect`.
    fn rewrite_effect(&self, now: UnixMs, effect: Effect) -> Vec<Effect>;

    /// Whether a packet received from `peer` reaches its state machine.
    fn admit_packet(&self, _now: UnixMs, _peer: NodeIndex, _packet: &Packet) -> bool {
        true
    }

    /// Whether the transport forwards packets along their relay trees.
    fn is_relaying(&self) -> bool {
        true
    }

    /// Changes what the replica starts from.
    fn configure_replica(&self, _setup: &mut ReplicaSetup) {}

    /// Applies the `misbehavior` key of the fault file.
    fn select_behavior(&self, name: Option<&str>) -> anyhow::Result<()> {
        name.map_or(Ok(()), |name| anyhow::bail!("misbehavior {name:?} is unknown"))
    }
}

type CreateInterceptor = dyn Fn(&ValidatorSets, NodeIndex) -> Arc<dyn Interceptor> + Send + Sync;

/// Creates the interceptor of each process that starts.
#[derive(Clone)]
pub struct InterceptorFactory(pub Arc<CreateInterceptor>);

impl fmt::Debug for InterceptorFactory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("InterceptorFactory")
    }
}
