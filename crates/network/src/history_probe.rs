//! Asks running nodes for their finalized height, for a command that has no transport.

use std::time::Duration;

use slotfin_types::{Hash, Height};
use tokio::{net::TcpStream, task::JoinSet};

use crate::{
    error::{SetupError, run_with_timeout},
    handshake::request_finalized_height,
    tls::TlsEndpoint,
};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// Stays below the usual limit of 1,024 open files.
const MAX_CONCURRENT_PROBES: usize = 512;

/// One of `addresses` whose node has finalized a block of `chain_id`, and its height. A peer
/// that does not answer is skipped. Any identity may answer, because changes replace identities.
pub async fn find_peer_with_history(
    chain_id: Hash,
    identity_seed: &[u8; 32],
    addresses: &[String],
) -> Result<Option<(String, Height)>, SetupError> {
    let tls = TlsEndpoint::new(identity_seed, None)?;
    for addresses in addresses.chunks(MAX_CONCURRENT_PROBES) {
        let mut probes = JoinSet::from_iter(addresses.iter().cloned().map(|address| {
            let tls = tls.clone();
            run_with_timeout(PROBE_TIMEOUT, "the handshake", async move {
                let stream = tls.connect_stream(TcpStream::connect(&address).await?).await?;
                request_finalized_height(stream, chain_id).await.map(|height| (address, height))
            })
        }));
        while let Some(result) = probes.join_next().await {
            if let Ok(Ok(answer @ (_, Height(1..)))) = result {
                return Ok(Some(answer));
            }
        }
    }
    Ok(None)
}
