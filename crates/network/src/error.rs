//! Why the transport cannot start, and why a connection ended.

use slotfin_types::{Epoch, Hash, NodeIdentity};

use crate::frame::FrameError;

/// A [`crate::NetworkSetup`] from which no transport can start.
#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    /// Nobody dials an observer, so it needs an address to dial.
    #[error("identity {0} is not in genesis, and an observer needs at least one entry in peers")]
    ObserverWithoutPeers(NodeIdentity),
    /// The TLS library refused the identity key.
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
    /// The signature library refused the identity key.
    #[error("cannot load the identity key: {0}")]
    IdentityKey(#[from] aws_lc_rs::error::KeyRejected),
    /// The operating system refused a thread.
    #[error("cannot start the handshake thread: {0}")]
    Thread(std::io::Error),
}

/// Why the transport stopped.
#[derive(Debug, thiserror::Error)]
pub enum ServiceError {
    /// The nodes with these indexes have accepted a newer process with this node's identity (R9).
    #[error("superseded: nodes {0:?} report a newer process with this node's keys")]
    Superseded(Vec<usize>),
    /// The operating system refused the listening socket.
    #[error("cannot listen for peers: {0}")]
    Listener(std::io::Error),
    /// A task panicked.
    #[error("a network task failed")]
    TaskFailed,
}

/// The reason for the end of a connection or of a handshake.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error(transparent)]
    Io(std::io::Error),
    #[error("the peer closed the connection")]
    Closed,
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("cannot resolve the address: {0}")]
    Resolution(std::io::Error),
    #[error("the advertised address is private, and outside network.private_networks")]
    PrivateAddress,
    #[error("the peer sent a malformed address message, or a record with an invalid signature")]
    InvalidAddressMessage,
    #[error("timeout while waiting for {0}")]
    Timeout(&'static str),
    #[error("the peer's identity is not the expected one, or not that of a member")]
    UnexpectedIdentity,
    #[error("the peer does not admit this node's identity in its epoch {0}")]
    NotAdmitted(Epoch),
    #[error("the set of peers changed")]
    Removed,
    #[error("the peer's handshake message is malformed")]
    MalformedHandshake,
    #[error(
        "the peer negotiates no protocol version, so it runs release 353a9c9 or an earlier one; \
         upgrade it"
    )]
    NoProtocolVersion,
    #[error("the peer's chain id is {found}, expected {expected}: the genesis files differ")]
    ChainId { found: Hash, expected: Hash },
    #[error("the peer knows a newer process with this node's identity")]
    LocalProcessSuperseded,
    #[error("a newer process has the peer's identity")]
    PeerProcessSuperseded,
    #[error("the handshake was deferred until an earlier session has ended")]
    Deferred,
    #[error("a newer connection replaced it")]
    Replaced,
}

impl From<std::io::Error> for ConnectionError {
    /// Frames carry their lengths, so an end without TLS's `close_notify` truncates nothing.
    fn from(error: std::io::Error) -> Self {
        if error.kind() == std::io::ErrorKind::UnexpectedEof {
            Self::Closed
        } else {
            Self::Io(error)
        }
    }
}

impl ConnectionError {
    /// Whether an operator has to act: the cause is not an outage.
    pub fn needs_operator(&self) -> bool {
        match self {
            // rustls reports refused keys and other TLS alerts with this kind.
            Self::Io(error) => error.kind() == std::io::ErrorKind::InvalidData,
            Self::Closed | Self::Timeout(_) | Self::Deferred | Self::Replaced => false,
            _ => true,
        }
    }
}

/// Runs `operation`, and fails with a timeout that names `awaited` after `duration`.
pub(crate) async fn run_with_timeout<T, E: Into<ConnectionError>>(
    duration: std::time::Duration,
    awaited: &'static str,
    operation: impl Future<Output = Result<T, E>>,
) -> Result<T, ConnectionError> {
    let result = tokio::time::timeout(duration, operation).await;
    result.map_err(|_| ConnectionError::Timeout(awaited))?.map_err(Into::into)
}
