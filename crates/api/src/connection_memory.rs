//! Charges a client for the buffers that its connection has grown.

use std::{io, net::IpAddr, sync::Arc};

use tokio::sync::Notify;

use crate::{limits::BufferLease, memory::CONNECTION_BYTES, state::SharedState};

/// The leases of one layer's buffers. Those may never shrink, so neither does this.
pub(crate) struct ConnectionMemory {
    state: SharedState,
    client: IpAddr,
    leases: Vec<BufferLease>,
}

impl ConnectionMemory {
    pub(crate) fn new(state: SharedState, client: IpAddr) -> Self {
        Self { state, client, leases: Vec::new() }
    }

    /// Leases at least `required_bytes` in all. An error must end the connection.
    pub(crate) fn reserve_bytes(
        &mut self,
        required_bytes: usize,
        eviction_signal: &Arc<Notify>,
    ) -> io::Result<()> {
        while self.leases.len() * CONNECTION_BYTES < required_bytes {
            let lease = self.state.limits.lease_connection_buffer(self.client, eviction_signal);
            self.leases.push(lease.or(Err(io::ErrorKind::OutOfMemory))?);
        }
        Ok(())
    }
}
