//! Keeps one session with a peer. A session lasts as long as its control connection, which either
//! side may dial; that side also dials the connections of the other classes. A session also ends
//! if one of those stays absent, because only then do both sides dial again.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll, time::Duration};

use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    class::{PerClass, TrafficClass},
    connection::{Connection, ConnectionInfo},
    dialer::{ControlDialer, DataDialer},
    error::ConnectionError,
    handshake::Purpose,
    inbox::ControlEvent,
    peer_table::AddedPeer,
    state::{NetworkState, Peer},
    timeouts::{MIN_STALL_TIMEOUT, Timeouts},
};

/// How long the side that is not the preferred dialer waits, which makes crossed dials rare.
const SECOND_DIALER_DELAY: Duration = Duration::from_millis(150);
/// The preferred dialer's session ids are random. The other side adds 1 to that of its last session.
const MAX_SUCCESSOR_ID_DISTANCE: u64 = 1 << 16;
/// Limits the rate of events that a peer can cause by reconnecting.
const MIN_SESSION_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct SessionTask {
    pub state: Arc<NetworkState>,
    pub peer: Arc<Peer>,
    pub accepted_connections: mpsc::Receiver<Connection>,
}

impl SessionTask {
    /// Returns once the peer is removed.
    pub async fn run_for_peer(state: Arc<NetworkState>, added: AddedPeer) {
        let AddedPeer { peer, accepted_connections, predecessor } = added;
        if let Some(predecessor) = predecessor {
            predecessor.accepted_connections.closed().await;
        }
        Self { state, peer, accepted_connections }.maintain_sessions().await;
    }

    async fn maintain_sessions(mut self) {
        let mut dialer = ControlDialer::new(self.state.clone(), self.peer.clone());
        let (node, mut replacement, mut last_session_id) = (self.peer.node, None, 0);
        let peer = self.peer.clone();
        while !*peer.is_removed.borrow() {
            let control = match replacement.take() {
                Some(control) => control,
                None => tokio::select! {
                    biased;
                    () = peer.wait_until_removed() => return,
                    control = self.establish_control(&mut dialer, last_session_id) => control,
                },
            };
            if !self.peer.boots.lock().is_current(control.info.peer_boot) {
                continue;
            }
            let start = Instant::now();
            last_session_id = control.info.purpose.session_id;
            tracing::info!(peer = %node, "peer connected");
            let version = control.info.version;
            self.peer.set_session(&self.state, Some(version));
            self.state.inboxes.deliver_event(ControlEvent::Connected(node, peer.identity, version));

            let mut data_tasks = PerClass::default();
            let reason;
            (reason, replacement) = self.run_session(control, &mut data_tasks).await;

            self.peer.set_session(&self.state, None);
            for class in TrafficClass::ALL {
                data_tasks[class].shutdown().await;
            }
            self.state.inboxes.deliver_event(ControlEvent::Disconnected(node));
            tracing::info!(peer = %node, %reason, "peer disconnected");
            sleep_until(start + MIN_SESSION_INTERVAL).await;
        }
    }

    /// Both sides agree on this, because an observer's index is above all members' on both.
    fn is_preferred_dialer(&self) -> bool {
        self.state.node > self.peer.node
    }

    async fn establish_control(
        &mut self,
        dialer: &mut ControlDialer,
        last_session_id: u64,
    ) -> Connection {
        let is_preferred_dialer = self.is_preferred_dialer();
        let session_id =
            if is_preferred_dialer { rand::random() } else { last_session_id.wrapping_add(1) };
        let mut dial = pin!(async {
            if !is_preferred_dialer {
                sleep(SECOND_DIALER_DELAY).await;
            }
            dialer.dial_peer(Purpose { class: TrafficClass::Control, session_id }).await
        });
        loop {
            tokio::select! {
                connection = &mut dial => return connection,
                Some(connection) = self.accepted_connections.recv() => {
                    if connection.info.purpose.class == TrafficClass::Control {
                        return connection;
                    }
                }
            }
        }
    }

