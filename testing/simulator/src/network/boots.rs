//! The boot id guard (R9) of all nodes, which decides whether a handshake opens a session.

use std::time::Duration;

use slotfin_network::{Boot, BootRegistry, Verdict};
use slotfin_testkit::conditions::NodeConditions;
use slotfin_types::{Bitfield, UnixMs};

use crate::machines::{MachineIndex, Machines};

struct RunningProcess {
    boot: Boot,
    /// In simulated time, unlike the start time in `boot`.
    started_at: UnixMs,
    /// By peer.
    registries: Vec<BootRegistry>,
    /// The nodes whose last verdict on this process was [`Verdict::Superseded`].
    refusing_peers: Bitfield,
}

pub(super) struct Boots {
    machines: Machines,
    /// By machine.
    processes: Vec<Option<RunningProcess>>,
}

impl Boots {
    pub fn new(machines: Machines) -> Self {
        Self { machines, processes: machines.iter_machines().map(|_| None).collect() }
    }

    /// The nodes that know a newer process than that of `machine`.
    pub fn get_refusing_peers(&self, machine: MachineIndex) -> Option<&Bitfield> {
        self.processes[machine.to_usize()].as_ref().map(|process| &process.refusing_peers)
    }

    /// Records the start or the end of the process of `machine`.
    pub fn apply_conditions(
        &mut self,
        now: UnixMs,
        machine: MachineIndex,
        conditions: &NodeConditions,
    ) {
        let node_count = self.machines.node_count;
        let process = &mut self.processes[machine.to_usize()];
        if conditions.is_down {
            *process = None;
        } else if process.is_none() {
            let boot = Boot {
                start_time_ms: now.saturating_add_signed(conditions.clock_skew_ms),
                boot_id: 2 * now + u64::from(machine.to_usize() >= node_count),
            };
            let registries = (0..node_count).map(|_| BootRegistry::default()).collect();
            *process = Some(RunningProcess {
                boot,
                started_at: now,
                registries,
                refusing_peers: Bitfield::default(),
            });
        }
    }

    /// The verdict of `machine` on the hello of `peer`. `is_connected` says whether an earlier session
    /// with that node has not timed out yet.
    pub fn admit_peer(
        &mut self,
        now: UnixMs,
        machine: MachineIndex,
        peer: MachineIndex,
        is_connected: bool,
    ) -> Verdict {
        let Ok([Some(process), Some(peer_process)]) =
            self.processes.get_disjoint_mut([machine.to_usize(), peer.to_usize()])
        else {
            return Verdict::Deferred;
        };
        let time = Duration::from_millis(now);
        let uptime = Duration::from_millis(now.saturating_sub(peer_process.started_at));
        let verdict = process.registries[self.machines.get_node(peer).to_usize()].admit_boot(
            peer_process.boot,
            uptime,
            time,
            time,
            is_connected,
        );
        let index = self.machines.get_node(machine).to_usize();
        match verdict {
            Verdict::Superseded => _ = peer_process.refusing_peers.insert(index),
            Verdict::Accepted => peer_process.refusing_peers.remove(index),
            Verdict::Deferred => {}
        }
        verdict
    }
}
