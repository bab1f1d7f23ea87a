//! Sends, requests and receives address records. They travel on a session's chain connection, if
//! both releases support them.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use rand::seq::IteratorRandom as _;
use slotfin_types::{Bitfield, Hash, UnixMs};
use ssz::{Decode as _, Encode as _};
use ssz_derive::{Decode, Encode};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until},
};

use super::{
    AddressBook, KnownAddresses, SavedAddresses,
    book::{MAX_REQUEST_ENTRIES, RequestEntry, is_in_future},
    record::AddressRecord,
};
use crate::{
    error::ConnectionError,
    peer_table::PeerTable,
    segment_reader::RateLimit,
    state::{NetworkState, Peer},
};

pub(crate) const MAX_MESSAGE_BYTES: usize = 16 << 10;
pub(super) const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// For all peers together, because answers bypass the upload scheduler.
pub(super) const ANSWER_BYTES_PER_S: u32 = 256 << 10;
/// A connection is read at one message in each window of its [`RateLimit`], after this many.
const MESSAGE_BURST_COUNT: u32 = 8;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[ssz(enum_behaviour = "union")]
pub(super) enum AddressMessage {
    /// The sender's own record, or an earlier one of the receiver whose sequence is too high.
    Announcement(AddressRecord),
    Request(Vec<RequestEntry>),
    /// It is omitted if it would be empty.
    Answer(Vec<AddressRecord>),
}

/// The state that all exchanges of a node share.
pub(crate) struct AddressState {
    pub book: Mutex<AddressBook>,
    local_record: watch::Sender<Option<AddressRecord>>,
    /// The highest sequence of this node's earlier records that peers have returned.
    returned_sequence: AtomicU64,
    /// Whether this node and its sessions held a quorum, at most `REQUEST_INTERVAL` ago.
    has_quorum: AtomicBool,
    next_answer_time: Mutex<Instant>,
}

impl AddressState {
    pub fn new(saved: SavedAddresses, now_ms: UnixMs) -> Self {
        Self {
            book: AddressBook::from_saved(saved, now_ms).into(),
            local_record: watch::Sender::default(),
            returned_sequence: AtomicU64::new(0),
            has_quorum: AtomicBool::new(false),
            next_answer_time: Instant::now().into(),
        }
    }

    pub fn has_quorum(&self) -> bool {
        self.has_quorum.load(Ordering::Relaxed)
    }

    /// Signs this node's record at the start, and then if its identity or its addresses have changed,
    /// or if peers would drop it or prefer an earlier one.
    pub fn update_local_record(&self, table: &PeerTable, chain_id: &Hash, now_ms: UnixMs) {
        let addresses = &table.address_settings.advertised;
        let returned_sequence = Some(self.returned_sequence.load(Ordering::Relaxed))
            .filter(|sequence| !is_in_future(*sequence, now_ms));
        self.local_record.send_if_modified(|record| {
            let is_outdated = record.as_ref().is_none_or(|record| {
                record.identity != table.identity
                    || record.list_addresses() != *addresses
                    || is_in_future(record.sequence, now_ms)
                    || returned_sequence >= Some(record.sequence)
            });
            if is_outdated {
                let signer = (table.identity, &table.identity_key);
                let last_sequence = (record.as_ref().map(|record| record.sequence))
                    .filter(|sequence| !is_in_future(*sequence, now_ms));
                let sequence = now_ms.max(last_sequence.max(returned_sequence).unwrap_or(0) + 1);
                *record =
                    Some(AddressRecord::sign_addresses(signer, chain_id, sequence, addresses));
            }
            is_outdated
        });
    }

    /// Waits until an answer of `byte_count` bytes is within `ANSWER_BYTES_PER_S`.
    async fn admit_answer(&self, byte_count: usize) {
        let time = {
            let mut next_time = self.next_answer_time.lock();
            let time = Instant::now().max(*next_time);
            *next_time = time + Duration::from_secs(byte_count as u64) / ANSWER_BYTES_PER_S;
            time
        };
        sleep_until(time).await;
    }
}