    /// Returns why the session ended, and the control connection that replaces it, if any.
    async fn run_session(
        &mut self,
        control: Connection,
        data_tasks: &mut PerClass<JoinSet<()>>,
    ) -> (ConnectionError, Option<Connection>) {
        let session = control.info;
        let timeouts = self.state.get_table().timeouts;
        for class in TrafficClass::ALL.into_iter().filter(|class| *class != TrafficClass::Control) {
            if session.is_dialer {
                let purpose = Purpose { class, ..session.purpose };
                data_tasks[class].spawn(redial_until_timeout(
                    DataDialer::new(self.state.clone(), self.peer.clone(), session.remote_address),
                    self.peer.clone(),
                    purpose,
                    timeouts,
                ));
            } else {
                data_tasks[class].spawn(sleep(timeouts.get_replacement_timeout()));
            }
        }
        // Dropping the set cancels the task.
        let mut announcement = JoinSet::new();
        announcement.spawn(announce_changed_boot(self.state.clone(), self.peer.clone(), session));
        let mut transfer = pin!(control.transfer_packets());
        loop {
            let connection = tokio::select! {
                error = &mut transfer => return (error, None),
                () = wait_for_any_task(data_tasks) => {
                    return (ConnectionError::Timeout("a data connection"), None);
                }
                () = self.peer.wait_until_removed() => return (ConnectionError::Removed, None),
                Some(connection) = self.accepted_connections.recv() => connection,
            };
            let Purpose { class, session_id } = connection.info.purpose;
            if class == TrafficClass::Control {
                if !self.is_losing_crossed_dial(&connection.info, &session) {
                    return (ConnectionError::Replaced, Some(connection));
                }
            } else if !session.is_dialer && session_id == session.purpose.session_id {
                // A queue has one consumer at a time.
                data_tasks[class].shutdown().await;
                data_tasks[class].spawn(transfer_until_timeout(
                    connection,
                    self.peer.clone(),
                    timeouts,
                ));
            }
        }
    }

    /// Of two crossed dials, both sides keep the preferred dialer's. A dial has not crossed `session`
    /// if its id follows from that session's, because the peer has then had it and lost it.
    fn is_losing_crossed_dial(&self, accepted: &ConnectionInfo, session: &ConnectionInfo) -> bool {
        let id_distance = accepted.purpose.session_id.wrapping_sub(session.purpose.session_id);
        session.is_dialer
            && self.is_preferred_dialer()
            && accepted.peer_boot == session.peer_boot
            && id_distance > MAX_SUCCESSOR_ID_DISTANCE
    }
}

/// Once the local boot differs from that of `session`, completes one handshake, so that `peer` records
/// it. The session continues, because peers discard a data connection with another session's id.
async fn announce_changed_boot(state: Arc<NetworkState>, peer: Arc<Peer>, session: ConnectionInfo) {
    state.boot.subscribe().wait_for(|boot| *boot != session.local_boot).await.ok();
    let purpose = Purpose { class: TrafficClass::Chain, session_id: !session.purpose.session_id };
    ControlDialer::new(state, peer).dial_peer(purpose).await;
}

/// Returns once a connection cannot be replaced.
async fn redial_until_timeout(
    mut dialer: DataDialer,
    peer: Arc<Peer>,
    purpose: Purpose,
    timeouts: Timeouts,
) {
    while let Ok(Some(connection)) =
        timeout(timeouts.get_replacement_timeout(), dialer.dial_until_unreachable(purpose)).await
    {
        let redial_request = async {
            // An earlier request concerns the previous connection.
            sleep(MIN_STALL_TIMEOUT / 2).await;
            peer.redial_requests.wait_for_request(purpose.class).await;
        };
        tokio::select! {
            _ = connection.transfer_packets() => {}
            () = redial_request => {}
        }
    }
}

/// Returns once the accepted `connection` has failed, and its replacement is overdue.
async fn transfer_until_timeout(connection: Connection, peer: Arc<Peer>, timeouts: Timeouts) {
    let class = connection.info.purpose.class;
    if !matches!(connection.transfer_packets().await, ConnectionError::Timeout(_)) {
        // The dialer is replacing it already, unless a middlebox has closed it.
        sleep(MIN_STALL_TIMEOUT).await;
    }
    peer.redial_requests.queue_request(class);
    sleep(timeouts.get_replacement_timeout()).await;
}

async fn wait_for_any_task(tasks: &mut PerClass<JoinSet<()>>) {
    poll_fn(|context| {
        let has_ended =
            |class| matches!(tasks[class].poll_join_next(context), Poll::Ready(Some(_)));
        if TrafficClass::ALL.into_iter().any(has_ended) { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}
