//! A priority queue over virtual time. Events of one millisecond keep their insertion order.

use std::collections::BTreeMap;

pub(crate) struct EventQueue<T> {
    buckets: BTreeMap<u64, Vec<T>>,
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self { buckets: BTreeMap::new() }
    }
}

impl<T> EventQueue<T> {
    pub fn push_event(&mut self, time_ms: u64, event: T) {
        self.buckets.entry(time_ms).or_default().push(event);
    }

    pub fn get_next_time(&self) -> Option<u64> {
        self.buckets.first_key_value().map(|(time_ms, _)| *time_ms)
    }

    /// Removes the events of the earliest millisecond, unless it is after `max_time_ms`.
    pub fn pop_due_events(&mut self, max_time_ms: u64) -> Option<(u64, Vec<T>)> {
        let entry = self.buckets.first_entry().filter(|entry| *entry.key() <= max_time_ms)?;
        Some(entry.remove_entry())
    }
}
