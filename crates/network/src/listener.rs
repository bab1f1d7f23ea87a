//! Accepts connections, authenticates them, and passes each to its peer's session task.

use std::{net::IpAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{Instant, sleep},
};

use crate::{
    class::CONNECTIONS_PER_PEER,
    error::{ConnectionError, run_with_timeout},
    fault::TRANSPORT_HANDSHAKE_FLIGHTS,
    handshake::exchange_hellos,
    pending_handshakes::{
        HandshakeStage, PendingHandshake, SPARE_HANDSHAKES, convert_to_source, select_evicted_index,
    },
    state::NetworkState,
    tls,
};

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
    let (mut tasks, mut handshakes) = (JoinSet::new(), Vec::<PendingHandshake>::new());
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
        handshakes.retain(|handshake| !handshake.task.is_finished());
        let table = state.get_table();
        if handshakes.len() >= SPARE_HANDSHAKES + CONNECTIONS_PER_PEER * table.peers.len()
            && let Some(index) = select_evicted_index(&handshakes)
        {
            handshakes.remove(index).task.abort();
            // A socket is closed before the next one is accepted.
            tasks.join_next().await;
        }
        let source = convert_to_source(address.ip());
        let is_known_source = table.peers_by_identity.values().any(|peer| peer.has_source(source))
            || state
                .addresses
                .book
                .lock()
                .has_proven_host(|host| convert_to_source(host) == source);
        let stage = Arc::new(Mutex::new(HandshakeStage::Silent));
        let (state, task_stage) = (state.clone(), stage.clone());
        let task = tasks.spawn(async move {
            let timeout = state.get_table().timeouts.get_handshake_timeout();
            let handshake = authenticate_socket(&state, socket, source, &task_stage);
            if let Err(error) = run_with_timeout(timeout, "the handshake", handshake).await {
                tracing::debug!(%address, %error, "refused a connection");
            }
        });
        handshakes.push(PendingHandshake { source, is_known_source, stage, task });
    }
}

async fn authenticate_socket(
    state: &Arc<NetworkState>,
    socket: TcpStream,
    source: IpAddr,
    stage: &Mutex<HandshakeStage>,
) -> Result<(), ConnectionError> {
    let start = Instant::now();
    socket.peek(&mut [0]).await?;
    *stage.lock() = HandshakeStage::Started;
    let table = state.get_table();
    let tls = table.tls.clone();
    let handshake = async move { tls.accept_stream(socket).await };
    let stream = state.handshake_thread.run_handshake(handshake).await?;
    let Some(peer) = tls::get_peer_identity(&stream).and_then(|identity| table.find_peer(identity))
    else {
        return exchange_hellos(state, table.peer_set.epoch, None, stream, None, start)
            .await
            .map(drop);
    };
    *stage.lock() = HandshakeStage::Authenticated;
    *peer.last_source.lock() = Some(source);
    if peer.link.is_blocked() {
        // Across a real partition this attempt would not have passed TCP's handshake.
        peer.link.wait_until_unblocked().await;
        return Ok(());
    }
    peer.link.delay_handshake(TRANSPORT_HANDSHAKE_FLIGHTS).await;
    match exchange_hellos(state, table.peer_set.epoch, Some(peer), stream, None, start).await {
        Ok(connection) => {
            let host = connection.info.remote_address.ip().to_canonical();
            state.update_addresses(peer, |known| known.source = Some(host));
            peer.accepted_connections.send(connection).await.ok();
        }
        Err(error) => peer.log_handshake_failure(&source, &error),
    }
    Ok(())
}
