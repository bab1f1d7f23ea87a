//! Opens connections to a peer, with attempts frequent enough to notice a heal within a second.
//! All of its addresses are tried concurrently, so a dead one delays no other.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt as _, stream::FuturesUnordered};
use ipnet::IpNet;
use tokio::{
    net::TcpStream,
    sync::Semaphore,
    time::{Instant, sleep_until},
};

use crate::{
    address_cache::AddressCache,
    addresses::{
        MAX_ADVERTISED_ADDRESSES, UnprovenSchedule, compute_dial_interval, find_private_network,
        is_address_allowed, parse_literal_host,
    },
    class::CONNECTIONS_PER_PEER,
    connection::Connection,
    error::{ConnectionError, run_with_timeout},
    fault::TRANSPORT_HANDSHAKE_FLIGHTS,
    handshake::{Purpose, exchange_hellos},
    state::{NetworkState, Peer},
    tls,
};

/// The kernel repeats a SYN after 1 s and after 3 s. A new attempt at 2 s makes that one a second.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_millis(800);
/// Packet loss can fail fewer attempts in a row to an address that works.
const MIN_FAILURE_COUNT: usize = 3;
/// The sockets that [`crate::count_max_sockets`] leaves for a peer without a session.
const MAX_CONCURRENT_ATTEMPTS: usize = 2 * CONNECTIONS_PER_PEER;

/// It runs from the start of one attempt to the start of the next, and persists across connections
/// that fail at once.
struct Backoff {
    interval: Duration,
    next_attempt: Instant,
}

impl Backoff {
    fn new() -> Self {
        Self { interval: MIN_BACKOFF, next_attempt: Instant::now() }
    }

    fn reset_if_idle(&mut self) {
        if self.next_attempt.elapsed() > MAX_BACKOFF {
            self.interval = MIN_BACKOFF;
        }
    }

    /// It is cancellation safe.
    async fn wait_for_attempt(&mut self) {
        sleep_until(self.next_attempt).await;
        self.next_attempt = Instant::now() + self.interval.mul_f64(rand::random_range(0.5..1.0));
        self.interval = (2 * self.interval).min(MAX_BACKOFF);
    }
}

/// What one attempt dials.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Target {
    /// The last address that worked. The other targets skip it.
    Working(SocketAddr),
    /// The `host:port` in `network.peers`.
    Configured(String),
    /// The `host:port` with this index in the peer's record.
    Advertised(usize, String),
}

/// What the attempts of one [`ControlDialer`] share.
struct AttemptContext {
    state: Arc<NetworkState>,
    peer: Arc<Peer>,
    advertised_caches: [AddressCache; MAX_ADVERTISED_ADDRESSES],
}

/// Dials the control connections to one peer.
pub(crate) struct ControlDialer {
    context: AttemptContext,
    backoff: Backoff,
    schedule: UnprovenSchedule,
}

impl ControlDialer {
    pub fn new(state: Arc<NetworkState>, peer: Arc<Peer>) -> Self {
        let context = AttemptContext { state, peer, advertised_caches: Default::default() };
        Self { context, backoff: Backoff::new(), schedule: UnprovenSchedule::default() }
    }

    /// Retries until a connection is established. Waits while the peer has no address.
    pub async fn dial_peer(&mut self, purpose: Purpose) -> Connection {
        let Self { context, backoff, schedule } = self;
        let (context, hello_permits) = (&*context, &Semaphore::new(1));
        let run_attempt = async |target: Target, allows_unproven| {
            let result =
                context.dial_target(&target, allows_unproven, purpose, hello_permits).await;
            (target, result)
        };
        // For each running attempt, whether the next one is overdue.
        let (mut attempts, mut running) = (FuturesUnordered::new(), HashMap::<Target, bool>::new());
        backoff.reset_if_idle();
        loop {
            tokio::select! {
                biased;
                Some((target, result)) = attempts.next() => {
                    if let Some(connection) = result {
                        return connection;
                    }
                    if running.remove(&target) == Some(true) {
                        running.insert(target.clone(), false);
                        attempts.push(run_attempt(target, false));
                    }
                }
                () = backoff.wait_for_attempt() => {
                    running.values_mut().for_each(|is_overdue| *is_overdue = false);
                    let (targets, allows_unproven) = context.list_targets(schedule);
                    for target in targets {
                        if let Some(is_overdue) = running.get_mut(&target) {
                            *is_overdue = true;
                        } else if running.len() < MAX_CONCURRENT_ATTEMPTS {
                            running.insert(target.clone(), false);
                            attempts.push(run_attempt(target, allows_unproven));
                        }
                    }
                }
            }
        }
    }
}

