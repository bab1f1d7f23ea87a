//! Selects the connection of the next permit, in a time that is logarithmic in the busy ones.

use std::collections::BTreeSet;

use crate::{
    class::{ConnectionId, Priority},
    connection::Connection,
};

/// While both wait, answers get this many bytes for each byte of new batches.
const ANSWER_WEIGHT: i64 = 15;

#[derive(Default)]
pub(crate) struct Turns {
    /// For each priority, the connections that can take a permit.
    connections: [BTreeSet<(u64, ConnectionId)>; 4],
    /// Positive while answers have had more than their share.
    answer_surplus_bytes: i64,
}

impl Turns {
    /// Must follow every change of `connection`.
    pub fn update_turn(&mut self, id: ConnectionId, connection: &mut Connection) {
        let turn = connection.compute_turn();
        let previous = std::mem::replace(&mut connection.turn, turn);
        if previous == turn {
            return;
        }
        if let Some((priority, sequence)) = previous {
            self.connections[priority as usize].remove(&(sequence, id));
        }
        if let Some((priority, sequence)) = turn {
            self.connections[priority as usize].insert((sequence, id));
        }
    }

    pub fn get_next_turn(&self) -> Option<(Priority, ConnectionId)> {
        use Priority::{Answers, Batches, Control, Votes};
        let [third, fourth] =
            if self.answer_surplus_bytes > 0 { [Batches, Answers] } else { [Answers, Batches] };
        [Control, Votes, third, fourth].into_iter().find_map(|priority| {
            self.connections[priority as usize].first().map(|(_, id)| (priority, *id))
        })
    }

    /// Precedes the [`Turns::update_turn`] of the released connection.
    pub fn record_permit(&mut self, priority: Priority, byte_count: u64) {
        let is_waiting = |priority: Priority| !self.connections[priority as usize].is_empty();
        self.answer_surplus_bytes += match priority {
            Priority::Answers if is_waiting(Priority::Batches) => byte_count as i64,
            Priority::Batches if is_waiting(Priority::Answers) => {
                -ANSWER_WEIGHT * byte_count as i64
            }
            _ => 0,
        };
    }
}
