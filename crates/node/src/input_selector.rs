//! Selects the next input of a driver's thread, so that no queue starves another.
//!
//! The first queue carries the node's own commands and results, and always goes first. Peers and
//! clients can flood the others, so while several of those have inputs, they share the thread's time.

use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvError, Select, SelectedOperation};

/// The time for which a queue goes before the next one, when both begin to compete.
const HEAD_START: Duration = Duration::from_millis(2);
/// The second queue gets this many times the share of each later one.
const PRIORITY_WEIGHT: u32 = 3;

/// A queue whose items become inputs of type `T`.
pub(crate) trait InputQueue<T> {
    fn is_empty(&self) -> bool;
    fn register_in<'a>(&'a self, select: &mut Select<'a>);
    fn try_receive(&self) -> Option<T>;
    fn complete_receive(&self, operation: SelectedOperation) -> Result<T, RecvError>;
}

/// A channel with the conversion of its items.
impl<I, T, F: Fn(I) -> T> InputQueue<T> for (&Receiver<I>, F) {
    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn register_in<'a>(&'a self, select: &mut Select<'a>) {
        select.recv(self.0);
    }

    fn try_receive(&self) -> Option<T> {
        self.0.try_recv().ok().map(&self.1)
    }

    fn complete_receive(&self, operation: SelectedOperation) -> Result<T, RecvError> {
        operation.recv(self.0).map(&self.1)
    }
}

/// Weighted fair queueing by measured time, over `N` queues in the order of their priority.
pub(crate) struct InputSelector<const N: usize> {
    /// The weighted time that each queue has used while it competed; `None` if it was empty.
    virtual_times: [Option<Duration>; N],
    /// The queue of the last input, and when that was returned.
    last_input: Option<(usize, Instant)>,
}

impl<const N: usize> InputSelector<N> {
    pub fn new() -> Self {
        Self { virtual_times: [None; N], last_input: None }
    }

    /// Waits up to `timeout` for an input. The time until the next call is charged to its queue. Fails if
    /// all queues are empty, and one has lost its senders.
    pub fn select_next_input<T>(
        &mut self,
        queues: [&dyn InputQueue<T>; N],
        timeout: Duration,
    ) -> Result<Option<T>, RecvError> {
        if let Some((index, start_time)) = self.last_input.take() {
            self.charge_time(index, start_time.elapsed());
        }
        let (index, input) = match self.select_queue(queues.map(|queue| !queue.is_empty())) {
            Some(index) => (index, queues[index].try_receive()),
            None => {
                let mut select = Select::new_biased();
                queues.iter().for_each(|queue| queue.register_in(&mut select));
                let Ok(operation) = select.select_timeout(timeout) else { return Ok(None) };
                (operation.index(), Some(queues[operation.index()].complete_receive(operation)?))
            }
        };
        self.last_input = Some((index, Instant::now()));
        Ok(input)
    }

    fn charge_time(&mut self, index: usize, duration: Duration) {
        if let Some(time) = &mut self.virtual_times[index] {
            *time += duration * if index > 1 { PRIORITY_WEIGHT } else { 1 };
        }
    }

    fn select_queue(&mut self, has_inputs: [bool; N]) -> Option<usize> {
        if has_inputs[0] {
            return Some(0);
        }
        let times = &mut self.virtual_times;
        // A queue saves no time while it is empty, and owes none for what it used alone.
        let start_time = times.iter().flatten().min().copied().unwrap_or_default();
        for (time, has_input) in times.iter_mut().zip(has_inputs) {
            *time = has_input.then(|| time.map_or(Duration::ZERO, |time| time - start_time));
        }
        let get_key = |index: usize| Some((times[index]? + HEAD_START * index as u32, index));
        (1..N).filter_map(get_key).min().map(|(_, index)| index)
    }
}

#[cfg(test)]
mod tests {
    use crossbeam_channel::unbounded;

    use super::*;

    /// The milliseconds that each queue gets, if all with a cost always have an input.
    fn share_time(costs_ms: [u64; 4]) -> [u64; 4] {
        let (mut selector, mut times_ms) = (InputSelector::new(), [0; 4]);
        while times_ms.iter().sum::<u64>() < 100_000 {
            let index = selector.select_queue(costs_ms.map(|cost_ms| cost_ms > 0)).unwrap();
            selector.charge_time(index, Duration::from_millis(costs_ms[index]));
            times_ms[index] += costs_ms[index];
        }
        times_ms.map(|time_ms| (time_ms + 500) / 1_000)
    }

    #[test]
    fn flooded_queues_share_the_time_whatever_their_inputs_cost() {
        assert_eq!(share_time([0, 70, 1, 0]), [0, 75, 25, 0]);
        assert_eq!(share_time([0, 1, 70, 5]), [0, 60, 20, 20]);
        assert_eq!(share_time([1, 1, 1, 1]), [100, 0, 0, 0]);
    }

    #[test]
    fn time_without_competition_changes_no_priority() {
        for busy_index in [1, 2] {
            let mut selector = InputSelector::new();
            let has_inputs = std::array::from_fn(|index| index == busy_index);
            assert_eq!(selector.select_queue(has_inputs), Some(busy_index));
            selector.charge_time(busy_index, Duration::from_secs(1));
            assert_eq!(selector.select_queue([false, true, true]), Some(1));
            selector.charge_time(1, 2 * HEAD_START);
            assert_eq!(selector.select_queue([false, true, true]), Some(2));
        }
    }

    #[test]
    fn a_lower_queue_is_read_while_a_higher_one_never_empties() {
        let [(_own_sender, own), (blocks_sender, blocks), (sync_sender, sync)] =
            [(); 3].map(|()| unbounded::<()>());
        let mut selector = InputSelector::new();
        let mut select_input = |timeout| {
            let queues: [&dyn InputQueue<&str>; 3] =
                [&(&own, |()| "own"), &(&blocks, |()| "blocks"), &(&sync, |()| "sync")];
            selector.select_next_input(queues, timeout)
        };
        assert_eq!(select_input(Duration::from_millis(1)), Ok(None));
        sync_sender.send(()).unwrap();
        let inputs = [(); 2].map(|()| {
            blocks_sender.send(()).unwrap();
            let input = select_input(Duration::ZERO);
            std::thread::sleep(2 * HEAD_START);
            input
        });
        assert_eq!(inputs, [Ok(Some("blocks")), Ok(Some("sync"))]);
        assert_eq!(select_input(Duration::ZERO), Ok(Some("blocks")));
        drop(sync_sender);
        assert_eq!(select_input(Duration::from_secs(60)), Err(RecvError));
    }
}
