//! Reads the bytes of frames from a connection's segments, and handles the segments between them.

use std::{future::poll_fn, io, mem::MaybeUninit, pin::Pin, time::Duration};

use governor::{DefaultDirectRateLimiter, Quota};
use slotfin_egress::MarkerAcknowledgement;
use tokio::{
    io::{AsyncRead, AsyncReadExt as _, ReadBuf},
    time::sleep,
};

use crate::{
    addresses::AddressExchange,
    error::ConnectionError,
    liveness::Liveness,
    segment::{self, SegmentKind},
    state::{NetworkState, Peer},
};

const RATE_WINDOW: Duration = Duration::from_millis(100);
/// Data segments of the largest size, each with a marker, reach 10 Gbit/s at this rate.
const SEGMENTS_PER_WINDOW: u32 = 4_000;
/// The plaintext size of a TLS record.
const DISCARD_BUFFER_BYTES: usize = 16 << 10;

/// Admits a number of items in each `RATE_WINDOW`.
pub(crate) struct RateLimit(DefaultDirectRateLimiter);

impl RateLimit {
    pub fn new(max_count: u32) -> Self {
        Self::with_burst(max_count, max_count)
    }

    pub fn with_burst(max_count: u32, burst_count: u32) -> Self {
        let quota = Quota::with_period(RATE_WINDOW / max_count).zip(burst_count.try_into().ok());
        let (quota, burst_count) = quota.expect("both counts are positive");
        Self(DefaultDirectRateLimiter::direct(quota.allow_burst(burst_count)))
    }

    pub async fn admit_item(&self) {
        while self.0.check().is_err() {
            sleep(RATE_WINDOW).await;
        }
    }
}

pub(crate) struct SegmentReader<'a, R> {
    input: R,
    state: &'a NetworkState,
    peer: &'a Peer,
    liveness: &'a Liveness,
    exchange: Option<&'a AddressExchange>,
    rate_limit: RateLimit,
    /// The unread contents of the current data segment.
    data_bytes: usize,
    /// [`SegmentKind::needs_answer`] of the current segment.
    needs_answer: bool,
}

impl<'a, R: AsyncRead + Unpin> SegmentReader<'a, R> {
    pub fn new(
        input: R,
        state: &'a NetworkState,
        peer: &'a Peer,
        liveness: &'a Liveness,
        exchange: Option<&'a AddressExchange>,
    ) -> Self {
        let rate_limit = RateLimit::new(SEGMENTS_PER_WINDOW);
        Self {
            input,
            state,
            peer,
            liveness,
            exchange,
            rate_limit,
            data_bytes: 0,
            needs_answer: false,
        }
    }

    pub async fn read_array<const N: usize>(&mut self) -> Result<[u8; N], ConnectionError> {
        let mut bytes = [0; N];
        self.fill_buffer(&mut bytes.as_mut_slice(), N).await?;
        Ok(bytes)
    }

    pub async fn read_bytes(&mut self, byte_count: usize) -> Result<Vec<u8>, ConnectionError> {
        let mut bytes = Vec::with_capacity(byte_count);
        self.fill_buffer(&mut bytes, byte_count).await?;
        Ok(bytes)
    }

    async fn fill_buffer(
        &mut self,
        buffer: &mut impl bytes::BufMut,
        mut byte_count: usize,
    ) -> Result<(), ConnectionError> {
        while byte_count > 0 {
            let max_count = self.wait_for_data().await?.min(byte_count);
            let read_count = (&mut self.input).take(max_count as u64).read_buf(buffer).await?;
            self.record_data(read_count)?;
            byte_count -= read_count;
        }
        Ok(())
    }

    /// The buffer lives on the thread's stack during one poll, so a connection does not own one.
    pub async fn discard_bytes(&mut self, mut byte_count: usize) -> Result<(), ConnectionError> {
        while byte_count > 0 {
            let max_count = self.wait_for_data().await?.min(byte_count).min(DISCARD_BUFFER_BYTES);
            let read_count = poll_fn(|context| {
                let mut storage = [MaybeUninit::uninit(); DISCARD_BUFFER_BYTES];
                let mut buffer = ReadBuf::uninit(&mut storage[..max_count]);
                let poll = Pin::new(&mut self.input).poll_read(context, &mut buffer);
                poll.map_ok(|()| buffer.filled().len())
            })
            .await?;
            self.record_data(read_count)?;
            byte_count -= read_count;
        }
        Ok(())
    }

    fn record_data(&mut self, read_count: usize) -> io::Result<()> {
        if read_count == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.data_bytes -= read_count;
        self.liveness.record_receive(self.needs_answer);
        self.state.counters.received_bytes.add_count(read_count);
        Ok(())
    }

    /// Returns the unread size of the current or the next data segment.
    async fn wait_for_data(&mut self) -> Result<usize, ConnectionError> {
        while self.data_bytes == 0 {
            self.rate_limit.admit_item().await;
            let mut header = [0; segment::HEADER_BYTES];
            self.input.read_exact(&mut header).await?;
            let (kind, size) = segment::decode_header(header)?;
            self.needs_answer = kind.needs_answer();
            self.liveness.record_receive(self.needs_answer);
            match kind {
                SegmentKind::Data | SegmentKind::QuietData => self.data_bytes = size,
                SegmentKind::Marker => {
                    let marker_id = self.input.read_u64_le().await?;
                    let receive_time_ms = self.state.read_uptime_ms();
                    let marker = MarkerAcknowledgement { marker_id, receive_time_ms };
                    self.peer.received_markers.push_marker(marker);
                }
                SegmentKind::Acknowledgement if size > 0 => {
                    self.read_acknowledgements(size).await?
                }
                SegmentKind::RedialRequest => {
                    self.peer.redial_requests.deliver_requests(self.input.read_u8().await?);
                }
                // Boxed, because its state would enlarge every reader.
                SegmentKind::Addresses => Box::pin(self.read_address_message(size)).await?,
                SegmentKind::Acknowledgement | SegmentKind::Keepalive => {}
            }
            self.state.counters.received_bytes.add_count(header.len() + size - self.data_bytes);
        }
        Ok(self.data_bytes)
    }

    async fn read_address_message(&mut self, byte_count: usize) -> Result<(), ConnectionError> {
        let exchange = self.exchange.ok_or(ConnectionError::InvalidAddressMessage)?;
        let mut bytes = vec![0; byte_count];
        self.input.read_exact(&mut bytes).await?;
        exchange.receive_message(self.state, self.peer, &bytes).await
    }

    async fn read_acknowledgements(&mut self, byte_count: usize) -> io::Result<()> {
        let mut bytes = vec![0; byte_count];
        self.input.read_exact(&mut bytes).await?;
        self.state.update_egress(|egress, now_ms| {
            for acknowledgement in segment::decode_acknowledgements(&bytes) {
                egress.record_acknowledgement(now_ms, self.peer.node, acknowledgement);
            }
        });
        Ok(())
    }
}