impl AttemptContext {
    /// The targets that are due, and whether `schedule` allows hosts without proof among them.
    fn list_targets(&self, schedule: &mut UnprovenSchedule) -> (Vec<Target>, bool) {
        let (known, configured) =
            (self.state.get_addresses(&self.peer), self.peer.address.lock().clone());
        let mut advertised = known.list_advertised();
        advertised.retain(|address| Some(address) != configured.as_ref());
        let member_count = self.state.sets.get_latest().set.iter_members().count();
        let interval = compute_dial_interval(member_count, self.state.addresses.has_quorum());
        let allows_unproven = schedule.admit_round(&advertised, Instant::now(), interval);
        let advertised = advertised.into_iter().enumerate().filter(|(index, address)| {
            allows_unproven
                || self.advertised_caches[*index].leads_to(address, |it| known.is_proven(it))
        });
        let targets = (known.working_address.map(Target::Working).into_iter())
            .chain(configured.map(Target::Configured))
            .chain(advertised.map(|(index, address)| Target::Advertised(index, address)));
        (targets.collect(), allows_unproven)
    }

    /// Whether an advertised address that resolves to `host` may be dialed. `slotfin genesis` cannot know
    /// the range of a host name. So without `private_networks`, a range is allowed once a name in
    /// `network.peers` has led to a host in it that proved that peer's identity.
    fn is_host_allowed(&self, host: IpAddr) -> bool {
        let table = self.state.get_table();
        let private_networks = &table.address_settings.private_networks;
        if is_address_allowed(host, private_networks) {
            return true;
        }
        let needs_resolver = |address: &String| {
            address.rsplit_once(':').is_some_and(|(host, _)| parse_literal_host(host).is_none())
        };
        let is_named_in = |network: IpNet, peer: &Peer| {
            let (name, known) = (peer.address.lock().clone(), self.state.get_addresses(peer));
            name.filter(needs_resolver).is_some_and(|name| {
                peer.address_cache.leads_to(&name, |address| {
                    network.contains(&address.ip().to_canonical()) && known.is_proven(address)
                })
            })
        };
        private_networks.is_empty()
            && find_private_network(host)
                .is_some_and(|network| table.peers.values().any(|peer| is_named_in(network, peer)))
    }

    async fn resolve_target(
        &self,
        target: &Target,
        allows_unproven: bool,
    ) -> Result<Vec<SocketAddr>, ConnectionError> {
        let (cache, address) = match target {
            Target::Working(address) => return Ok(vec![*address]),
            Target::Configured(address) => (&self.peer.address_cache, address),
            Target::Advertised(index, address) => (&self.advertised_caches[*index], address),
        };
        let resolved = cache.resolve_address(address).await;
        let mut addresses = resolved.map_err(ConnectionError::Resolution)?;
        let known = self.state.get_addresses(&self.peer);
        addresses.retain(|address| Some(*address) != known.working_address);
        if matches!(target, Target::Advertised(..)) && !addresses.is_empty() {
            addresses.retain(|address| self.is_host_allowed(address.ip()));
            if addresses.is_empty() {
                return Err(ConnectionError::PrivateAddress);
            }
            addresses.retain(|address| allows_unproven || known.is_proven(address));
        }
        // An address that does not answer takes the whole timeout.
        let first_index = rand::random_range(0..addresses.len().max(1));
        addresses.rotate_left(first_index);
        Ok(addresses)
    }

