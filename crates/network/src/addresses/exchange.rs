//! Sends, requests and receives address records. They travel on a session's chain connection, if
//! both releases support them.

use std::{convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::seq::IteratorRandom as _;
use slotfin_types::{Hash, UnixMs};
use ssz::{Decode as _, Encode as _};
use ssz_derive::{Decode, Encode};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until},
};

use super::{
    AddressBook, KnownAddresses, SavedAddresses,
    book::{MAX_REQUEST_ENTRIES, RequestEntry},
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
    /// The sender's own record.
    Announcement(AddressRecord),
    Request(Vec<RequestEntry>),
    /// It is omitted if it would be empty.
    Answer(Vec<AddressRecord>),
}

/// The state that all exchanges of a node share.
pub(crate) struct AddressState {
    pub book: Mutex<AddressBook>,
    local_record: watch::Sender<Option<AddressRecord>>,
    next_answer_time: Mutex<Instant>,
}

impl AddressState {
    pub fn new(saved: SavedAddresses, now_ms: UnixMs) -> Self {
        Self {
            book: AddressBook::from_saved(saved, now_ms).into(),
            local_record: watch::Sender::default(),
            next_answer_time: Instant::now().into(),
        }
    }

    /// Signs this node's record at the start, and then if its identity or its addresses have changed,
    /// or its clock has been set back.
    pub fn update_local_record(&self, table: &PeerTable, chain_id: &Hash, now_ms: UnixMs) {
        let addresses = &table.address_settings.advertised;
        self.local_record.send_if_modified(|record| {
            let is_outdated = record.as_ref().is_none_or(|record| {
                record.identity != table.identity
                    || record.list_addresses() != *addresses
                    || record.sequence > now_ms
            });
            if is_outdated {
                let signer = (table.identity, &table.identity_key);
                *record =
                    Some(AddressRecord::sign_addresses(signer, chain_id, now_ms.max(1), addresses));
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
    /// Whether the peer may send an answer, whose verification is costly.
    is_answer_expected: Mutex<bool>,
    rate_limit: RateLimit,
}

/// A peer's exchange, while it has one.
pub(crate) type OpenExchange = Mutex<std::sync::Weak<AddressExchange>>;

impl AddressExchange {
    /// Also returns the encoded messages for the writer.
    pub fn open(peer: &Peer) -> (Arc<Self>, mpsc::Receiver<Vec<u8>>) {
        let (output, messages) = mpsc::channel(2);
        let exchange = Arc::new(Self {
            output,
            received_request: watch::Sender::default(),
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
        local_record.mark_changed();
        request.mark_changed();
        loop {
            let bytes = tokio::select! {
                biased;
                _ = local_record.changed() => {
                    let Some(record) = local_record.borrow_and_update().clone() else { continue };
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
                    store_record(state, record, true)?;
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
