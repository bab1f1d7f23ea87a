//! Opens connections to a peer, with attempts frequent enough to notice a heal within a second.

use std::{sync::Arc, time::Duration};

use tokio::{
    net::TcpStream,
    time::{Instant, sleep_until},
};

use crate::{
    class::TrafficClass,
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

/// Dials one peer for one traffic class. The back-off runs from the start of one attempt to the
/// start of the next, and persists across connections that fail at once.
pub(crate) struct Dialer {
    state: Arc<NetworkState>,
    peer: Arc<Peer>,
    backoff: Duration,
    next_attempt: Instant,
    /// Selects among the addresses of a host name.
    failure_count: usize,
}

impl Dialer {
    pub fn new(state: Arc<NetworkState>, peer: Arc<Peer>) -> Self {
        Self { state, peer, backoff: MIN_BACKOFF, next_attempt: Instant::now(), failure_count: 0 }
    }

    /// Retries until a connection is established. Waits while the peer has no address.
    pub async fn dial_peer(&mut self, purpose: Purpose) -> Connection {
        loop {
            if let Some(connection) = self.dial_until_unreachable(purpose).await {
                return connection;
            }
        }
    }

    /// Returns `None` once `MIN_FAILURE_COUNT` attempts have failed over the handshake timeout.
    pub async fn dial_until_unreachable(&mut self, purpose: Purpose) -> Option<Connection> {
        let deadline = Instant::now() + self.state.get_table().timeouts.get_handshake_timeout();
        let max_failure_count = self.failure_count + MIN_FAILURE_COUNT;
        if self.next_attempt.elapsed() > MAX_BACKOFF {
            self.backoff = MIN_BACKOFF;
        }
        loop {
            sleep_until(self.next_attempt).await;
            self.next_attempt = Instant::now() + self.backoff.mul_f64(rand::random_range(0.5..1.0));
            self.backoff = (2 * self.backoff).min(MAX_BACKOFF);
            let Some(address) = self.peer.address.lock().clone() else { continue };
            // Boxed, so that the handshake's state is not part of the long-lived task.
            match Box::pin(self.attempt_connection(&address, purpose)).await {
                Ok(connection) => return Some(connection),
                Err(error) => self.peer.log_handshake_failure(&error),
            }
            self.failure_count += 1;
            if self.failure_count >= max_failure_count && Instant::now() >= deadline {
                return None;
            }
        }
    }

    async fn attempt_connection(
        &self,
        address: &str,
        purpose: Purpose,
    ) -> Result<Connection, ConnectionError> {
        self.peer.link.delay_handshake(TRANSPORT_HANDSHAKE_FLIGHTS).await;
        // The other connections follow at once, so that no session has duties without them.
        if purpose.class == TrafficClass::Control {
            self.state.dial_pacer.admit_dial().await;
        }
        let resolved = self.peer.address_cache.resolve_address(address).await;
        let mut addresses = resolved.map_err(ConnectionError::Resolution)?;
        let first_index = self.failure_count % addresses.len().max(1);
        addresses.rotate_left(first_index);
        let connect = TcpStream::connect(addresses.as_slice());
        let socket = run_with_timeout(CONNECT_TIMEOUT, "the TCP connection", connect).await?;
        let table = self.state.get_table();
        run_with_timeout(table.timeouts.get_handshake_timeout(), "the handshake", async {
            let start = Instant::now();
            let tls = table.tls.clone();
            let handshake = async move { tls.connect_stream(socket).await };
            let stream = self.state.handshake_thread.run_handshake(handshake).await?;
            let peer = (tls::get_peer_identity(&stream)
                .and_then(|identity| table.find_peer(identity)))
            .filter(|peer| Arc::ptr_eq(peer, &self.peer));
            exchange_hellos(&self.state, table.epoch, peer, stream, Some(purpose), start).await
        })
        .await
    }
}
