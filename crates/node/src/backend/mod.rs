//! Connects the HTTP server to the read handles of the replica, the chain and the pool.

mod errors;
mod samples;

use std::{
    hash::{BuildHasher, RandomState},
    net::{IpAddr, TcpListener},
    num::NonZeroU32,
    sync::Arc,
};

use anyhow::Context as _;
use futures_util::future::BoxFuture;
use slotfin_aggregation::AggregationReport;
use slotfin_api::{Admission, ApiResult, ApiServer, Backend, FinalizedBlock, Sample};
use slotfin_chain::{ChainView, PaymentStatus as ChainStatus, SyncStage};
use slotfin_ledger::ClientId;
use slotfin_replica::{Equivocation, PeerReport, ReplicaStatus, SlotRecord};
use slotfin_storage::PaymentLocation;
use slotfin_types::{
    AccountKey, BlockHeader, ChainSpec, Height, NodeIndex, Payment, PaymentId, Receipt, UnixMs,
    api::{AccountResponse, PaymentResponse, PaymentStatus, SyncProgress},
};
use tokio::sync::watch;

use self::errors::{convert_history_error, convert_refusal};
use crate::{DriverContext, ReplicaHandle, payment_driver::PaymentHandle};

/// The payment index keeps the filters for ids that expired at most this long ago in memory.
const RECENT_EXPIRY_SLOTS: u64 = 100;
/// File descriptors that API connections must leave to the storage, and to each peer's sockets.
const RESERVED_FILE_COUNT: u64 = 384;
const RESERVED_FILES_PER_PEER: u64 = 8;

/// Starts the HTTP server. It stops when the result is dropped.
pub fn start_api(
    context: &DriverContext,
    listener: TcpListener,
    replica: ReplicaHandle,
    chain: ChainView,
    payments: PaymentHandle,
) -> anyhow::Result<ApiServer> {
    let mut config = context.config.api.clone();
    config.max_connections = compute_connection_limit(context)?;
    let client_hasher = RandomState::new();
    let backend = NodeBackend { context: context.clone(), replica, chain, payments, client_hasher };
    ApiServer::start(config, listener, Arc::new(backend)).context("cannot start the API server")
}

/// A node that cannot open a file stops, so clients must not be able to use up its descriptors.
fn compute_connection_limit(context: &DriverContext) -> anyhow::Result<NonZeroU32> {
    let file_limit = rlimit::Resource::NOFILE.get_soft().context("cannot read RLIMIT_NOFILE")?;
    let peer_count = context.spec.membership.node_count() + context.config.network.observers.len();
    let reserved_count = RESERVED_FILE_COUNT + RESERVED_FILES_PER_PEER * peer_count as u64;
    let spare_count = u32::try_from(file_limit.saturating_sub(reserved_count)).unwrap_or(u32::MAX);
    let spare_count = NonZeroU32::new(spare_count).with_context(|| {
        format!("RLIMIT_NOFILE is {file_limit}, expected more than {reserved_count}")
    })?;
    let max_connections = context.config.api.max_connections;
    if spare_count < max_connections {
        tracing::warn!(file_limit, "RLIMIT_NOFILE lowers api.max_connections to {spare_count}");
    }
    Ok(max_connections.min(spare_count))
}

struct NodeBackend {
    context: DriverContext,
    replica: ReplicaHandle,
    chain: ChainView,
    payments: PaymentHandle,
    client_hasher: RandomState,
}

impl NodeBackend {
    fn find_in_chain(&self, id: &PaymentId) -> ApiResult<ChainStatus> {
        self.chain.find_payment(id).map_err(|error| convert_history_error(error, "id", id))
    }
}

impl Backend for NodeBackend {
    fn get_spec(&self) -> &ChainSpec {
        &self.context.spec
    }

    fn get_node_index(&self) -> NodeIndex {
        self.context.node
    }

    fn get_time_ms(&self) -> UnixMs {
        self.context.clock.read_ms()
    }

    fn subscribe_status(&self) -> watch::Receiver<ReplicaStatus> {
        self.replica.subscribe_status()
    }

    fn subscribe_tip(&self) -> watch::Receiver<BlockHeader> {
        self.chain.subscribe_tip()
    }

