//! The boot id guard (R9) of all nodes, which decides whether a handshake opens a session.

use std::time::Duration;

use slotfin_network::{Boot, BootRegistry, Verdict};
use slotfin_testkit::conditions::NodeConditions;
use slotfin_types::{NodeIndex, UnixMs};

struct RunningProcess {
    boot: Boot,
    /// In simulated time, unlike the start time in `boot`.
    started_at: UnixMs,
    /// By peer.
    registries: Vec<BootRegistry>,
}

pub(super) struct Boots {
    /// By node.
    processes: Vec<Option<RunningProcess>>,
}

impl Boots {
    pub fn new(node_count: usize) -> Self {
        Self { processes: (0..node_count).map(|_| None).collect() }
    }

    /// Records the start or the end of the process of `node`.
    pub fn apply_conditions(&mut self, now: UnixMs, node: NodeIndex, conditions: &NodeConditions) {
        let node_count = self.processes.len();
        let process = &mut self.processes[node.to_usize()];
        if conditions.is_down {
            *process = None;
        } else if process.is_none() {
            let boot = Boot {
                start_time_ms: now.saturating_add_signed(conditions.clock_skew_ms),
                boot_id: now,
            };
            let registries = (0..node_count).map(|_| BootRegistry::default()).collect();
            *process = Some(RunningProcess { boot, started_at: now, registries });
        }
    }

    /// The verdict of `node` on the hello of `peer`. `is_connected` says whether an earlier session
    /// of the two has not timed out yet.
    pub fn admit_peer(
        &mut self,
        now: UnixMs,
        node: NodeIndex,
        peer: NodeIndex,
        is_connected: bool,
    ) -> Verdict {
        let Ok([Some(process), Some(peer_process)]) =
            self.processes.get_disjoint_mut([node.to_usize(), peer.to_usize()])
        else {
            return Verdict::Deferred;
        };
        let time = Duration::from_millis(now);
        let uptime = Duration::from_millis(now.saturating_sub(peer_process.started_at));
        process.registries[peer.to_usize()].admit_boot(
            peer_process.boot,
            uptime,
            time,
            time,
            is_connected,
        )
    }
}
