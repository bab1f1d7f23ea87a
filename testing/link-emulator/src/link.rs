//! Decides when a packet of one host arrives, or that it is lost.

use std::time::{Duration, Instant};

use rand::Rng;

/// The conditions of every link between two hosts, in each direction.
#[derive(Clone, Copy, clap::Args)]
pub struct Conditions {
    /// One-way delay.
    #[arg(long, default_value_t = 200)]
    delay_ms: u64,
    /// The share of packets that are dropped at random.
    #[arg(long, default_value_t = 5.0)]
    loss_percent: f64,
    /// The mean number of a host's consecutive packets that are dropped together.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    burst_length: u32,
    /// The rate of each host's uplink.
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u64).range(1..))]
    mbit_s: u64,
    /// An uplink drops a packet that would wait for longer.
    #[arg(long, default_value_t = 50)]
    queue_ms: u64,
    /// Drops all UDP packets, as a firewall does.
    #[arg(long)]
    block_udp: bool,
}

/// The uplink of one host.
pub struct Link {
    conditions: Conditions,
    /// When the queue will be empty.
    idle_time: Instant,
    is_in_burst: bool,
}

impl Link {
    pub fn new(conditions: Conditions, now: Instant) -> Self {
        Self { conditions, idle_time: now, is_in_burst: false }
    }

    /// The arrival time of a packet of `byte_count` bytes; `None` if it is dropped.
    pub fn transmit_packet(
        &mut self,
        now: Instant,
        (byte_count, is_udp): (usize, bool),
        random: &mut impl Rng,
    ) -> Option<Instant> {
        let Conditions { delay_ms, mbit_s, queue_ms, block_udp, .. } = self.conditions;
        if block_udp && is_udp || self.idle_time > now + Duration::from_millis(queue_ms) {
            return None;
        }
        self.idle_time =
            self.idle_time.max(now) + Duration::from_nanos(byte_count as u64 * 8_000 / mbit_s);
        (!self.sample_loss(random)).then_some(self.idle_time + Duration::from_millis(delay_ms))
    }

    /// A Markov chain that repeats its last outcome or draws an independent one.
    fn sample_loss(&mut self, random: &mut impl Rng) -> bool {
        let Conditions { loss_percent, burst_length, .. } = self.conditions;
        if random.random_ratio(1, burst_length) {
            self.is_in_burst = 100.0 * random.random::<f64>() < loss_percent;
        }
        self.is_in_burst
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng as _;

    use super::*;

    const CONDITIONS: Conditions = Conditions {
        delay_ms: 200,
        loss_percent: 0.0,
        burst_length: 1,
        mbit_s: 8,
        queue_ms: 50,
        block_udp: false,
    };

    fn transmit_packets(conditions: Conditions, packet: (usize, bool)) -> Vec<Option<u128>> {
        let (now, mut random) = (Instant::now(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
        let mut link = Link::new(conditions, now);
        let arrivals = (0..100_000).map(|_| link.transmit_packet(now, packet, &mut random));
        arrivals.map(|time| Some((time? - now).as_millis())).collect()
    }

    #[test]
    fn packets_leave_at_the_rate_until_the_queue_is_full() {
        let delays_ms = transmit_packets(CONDITIONS, (20_000, false));
        assert_eq!(delays_ms[..4], [Some(220), Some(240), Some(260), None]);
        let firewall = Conditions { block_udp: true, ..CONDITIONS };
        assert_eq!(transmit_packets(firewall, (20_000, true))[0], None);
    }

    #[test]
    fn bursts_keep_the_share_of_losses() {
        for burst_length in [1, 4] {
            let conditions = Conditions { loss_percent: 5.0, burst_length, ..CONDITIONS };
            let delays_ms = transmit_packets(conditions, (0, false));
            let loss_count = delays_ms.iter().filter(|delay| delay.is_none()).count();
            let burst_count = delays_ms.windows(2).filter(|it| *it == [None, Some(200)]).count();
            assert!((4_500..5_500).contains(&loss_count), "{loss_count} losses");
            assert_eq!(loss_count / burst_count, burst_length as usize);
        }
    }
}
