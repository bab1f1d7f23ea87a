//! Reuses the resolution of a peer's address, which costs more CPU time than a connection attempt.

use std::{net::SocketAddr, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

const MAX_AGE: Duration = Duration::from_secs(5);

struct Resolution {
    address: String,
    socket_addresses: Vec<SocketAddr>,
    expiry: Instant,
}

/// The last successful resolution for one peer.
#[derive(Default)]
pub(crate) struct AddressCache(Mutex<Option<Resolution>>);

impl AddressCache {
    /// The socket addresses of `address`, a `host:port`, as of at most `MAX_AGE` ago.
    pub async fn resolve_address(&self, address: &str) -> std::io::Result<Vec<SocketAddr>> {
        if let Some(cached) = &*self.0.lock()
            && cached.address == address
            && Instant::now() < cached.expiry
        {
            return Ok(cached.socket_addresses.clone());
        }
        let socket_addresses: Vec<_> = tokio::net::lookup_host(address).await?.collect();
        *self.0.lock() = Some(Resolution {
            address: address.into(),
            socket_addresses: socket_addresses.clone(),
            expiry: Instant::now() + MAX_AGE,
        });
        Ok(socket_addresses)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_resolution_is_reused_until_it_expires_or_the_address_changes() {
        for (address, remaining_s, expected_port) in
            [("127.0.0.1:1", 600, 9), ("127.0.0.1:1", 0, 1), ("127.0.0.1:2", 600, 2)]
        {
            let cache = AddressCache(Mutex::new(Some(Resolution {
                address: "127.0.0.1:1".into(),
                socket_addresses: vec![([127, 0, 0, 1], 9).into()],
                expiry: Instant::now() + Duration::from_secs(remaining_s),
            })));
            assert_eq!(cache.resolve_address(address).await.unwrap()[0].port(), expected_port);
        }
    }
}
