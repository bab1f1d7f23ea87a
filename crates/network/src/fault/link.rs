//! The injected conditions of the path to one peer. Loss and partitions drop datagrams. They delay the
//! bytes of a reliable stream, and never remove or reorder them.

use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use tokio::sync::watch;

use super::LinkFault;

/// The messages that each side sends for TCP and TLS before the hellos.
pub(crate) const TRANSPORT_HANDSHAKE_FLIGHTS: u32 = 2;

pub(crate) const SEGMENT_BYTES: usize = 1_448;
/// Linux's minimum retransmission timeout.
const MIN_RETRANSMISSION_TIMEOUT_MS: u64 = 200;
const MAX_RETRANSMISSIONS: u32 = 10;
const MAX_DELAY_MS: u64 = 3_600_000;

#[derive(Default)]
pub(crate) struct Link {
    fault: watch::Sender<Option<LinkFault>>,
    /// Sockets of connections that ended while the link was blocked.
    unclosed_sockets: Mutex<Vec<socket2::Socket>>,
}

impl Link {
    pub fn set_fault(&self, fault: Option<LinkFault>) {
        self.fault.send_replace(fault);
        self.close_sockets_if_healed();
    }

    pub fn is_blocked(&self) -> bool {
        self.fault.borrow().is_some_and(|fault| fault.blocked)
    }

    pub async fn wait_until_unblocked(&self) {
        self.fault
            .subscribe()
            .wait_for(|fault| fault.is_none_or(|fault| !fault.blocked))
            .await
            .ok();
    }

    pub fn close_after_heal(&self, socket: socket2::Socket) {
        self.unclosed_sockets.lock().push(socket);
        self.close_sockets_if_healed();
    }

    fn close_sockets_if_healed(&self) {
        if !self.is_blocked() {
            self.unclosed_sockets.lock().clear();
        }
    }

    /// The transit time of `byte_count` bytes; `None` if the link has no fault.
    pub fn sample_delay(&self, byte_count: usize, is_tail: bool) -> Option<Duration> {
        let fault = (*self.fault.borrow())?;
        Some(Duration::from_millis(sample_delay_ms(&fault, byte_count, is_tail, &mut rand::rng())))
    }

    /// Whether `delay`, from [`Link::sample_delay`], includes a retransmission.
    pub fn is_retransmission(&self, delay: Duration) -> bool {
        self.fault.borrow().is_some_and(|fault| delay.as_millis() > fault.get_max_delay_ms().into())
    }

    /// What the fault adds to the round trip, if the other direction is alike.
    pub fn get_round_trip_ms(&self) -> u64 {
        self.fault.borrow().map_or(0, |fault| 2 * fault.get_max_delay_ms())
    }

    /// Whether the next datagram is dropped.
    pub fn sample_datagram_loss(&self) -> bool {
        let fault = *self.fault.borrow();
        fault.is_some_and(|it| it.blocked || 100.0 * rand::random::<f64>() < it.loss_percent)
    }

    /// The transit time of datagrams; `None` if the link has no fault.
    pub fn sample_datagram_delay(&self) -> Option<Duration> {
        self.sample_delay(0, false)
    }

    /// Waits for as long as `flight_count` handshake messages take to reach the peer.
    pub async fn delay_handshake(&self, flight_count: u32) {
        for _ in 0..flight_count {
            let Some(delay) = self.sample_delay(1, true) else { return };
            tokio::time::sleep(delay).await;
            self.wait_until_unblocked().await;
        }
    }
}

impl LinkFault {
    /// The longest transit time without loss.
    pub fn get_max_delay_ms(&self) -> u64 {
        self.delay_ms.min(MAX_DELAY_MS) + self.jitter_ms.min(MAX_DELAY_MS)
    }
}

/// A lost segment costs a round trip if later segments reveal the loss, and a retransmission
/// timeout if it is the last and `is_tail` says that no bytes follow. Each further loss of it costs
/// a doubled timeout. The congestion window is not modelled.
pub fn sample_delay_ms(
    fault: &LinkFault,
    byte_count: usize,
    is_tail: bool,
    random: &mut impl Rng,
) -> u64 {
    let delay_ms = fault.delay_ms.min(MAX_DELAY_MS);
    let jitter_ms = random.random_range(0..=fault.jitter_ms.min(MAX_DELAY_MS));
    let round_trip_ms = 2 * delay_ms;
    let timeout_ms = MIN_RETRANSMISSION_TIMEOUT_MS + round_trip_ms;
    let segment_count = byte_count.div_ceil(SEGMENT_BYTES);
    let recovery_times_ms = (1..=segment_count).map(|segment| {
        (0..MAX_RETRANSMISSIONS)
            .take_while(|_| 100.0 * random.random::<f64>() < fault.loss_percent)
            .map(|attempt| match attempt {
                _ if is_tail && segment == segment_count => timeout_ms << attempt,
                0 => round_trip_ms,
                _ => timeout_ms << (attempt - 1),
            })
            .sum::<u64>()
    });
    delay_ms + jitter_ms + recovery_times_ms.max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng as _;

    use super::*;

    #[test]
    fn loss_delays_the_configured_share_of_segments_by_doubling_timeouts() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let fault = LinkFault { delay_ms: 50, loss_percent: 10.0, ..LinkFault::default() };
        let delays: Vec<_> =
            (0..10_000).map(|_| sample_delay_ms(&fault, 100, true, &mut random)).collect();
        let count_delays = |delay_ms| delays.iter().filter(|delay| **delay == delay_ms).count();
        assert!((8_850..9_150).contains(&count_delays(50)));
        assert!((800..1_000).contains(&count_delays(50 + 300)));
        assert!((60..120).contains(&count_delays(50 + 300 + 600)));
    }
}
