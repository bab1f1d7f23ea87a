//! Remembers the hosts that answer probes, but whose votes were missing when a tree failed.
//!
//! The verdict is no blame: faulty provers can drop the votes of an honest host. So an *absent* host
//! still receives everything, and one broadcast vote of it ends its absence. Until then, no round
//! relies on it. Each verdict follows a quorum, so the absent hosts have at most a third of stake.

use std::collections::BTreeMap;

use slotfin_types::{Bitfield, Slot};

/// For how many slots a host stays absent without a vote. Hosts of release 0.2.0 send none unless
/// the plan has them.
const ABSENCE_SLOTS: u64 = 32;

#[derive(Default)]
pub(crate) struct Absences {
    hosts: Bitfield,
    /// For each of `hosts`, the last slot of its absence.
    end_slots: BTreeMap<usize, Slot>,
}

impl Absences {
    pub fn hosts(&self) -> &Bitfield {
        &self.hosts
    }

    pub fn insert_hosts(&mut self, hosts: &Bitfield, slot: Slot) {
        self.hosts.insert_all(hosts);
        self.end_slots.extend(hosts.iter().map(|host| (host, slot + ABSENCE_SLOTS)));
    }

    pub fn remove_hosts(&mut self, hosts: &Bitfield) {
        self.hosts = self.hosts.difference(hosts);
        self.end_slots.retain(|host, _| !hosts.contains(*host));
    }

    pub fn remove_expired_hosts(&mut self, current_slot: Slot) {
        for (host, _) in self.end_slots.extract_if(.., |_, end_slot| *end_slot < current_slot) {
            self.hosts.remove(host);
        }
    }
}
