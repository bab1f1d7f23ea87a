//! Accepts connections, authenticates them, and passes each to its peer's session task.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use tokio::{
    net::{TcpListener, TcpStream},
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep},
};

use crate::{
    class::CONNECTIONS_PER_PEER,
    error::{ConnectionError, run_with_timeout},
    fault::TRANSPORT_HANDSHAKE_FLIGHTS,
    handshake::exchange_hellos,
    state::NetworkState,
    tls,
};

/// Concurrent handshakes beyond those that all peers together can need. On overflow the oldest is
/// dropped, so idle sockets cannot lock peers out.
const SPARE_HANDSHAKES: usize = 128;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(500);
/// After a heal all peers dial at once, and a SYN beyond the backlog costs its sender a second.
const LISTEN_BACKLOG: i32 = 4_096;

/// The most sockets that a transport has open: established, being dialed and being accepted.
pub fn count_max_sockets(peer_count: usize) -> usize {
    SPARE_HANDSHAKES + 3 * CONNECTIONS_PER_PEER * peer_count
}

/// Registers a bound socket with the current runtime.
pub(crate) fn register_listener(listener: std::net::TcpListener) -> std::io::Result<TcpListener> {
    socket2::SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
    listener.set_nonblocking(true)?;
    listener.try_into()
}

pub(crate) async fn accept_connections(state: Arc<NetworkState>, listener: TcpListener) {
    let (mut tasks, mut handshakes) = (JoinSet::new(), VecDeque::<AbortHandle>::new());
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        while tasks.try_join_next().is_some() {}
        handshakes.retain(|handshake| !handshake.is_finished());
        let max_handshakes =
            SPARE_HANDSHAKES + CONNECTIONS_PER_PEER * state.get_table().peers.len();
        if handshakes.len() >= max_handshakes
            && let Some(oldest) = handshakes.pop_front()
        {
            oldest.abort();
            // A socket is closed before the next one is accepted.
            tasks.join_next().await;
        }
        let state = state.clone();
        handshakes.push_back(tasks.spawn(async move {
            let timeout = state.get_table().timeouts.get_handshake_timeout();
            let handshake = authenticate_socket(&state, socket);
            if let Err(error) = run_with_timeout(timeout, "the handshake", handshake).await {
                tracing::debug!(%address, %error, "refused a connection");
            }
        }));
    }
}

async fn authenticate_socket(
    state: &Arc<NetworkState>,
    socket: TcpStream,
) -> Result<(), ConnectionError> {
    let start = Instant::now();
    let table = state.get_table();
    let tls = table.tls.clone();
    let handshake = async move { tls.accept_stream(socket).await };
    let stream = state.handshake_thread.run_handshake(handshake).await?;
    let Some(peer) = tls::get_peer_identity(&stream).and_then(|identity| table.find_peer(identity))
    else {
        return exchange_hellos(state, table.epoch, None, stream, None, start).await.map(drop);
    };
    if peer.link.is_blocked() {
        // Across a real partition this attempt would not have passed TCP's handshake.
        peer.link.wait_until_unblocked().await;
        return Ok(());
    }
    peer.link.delay_handshake(TRANSPORT_HANDSHAKE_FLIGHTS).await;
    match exchange_hellos(state, table.epoch, Some(peer), stream, None, start).await {
        Ok(connection) => drop(peer.accepted_connections.send(connection).await),
        Err(error) => peer.log_handshake_failure(&error),
    }
    Ok(())
}