impl NetworkState {
    fn renew_local_record(&self) {
        // Its lock keeps the table current.
        let _settings = self.settings.lock();
        self.addresses.update_local_record(
            &self.get_table(),
            &self.spec.chain_id,
            (self.read_clock)(),
        );
    }

    fn update_quorum(&self) {
        let (table, spec) = (self.get_table(), self.sets.get_latest());
        let peers = table.peers.values().filter(|peer| peer.is_connected()).map(|peer| peer.node);
        let indexes = peers.chain([self.node]).map(|node| node.to_usize());
        let nodes =
            Bitfield::from_iter(indexes.filter(|index| *index < spec.membership.node_count()));
        let has_quorum = spec.membership.is_quorum(spec.membership.sum_node_stake(&nodes));
        self.addresses.has_quorum.store(has_quorum, Ordering::Relaxed);
    }

    /// Applies `edit_entry` unless `peer` is an observer, whose index is not stable.
    pub fn update_addresses(&self, peer: &Peer, edit_entry: impl FnOnce(&mut KnownAddresses)) {
        if self.get_table().is_member(peer) {
            self.addresses.book.lock().update_entry(peer.node, edit_entry);
        }
    }

    pub fn get_addresses(&self, peer: &Peer) -> KnownAddresses {
        if self.get_table().is_member(peer) {
            self.addresses.book.lock().get_entry(peer.node)
        } else {
            KnownAddresses::default()
        }
    }
}

/// The exchange on one connection.
pub(crate) struct AddressExchange {
    /// To the connection's writer.
    output: mpsc::Sender<Vec<u8>>,
    /// The peer's last request. A new one replaces it.
    received_request: watch::Sender<Vec<RequestEntry>>,
    returned_record: watch::Receiver<Option<AddressRecord>>,
    /// Whether the peer may send an answer, whose verification is costly.
    is_answer_expected: Mutex<bool>,
    rate_limit: RateLimit,
}

/// An earlier record of a peer, until the peer has announced a higher sequence.
pub(crate) type ReturnedRecord = watch::Sender<Option<AddressRecord>>;

/// A peer's exchange, while it has one.
pub(crate) type OpenExchange = Mutex<std::sync::Weak<AddressExchange>>;

impl AddressExchange {
    /// Also returns the encoded messages for the writer.
    pub fn open(peer: &Peer) -> (Arc<Self>, mpsc::Receiver<Vec<u8>>) {
        let (output, messages) = mpsc::channel(2);
        let exchange = Arc::new(Self {
            output,
            received_request: watch::Sender::default(),
            returned_record: peer.returned_record.subscribe(),
            is_answer_expected: Mutex::new(false),
            rate_limit: RateLimit::with_burst(1, MESSAGE_BURST_COUNT),
        });
        *peer.address_exchange.lock() = Arc::downgrade(&exchange);
        (exchange, messages)
    }

    /// Sends this node's record, now and after each change, and answers requests.
    pub async fn send_messages(&self, state: &NetworkState) -> Infallible {
        let mut local_record = state.addresses.local_record.subscribe();
        let mut request = self.received_request.subscribe();
        let mut returned_record = self.returned_record.clone();
        local_record.mark_changed();
        request.mark_changed();
        loop {
            let bytes = tokio::select! {
                biased;
                _ = local_record.changed() => {
                    let Some(record) = local_record.borrow_and_update().clone() else { continue };
                    AddressMessage::Announcement(record).as_ssz_bytes()
                }
                _ = returned_record.changed() => {
                    let Some(record) = returned_record.borrow_and_update().clone() else { continue };
                    AddressMessage::Announcement(record).as_ssz_bytes()
                }
                _ = request.changed() => {
                    let (table, entries) = (state.get_table(), request.borrow_and_update().clone());
                    let get_identity = |node| table.peer_set.get_identity(node);
                    let records = (state.addresses.book.lock())
                        .answer_request(entries, get_identity, &mut rand::rng());
                    if records.is_empty() {
                        continue;
                    }
                    let bytes = AddressMessage::Answer(records).as_ssz_bytes();
                    state.addresses.admit_answer(bytes.len()).await;
                    bytes
                }
            };
            self.output.send(bytes).await.ok();
        }
    }

