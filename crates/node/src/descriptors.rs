//! Divides the open-file limit, so that API clients cannot take the descriptors that storage and
//! the transport need: a failure to open a file would stop the node.

use std::num::NonZeroU32;

use anyhow::Context as _;

use crate::ApiConfig;

/// For storage, the account index, the runtimes, and API connections that are being refused.
const BASE_DESCRIPTOR_COUNT: usize = 432;
/// The second listener, and the connections that it is refusing.
const TLS_DESCRIPTOR_COUNT: usize = 129;

/// Lowers the API's connection limits to what the open-file limit leaves for them, beside the
/// `socket_count` connections to `peer_count` other nodes.
pub(crate) fn fit_connection_limits(
    api: &mut ApiConfig,
    peer_count: usize,
    socket_count: usize,
) -> anyhow::Result<()> {
    let limit = rlimit::Resource::NOFILE.get_soft()?.min(u32::MAX.into()) as u32;
    let tls_count = api.tls.as_ref().map_or(0, |_| TLS_DESCRIPTOR_COUNT);
    let reserved = (BASE_DESCRIPTOR_COUNT + tls_count + socket_count) as u32;
    let available = NonZeroU32::new(limit.saturating_sub(reserved)).with_context(|| {
        format!(
            "the open-file limit is {limit}, expected more than {reserved} for {peer_count} nodes: \
             raise it with ulimit -n or LimitNOFILE"
        )
    })?;
    if available < api.max_connections {
        tracing::warn!(
            "the open-file limit {limit} lowers api.max_connections from {} to {available}",
            api.max_connections
        );
        let per_client = u64::from(api.max_connections_per_client.min(api.max_connections).get())
            * u64::from(available.get())
            / u64::from(api.max_connections.get());
        api.max_connections_per_client =
            NonZeroU32::new(per_client as u32).unwrap_or(NonZeroU32::MIN);
        api.max_connections = available;
    }
    Ok(())
}