    /// Logs the cause of a failure.
    async fn dial_target(
        &self,
        target: &Target,
        allows_unproven: bool,
        purpose: Purpose,
        hello_permits: &Semaphore,
    ) -> Option<Connection> {
        let Self { state, peer, .. } = self;
        let attempt = async {
            peer.link.delay_handshake(TRANSPORT_HANDSHAKE_FLIGHTS).await;
            let addresses = self.resolve_target(target, allows_unproven).await?;
            if addresses.is_empty() {
                return Ok(None);
            }
            // The other connections follow at once, so that no session has duties without them.
            state.dial_pacer.admit_dial().await;
            let connection = connect_peer(state, peer, &addresses, purpose, hello_permits).await?;
            let address = Some(connection.info.remote_address);
            state.update_addresses(peer, |known| known.working_address = address);
            Ok(Some(connection))
        };
        attempt.await.unwrap_or_else(|error| {
            match target {
                Target::Working(address) => peer.log_handshake_failure(address, &error),
                Target::Configured(address) | Target::Advertised(_, address) => {
                    peer.log_handshake_failure(address, &error);
                }
            }
            None
        })
    }
}

/// Dials the connections of one other class, at the address of their control connection.
pub(crate) struct DataDialer {
    state: Arc<NetworkState>,
    peer: Arc<Peer>,
    address: SocketAddr,
    backoff: Backoff,
}

impl DataDialer {
    pub fn new(state: Arc<NetworkState>, peer: Arc<Peer>, address: SocketAddr) -> Self {
        Self { state, peer, address, backoff: Backoff::new() }
    }

    /// Returns `None` once `MIN_FAILURE_COUNT` attempts have failed over the handshake timeout.
    pub async fn dial_until_unreachable(&mut self, purpose: Purpose) -> Option<Connection> {
        let Self { state, peer, address, backoff } = self;
        let deadline = Instant::now() + state.get_table().timeouts.get_handshake_timeout();
        let (addresses, hello_permits, mut failure_count) = ([*address], Semaphore::new(1), 0);
        backoff.reset_if_idle();
        while failure_count < MIN_FAILURE_COUNT || Instant::now() < deadline {
            backoff.wait_for_attempt().await;
            peer.link.delay_handshake(TRANSPORT_HANDSHAKE_FLIGHTS).await;
            // Boxed, so that the handshake's state is not part of the long-lived task.
            match Box::pin(connect_peer(state, peer, &addresses, purpose, &hello_permits)).await {
                Ok(connection) => return Some(connection),
                Err(error) => peer.log_handshake_failure(address, &error),
            }
            failure_count += 1;
        }
        None
    }
}

/// Connects to the first of `addresses` that accepts. The exchange of hellos with `peer` holds one of
/// `hello_permits`, and keeps it if it succeeds: at the peer, a second connection would replace the first.
async fn connect_peer(
    state: &Arc<NetworkState>,
    peer: &Arc<Peer>,
    addresses: &[SocketAddr],
    purpose: Purpose,
    hello_permits: &Semaphore,
) -> Result<Connection, ConnectionError> {
    let connect = TcpStream::connect(addresses);
    let socket = run_with_timeout(CONNECT_TIMEOUT, "the TCP connection", connect).await?;
    let table = state.get_table();
    run_with_timeout(table.timeouts.get_handshake_timeout(), "the handshake", async {
        let start = Instant::now();
        let tls = table.tls.clone();
        let handshake = async move { tls.connect_stream(socket).await };
        let stream = state.handshake_thread.run_handshake(handshake).await?;
        let peer = (tls::get_peer_identity(&stream).and_then(|identity| table.find_peer(identity)))
            .filter(|found| Arc::ptr_eq(found, peer));
        let permit = if peer.is_some() { hello_permits.acquire().await.ok() } else { None };
        let result =
            exchange_hellos(state, table.peer_set.epoch, peer, stream, Some(purpose), start).await;
        result.inspect(|_| permit.into_iter().for_each(|permit| permit.forget()))
    })
    .await
}