    pub async fn receive_message(
        &self,
        state: &NetworkState,
        peer: &Peer,
        bytes: &[u8],
    ) -> Result<(), ConnectionError> {
        self.rate_limit.admit_item().await;
        match AddressMessage::from_ssz_bytes(bytes) {
            Ok(AddressMessage::Announcement(record)) => {
                // The record of a rotated identity can precede the end of the session.
                if record.identity == peer.identity {
                    return_preferred_record(state, peer, &record);
                    store_record(state, record, true)?;
                } else if record.identity == state.get_table().identity {
                    if !record.is_valid(&state.spec.chain_id) {
                        return Err(ConnectionError::InvalidAddressMessage);
                    }
                    state.addresses.returned_sequence.fetch_max(record.sequence, Ordering::Relaxed);
                }
            }
            Ok(AddressMessage::Request(entries)) if entries.len() <= MAX_REQUEST_ENTRIES => {
                self.received_request.send_replace(entries);
            }
            Ok(AddressMessage::Answer(records)) => {
                if std::mem::take(&mut *self.is_answer_expected.lock()) {
                    for record in records {
                        store_record(state, record, false)?;
                        tokio::task::yield_now().await;
                    }
                }
            }
            _ => return Err(ConnectionError::InvalidAddressMessage),
        }
        Ok(())
    }
}

/// Sends the stored record of `peer` back to it while nodes without a session would prefer that record
/// to `announced`. A wrong clock at either signing causes that.
fn return_preferred_record(state: &NetworkState, peer: &Peer, announced: &AddressRecord) {
    let known = state.get_addresses(peer);
    peer.returned_record.send_if_modified(|returned| {
        let earlier = returned.iter().chain(known.find_record(peer.identity));
        let preferred = earlier.filter(|it| it.sequence >= announced.sequence && *it != announced);
        *returned = preferred.max_by_key(|record| record.sequence).cloned();
        returned.is_some()
    });
}

/// Ignores a `record` that is outdated, in the future, or not a member's. Fails if it is invalid.
fn store_record(
    state: &NetworkState,
    record: AddressRecord,
    is_from_signer: bool,
) -> Result<(), ConnectionError> {
    let (table, book, now_ms) = (state.get_table(), &state.addresses.book, (state.read_clock)());
    let Some(peer) = table.find_peer(record.identity).filter(|peer| table.is_member(peer)) else {
        return Ok(());
    };
    // A peer with a session announces its own record.
    if !is_from_signer && peer.is_connected()
        || !book.lock().is_update(peer.node, &record, is_from_signer, now_ms)
    {
        return Ok(());
    }
    if !record.is_valid(&state.spec.chain_id) {
        return Err(ConnectionError::InvalidAddressMessage);
    }
    let addresses = record.list_addresses();
    if state.get_addresses(peer).list_advertised() != addresses {
        tracing::info!(peer = %peer.node, ?addresses, "peer advertises new addresses");
    }
    book.lock().update_entry(peer.node, |known| known.record = Some(record));
    Ok(())
}

/// In each `REQUEST_INTERVAL`, asks one peer for the records of the members without a session. It is
/// drawn at random, so peers that withhold records only delay them.
pub(crate) async fn request_missing_records(state: Arc<NetworkState>) {
    loop {
        sleep(REQUEST_INTERVAL).await;
        let (table, mut random) = (state.get_table(), rand::rng());
        state.renew_local_record();
        state.update_quorum();
        let missing = (table.peers.values())
            .filter(|peer| !peer.is_connected() && table.is_member(peer))
            .map(|peer| (peer.node, peer.identity));
        let entries = state.addresses.book.lock().create_request(missing, &mut random);
        let exchanges = table.peers.values().filter_map(|it| it.address_exchange.lock().upgrade());
        if !entries.is_empty()
            && let Some(exchange) = exchanges.choose(&mut random)
        {
            *exchange.is_answer_expected.lock() = true;
            exchange.output.try_send(AddressMessage::Request(entries).as_ssz_bytes()).ok();
        }
    }
}
