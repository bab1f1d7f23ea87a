//! Records what an outside observer would see of the nodes, and applies the history checks to it.

use slotfin_replica::SyncState;
use slotfin_testkit::{
    check::{Check, Violation, check_agreement, check_durability, check_signatures},
    history::{AuditEntry, BlockSample, SlotSample, StatusSample},
    timeline::Timeline,
};
use slotfin_types::{Slot, SlotClock, UnixMs};

use crate::{
    accounting::{Account, Accounting},
    cluster::Cluster,
    host::Host,
    process::Process,
    report::{SlotUsage, Traffic},
};

/// A slot's record is read this many slots after its start, when it no longer changes.
const SLOT_RECORD_DELAY_SLOTS: u64 = 3;

pub(crate) struct Observer {
    clock: SlotClock,
    pub statuses: Vec<StatusSample>,
    pub blocks: Vec<BlockSample>,
    pub slots: Vec<SlotSample>,
    pub slot_usage: Vec<SlotUsage>,
    /// What all nodes had sent at the start of the current slot.
    sampled_traffic: Traffic,
    accounting: Accounting,
}

impl Observer {
    /// Resets the counters of `cluster`, which is at time 0.
    pub fn new(clock: SlotClock, cluster: &mut Cluster) -> Self {
        cluster.network.sent_traffic.fill(Default::default());
        cluster
            .hosts
            .iter_mut()
            .for_each(|host| (host.effects.busy_ms, host.effects.cpu_ms) = (0.0, 0.0));
        Self {
            clock,
            statuses: Vec::new(),
            blocks: Vec::new(),
            slots: Vec::new(),
            slot_usage: Vec::new(),
            sampled_traffic: Traffic::default(),
            accounting: Accounting::new(cluster),
        }
    }

    pub fn sample_nodes(&mut self, cluster: &mut Cluster) -> serde_json::Result<()> {
        let is_slot_start =
            (cluster.now - self.clock.genesis_time_ms).is_multiple_of(self.clock.timing.slot_ms());
        cluster.second_hosts.iter_mut().for_each(|host| self.blocks.append(&mut host.new_blocks));
        for host in &mut cluster.hosts {
            self.blocks.append(&mut host.new_blocks);
            let Some(process) = host.get_running_process() else { continue };
            self.sample_status(cluster.now, host, process);
            let slot = self.clock.get_slot(cluster.now);
            if is_slot_start {
                self.sample_slot_record(slot - SLOT_RECORD_DELAY_SLOTS, host, process)?;
            }
            if host.may_leave() {
                for age in 1..SLOT_RECORD_DELAY_SLOTS {
                    self.sample_slot_record(slot - age, host, process)?;
                }
            }
        }
        if is_slot_start {
            self.sample_usage(cluster);
        }
        Ok(())
    }

    fn sample_status(&mut self, now: UnixMs, host: &Host, process: &Process) {
        let status = process.replica.get_status();
        self.statuses.push(StatusSample {
            node: host.node,
            time_ms: now,
            is_ready: status.sync_state == SyncState::Ready,
            is_recovering_from_loss: status.data_loss.is_some()
                && status.sync_state == SyncState::Recovering,
            current_slot: self.clock.get_slot(host.read_clock(now)),
            head_slot: status.head.slot,
            finalized_checkpoint_slot: status.finalized.round.to_slot(),
            finalized_slot: status.finalized_header.slot,
            finalized_height: status.finalized_header.height,
            finalized_root: status.finalized.root,
        });
    }

    fn sample_slot_record(
        &mut self,
        slot: Slot,
        host: &Host,
        process: &Process,
    ) -> serde_json::Result<()> {
        for record in process.replica.get_slot_records().iter().filter(|item| item.slot == slot) {
            let sample = serde_json::from_value(serde_json::to_value(record)?)?;
            self.slots.push(SlotSample { node: host.node, ..sample });
        }
        Ok(())
    }

    fn sample_usage(&mut self, cluster: &mut Cluster) {
        let counters = cluster.network.sent_traffic.iter();
        let total: Traffic = counters.flat_map(|node| node.by_topic.values().copied()).sum();
        let previous = std::mem::replace(&mut self.sampled_traffic, total);
        let hosts = cluster.hosts.iter_mut();
        let busy_ms: f64 = hosts.map(|host| std::mem::take(&mut host.effects.busy_ms)).sum();
        let processes = cluster.hosts.iter().filter_map(Host::get_running_process);
        let ended_slot = self.clock.get_slot(cluster.now) - 1;
        let proposals = (cluster.hosts.iter().flat_map(|host| &host.effects.audit_entries)).filter(
            |entry| matches!(entry, AuditEntry::Proposal { slot, .. } if *slot == ended_slot),
        );
        let usage = SlotUsage {
            traffic: Traffic {
                messages: total.messages - previous.messages,
                bytes: total.bytes - previous.bytes,
            },
            busy_ms: busy_ms as u64,
            proposal_count: proposals.count(),
            max_unfinalized_blocks: (processes.clone())
                .map(|process| process.view.get_progress().unfinalized_block_count)
                .fold(0, u64::max),
            max_pool_bytes: processes
                .map(|process| process.pool.get_stats().stored_bytes)
                .fold(0, usize::max),
        };
        tracing::info!(?usage, "slot {ended_slot} ended");
        self.slot_usage.push(usage);
        if Account::is_enabled() {
            self.accounting.log_slot(cluster, self.clock.get_slot(cluster.now));
        }
    }

    /// Checks agreement, durability and signatures, that no process exited by itself, and that
    /// every node has backfilled its history, unless the run ends in a halt.
    pub fn check_safety(&self, cluster: &Cluster, timeline: &Timeline) -> Vec<Violation> {
        let hosts = cluster.hosts.iter().chain(&cluster.second_hosts);
        let honest_hosts = hosts.clone().filter(|host| timeline.is_honest(host.node));
        let audit_entries: Vec<_> =
            honest_hosts.flat_map(|host| host.effects.audit_entries.iter().cloned()).collect();
        let exits = hosts.filter_map(|host| {
            let message = format!("node {} exited: {:#}", host.node, host.exit_error.as_ref()?);
            Some(Violation::new(Check::Run, message))
        });
        let gaps = cluster.hosts.iter().filter(|_| !timeline.ends_in_halt()).filter_map(|host| {
            let count = host.get_running_process()?.view.get_progress().missing_block_count;
            let message = format!("node {} lacks {count} finalized blocks at the end", host.node);
            (count > 0).then_some(Violation::new(Check::Durability, message))
        });
        exits
            .chain(gaps)
            .chain(check_agreement(&self.blocks, &self.statuses))
            .chain(check_durability(&self.statuses, timeline))
            .chain(check_signatures(&audit_entries))
            .collect()
    }
}
