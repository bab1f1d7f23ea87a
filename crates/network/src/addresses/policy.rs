//! Which advertised addresses a node dials, and how often. A member chooses them freely, so they
//! may name a victim, or a service in the dialer's own network.

use std::{net::IpAddr, sync::LazyLock, time::Duration};

use ipnet::IpNet;
use tokio::time::Instant;

/// It also applies while this node lacks sessions with a quorum, which a minority cannot cause.
const MIN_INTERVAL: Duration = Duration::from_secs(2);
/// So all members together dial the addresses of one record at most 100 times a second.
const INTERVAL_PER_MEMBER: Duration = Duration::from_millis(10);

/// The special-purpose ranges that do not lead to one host on the internet. In IPv6 these are all
/// but `2000::/3`, and the ranges in it that embed an IPv4 address.
static PRIVATE_NETWORKS: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
    "0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 169.254.0.0/16 172.16.0.0/12 192.0.0.0/24 \
     192.168.0.0/16 198.18.0.0/15 224.0.0.0/3 \
     ::1/128 fc00::/7 fe80::/10 2001::/32 2002::/16 ::/3 4000::/2 8000::/1"
        .split(' ')
        .map(|network| network.parse().expect("the list holds networks"))
        .collect()
});

/// The reloadable settings of address records.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AddressSettings {
    /// The addresses in this node's record. They have passed [`crate::check_advertised_addresses`].
    pub advertised: Vec<String>,
    /// The private, loopback and link-local networks in which advertised addresses are dialed.
    pub private_networks: Vec<IpNet>,
}

/// The private, loopback, link-local or otherwise reserved network that contains `host`.
pub fn find_private_network(host: IpAddr) -> Option<IpNet> {
    PRIVATE_NETWORKS.iter().copied().find(|network| network.contains(&host.to_canonical()))
}

/// The IP address of `host`, if that needs no resolver.
pub fn parse_literal_host(host: &str) -> Option<IpAddr> {
    let host = if host.eq_ignore_ascii_case("localhost") { "127.0.0.1" } else { host };
    host.trim_matches(['[', ']']).parse().ok()
}

/// Whether an advertised address that resolves to `host` may be dialed.
pub(crate) fn is_address_allowed(host: IpAddr, private_networks: &[IpNet]) -> bool {
    find_private_network(host).is_none()
        || private_networks.iter().any(|network| network.contains(&host.to_canonical()))
}

/// The time between two rounds of an [`UnprovenSchedule`].
pub(crate) fn compute_dial_interval(member_count: usize, has_quorum: bool) -> Duration {
    match has_quorum {
        true => MIN_INTERVAL.max(INTERVAL_PER_MEMBER * member_count as u32),
        false => MIN_INTERVAL,
    }
}

/// When to dial the advertised addresses of one peer whose hosts have not proved its identity.
/// Neither a new record nor a session raises the rate, because the peer controls both.
#[derive(Default)]
pub(crate) struct UnprovenSchedule {
    /// When the last round was due. Changed addresses take the next round ahead of that time.
    last_due_time: Option<Instant>,
    addresses: Vec<String>,
}

impl UnprovenSchedule {
    /// Whether to dial `addresses` at `now`. If so, it counts that round.
    pub fn admit_round(&mut self, addresses: &[String], now: Instant, interval: Duration) -> bool {
        let due_time = self.last_due_time.map_or(now, |time| now.max(time + interval));
        let lead = if addresses == self.addresses { Duration::ZERO } else { interval };
        let is_admitted = !addresses.is_empty() && due_time <= now + lead;
        if is_admitted {
            (self.last_due_time, self.addresses) = (Some(due_time), addresses.to_vec());
        }
        is_admitted
    }
}