    fn get_sync_progress(&self) -> Option<SyncProgress> {
        let progress = self.chain.get_progress();
        let (mut completed_count, mut total_count) =
            (progress.completed_count, progress.total_count);
        let stage = match progress.sync {
            SyncStage::Headers => "headers",
            SyncStage::Blocks => "blocks",
            SyncStage::Snapshot => "snapshot",
            SyncStage::Idle if progress.missing_block_count == 0 => return None,
            SyncStage::Idle => {
                total_count = self.chain.get_tip().height.0;
                completed_count = total_count.saturating_sub(progress.missing_block_count);
                "backfill"
            }
        };
        Some(SyncProgress { stage: stage.to_owned(), completed_count, total_count })
    }

    fn submit_payments(
        &self,
        client: IpAddr,
        payments: Vec<Payment>,
    ) -> BoxFuture<'_, Vec<ApiResult<Admission>>> {
        let client = ClientId(self.client_hasher.hash_one(client));
        let convert_result = |result| match result {
            Ok(slotfin_ledger::Admission { id, is_included }) => Ok(Admission { id, is_included }),
            Err(refusal) => Err(convert_refusal(refusal)),
        };
        Box::pin(async move {
            let results = self.payments.submit_payments(client, payments).await;
            results.into_iter().map(convert_result).collect()
        })
    }

    fn find_recent_payment(&self, id: &PaymentId) -> Option<ApiResult<PaymentResponse>> {
        let is_recent = id.get_expiry_slot() + RECENT_EXPIRY_SLOTS >= self.chain.get_tip().slot;
        is_recent.then(|| self.read_payment(id))
    }

    fn read_payment(&self, id: &PaymentId) -> ApiResult<PaymentResponse> {
        // A payment leaves the pool after the chain shows it, so this order cannot miss it in both.
        let is_in_pool = self.payments.get_pool().is_pending(id);
        let status = match self.find_in_chain(id)? {
            ChainStatus::Included(PaymentLocation {
                outcome, slot, height, block_root, ..
            }) => {
                return Ok(PaymentResponse::with_block(*id, outcome, slot, height, block_root));
            }
            ChainStatus::Expired => PaymentStatus::Expired,
            ChainStatus::Undecided if !is_in_pool => PaymentStatus::Unknown,
            ChainStatus::Undecided | ChainStatus::InUnfinalizedBlock => PaymentStatus::Pending,
        };
        Ok(PaymentResponse::without_block(*id, status))
    }

    fn read_receipt(&self, id: &PaymentId) -> ApiResult<Option<Receipt>> {
        let ChainStatus::Included(location) = self.find_in_chain(id)? else { return Ok(None) };
        let block = self.read_block(location.height)?.block;
        let path = self
            .chain
            .find_proof(location.height)
            .map_err(|error| convert_history_error(error, "id", id))?;
        let proof = Arc::unwrap_or_clone(path.finality.certificate);
        Ok(Receipt::from_block(
            self.context.spec.chain_id,
            &block,
            location.index,
            path.headers,
            proof,
        ))
    }

    fn get_account(&self, key: &AccountKey) -> ApiResult<AccountResponse> {
        let (balance, height) = self
            .chain
            .get_balance(key)
            .map_err(|error| convert_history_error(error, "key", key))?;
        Ok(AccountResponse { balance, height })
    }

    fn read_header(&self, height: Height) -> ApiResult<BlockHeader> {
        self.chain
            .read_header(height)
            .map_err(|error| convert_history_error(error, "height", height))
    }

    fn read_block(&self, height: Height) -> ApiResult<FinalizedBlock> {
        let slotfin_chain::FinalizedBlock { block, payment_ids, .. } = self
            .chain
            .read_block(height)
            .map_err(|error| convert_history_error(error, "height", height))?;
        Ok(FinalizedBlock { block, payment_ids })
    }

    fn get_slot_records(&self) -> Vec<SlotRecord> {
        self.replica.get_reports().slots.clone()
    }

    fn get_peer_reports(&self) -> Vec<PeerReport> {
        self.replica.get_reports().peers.clone()
    }

    fn get_aggregation_report(&self) -> AggregationReport {
        self.replica.get_reports().aggregation.clone()
    }

    fn get_equivocations(&self) -> Arc<Vec<Equivocation>> {
        self.replica.get_reports().equivocations.clone()
    }

    fn collect_samples(&self) -> Vec<Sample> {
        let network = samples::describe_network(&self.context.network.get_statistics());
        let pool = samples::describe_pool(&self.payments.get_pool().get_stats());
        [network, pool, samples::describe_chain(&self.chain.get_progress())].concat()
    }
}
