//! Reuses the resolution of a peer's address, which costs more CPU time than a connection attempt.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs as _},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, oneshot},
    time::{Instant, timeout},
};

const MAX_AGE: Duration = Duration::from_secs(5);
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_LOOKUPS: usize = 16;
/// A slower look-up stops counting toward that limit, so names that time out block no others.
const LOOKUP_PERMIT_TIMEOUT: Duration = Duration::from_millis(50);

static LOOKUP_PERMITS: Semaphore = Semaphore::const_new(MAX_CONCURRENT_LOOKUPS);

type LookupResult = io::Result<Vec<SocketAddr>>;

struct Resolution {
    address: String,
    socket_addresses: Vec<SocketAddr>,
    expiry: Instant,
}

/// The last successful resolution for one peer.
pub(crate) struct AddressCache {
    resolution: Mutex<Option<Resolution>>,
    /// The address whose look-up is running. A look-up cannot be cancelled, so attempts share it.
    pending_lookup: tokio::sync::Mutex<Option<(String, oneshot::Receiver<LookupResult>)>>,
    look_up_address: fn(&str) -> LookupResult,
}

impl Default for AddressCache {
    fn default() -> Self {
        Self {
            resolution: Mutex::default(),
            pending_lookup: Default::default(),
            look_up_address: |address| Ok(address.to_socket_addrs()?.collect()),
        }
    }
}

impl AddressCache {
    /// Whether a socket address of the last resolution satisfies `predicate`.
    pub fn has_address(&self, predicate: impl Fn(&SocketAddr) -> bool) -> bool {
        self.resolution.lock().iter().flat_map(|cached| &cached.socket_addresses).any(predicate)
    }

    /// Whether `address`, or one of its last resolution, satisfies `predicate`. It starts no look-up.
    pub fn leads_to(&self, address: &str, predicate: impl Fn(&SocketAddr) -> bool) -> bool {
        let cached = self.get_cached_addresses(address).map(|(cached, _)| cached);
        address.parse().iter().chain(cached.iter().flatten()).any(predicate)
    }

    /// The socket addresses of `address`, a `host:port`, as of at most `MAX_AGE` ago. If the resolver
    /// fails or exceeds `LOOKUP_TIMEOUT`, they are the last known ones.
    pub async fn resolve_address(&self, address: &str) -> LookupResult {
        match self.get_cached_addresses(address) {
            Some((cached, true)) => Ok(cached),
            Some((cached, false)) => {
                let result = timeout(LOOKUP_TIMEOUT, self.refresh_resolution(address)).await;
                Ok(result.ok().and_then(Result::ok).unwrap_or(cached))
            }
            None => timeout(MAX_AGE, self.refresh_resolution(address)).await?,
        }
    }

    /// The last resolution of `address`, and whether it is unexpired.
    fn get_cached_addresses(&self, address: &str) -> Option<(Vec<SocketAddr>, bool)> {
        let resolution = self.resolution.lock();
        let cached = resolution.as_ref().filter(|cached| cached.address == address)?;
        Some((cached.socket_addresses.clone(), Instant::now() < cached.expiry))
    }

    async fn refresh_resolution(&self, address: &str) -> LookupResult {
        let mut pending_lookup = self.pending_lookup.lock().await;
        if let Some((cached, true)) = self.get_cached_addresses(address) {
            return Ok(cached);
        }
        let socket_addresses = if let Ok(literal) = address.parse() {
            vec![literal]
        } else {
            let (_, receiver) = match &mut *pending_lookup {
                Some(lookup) if lookup.0 == address => lookup,
                other => other.insert((address.into(), self.start_lookup(address.into()).await?)),
            };
            let result = receiver.await;
            *pending_lookup = None;
            result.map_err(io::Error::other)??
        };
        *self.resolution.lock() = Some(Resolution {
            address: address.into(),
            socket_addresses: socket_addresses.clone(),
            expiry: Instant::now() + MAX_AGE,
        });
        Ok(socket_addresses)
    }

    /// Unlike Tokio's `lookup_host`, this does not panic if the operating system refuses a thread.
    async fn start_lookup(&self, address: String) -> io::Result<oneshot::Receiver<LookupResult>> {
        let ((sender, receiver), look_up_address) = (oneshot::channel(), self.look_up_address);
        let builder = std::thread::Builder::new().name("resolver".into());
        let permit = LOOKUP_PERMITS.acquire().await;
        let (thread_guard, thread_exit) = oneshot::channel::<()>();
        builder.spawn(move || drop((sender.send(look_up_address(&address)), thread_guard)))?;
        tokio::spawn(
            async move { drop((timeout(LOOKUP_PERMIT_TIMEOUT, thread_exit).await, permit)) },
        );
        Ok(receiver)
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
            let cache = AddressCache::default();
            *cache.resolution.lock() = Some(Resolution {
                address: "127.0.0.1:1".into(),
                socket_addresses: vec![([127, 0, 0, 1], 9).into()],
                expiry: Instant::now() + Duration::from_secs(remaining_s),
            });
            assert_eq!(cache.resolve_address(address).await.unwrap()[0].port(), expected_port);
        }
    }

    #[tokio::test]
    async fn hanging_look_ups_start_in_groups_and_block_no_other_name() {
        static START_TIMES: Mutex<Vec<Instant>> = Mutex::new(Vec::new());
        const PEER_COUNT: usize = 4 * MAX_CONCURRENT_LOOKUPS + 1;
        static BARRIER: std::sync::Barrier = std::sync::Barrier::new(PEER_COUNT);
        let look_up_address = |_: &str| {
            START_TIMES.lock().push(Instant::now());
            BARRIER.wait();
            Ok(Vec::new())
        };
        let start = Instant::now();
        let lookups = (0..PEER_COUNT).map(|_| async move {
            let cache = AddressCache { look_up_address, ..AddressCache::default() };
            cache.refresh_resolution("peer:9").await.unwrap();
        });
        tokio::task::JoinSet::from_iter(lookups).join_all().await;
        assert!(START_TIMES.lock()[PEER_COUNT - 1] >= start + 4 * LOOKUP_PERMIT_TIMEOUT);
    }

    #[tokio::test]
    async fn an_expired_resolution_is_used_while_the_resolver_fails_or_hangs() {
        let resolvers: [fn(&str) -> LookupResult; 2] = [
            |_| Err(io::ErrorKind::NotFound.into()),
            |_| {
                std::thread::sleep(Duration::from_secs(60));
                Ok(Vec::new())
            },
        ];
        for look_up_address in resolvers {
            let cache = AddressCache { look_up_address, ..AddressCache::default() };
            let expected = vec![([127, 0, 0, 1], 9).into()];
            *cache.resolution.lock() = Some(Resolution {
                address: "peer:9".into(),
                socket_addresses: expected.clone(),
                expiry: Instant::now(),
            });
            assert_eq!(cache.resolve_address("peer:9").await.unwrap(), expected);
        }
    }
}
