//! Which advertised addresses a node dials, and how often. A member chooses them freely, so they
//! may name a victim, or a service in the dialer's own network.

use std::{net::IpAddr, sync::LazyLock, time::Duration};

use ipnet::IpNet;
use tokio::time::Instant;

const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_secs(60);
/// Replaces `MAX_INTERVAL` while this node lacks sessions with a quorum, which a minority cannot cause.
const MAX_INTERVAL_WITHOUT_QUORUM: Duration = Duration::from_secs(2);
/// Changed addresses are dialed at once, but at most this often.
const CHANGE_INTERVAL: Duration = Duration::from_secs(10);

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

/// Whether an advertised address that resolves to `host` may be dialed.
pub(crate) fn is_address_allowed(host: IpAddr, private_networks: &[IpNet]) -> bool {
    find_private_network(host).is_none()
        || private_networks.iter().any(|network| network.contains(&host.to_canonical()))
}

/// When to dial the advertised addresses of one peer whose hosts have not proved its identity.
/// Neither a new record nor a session resets the back-off, because the peer controls both.
#[derive(Default)]
pub(crate) struct UnprovenSchedule {
    /// The time of the last round of attempts, and the interval that follows it.
    last_round: Option<(Instant, Duration)>,
    addresses: Vec<String>,
    last_early_round: Option<Instant>,
}

impl UnprovenSchedule {
    /// Whether to dial `addresses` at `now`. If so, it counts that round.
    pub fn admit_round(&mut self, addresses: &[String], now: Instant, has_quorum: bool) -> bool {
        if addresses.is_empty() {
            return false;
        }
        let max_interval = if has_quorum { MAX_INTERVAL } else { MAX_INTERVAL_WITHOUT_QUORUM };
        let interval = match self.last_round {
            Some((time, interval)) if now < time + interval.min(max_interval) => {
                if addresses == self.addresses
                    || self.last_early_round.is_some_and(|time| now < time + CHANGE_INTERVAL)
                {
                    return false;
                }
                self.last_early_round = Some(now);
                interval
            }
            Some((time, interval)) if now < time + 2 * MAX_INTERVAL => {
                max_interval.min(2 * interval)
            }
            _ => MIN_INTERVAL,
        };
        (self.last_round, self.addresses) = (Some((now, interval)), addresses.to_vec());
        true
    }
}
