//! Reads a connection's bytes in order, each from the TCP stream or from a complete block of shards,
//! whichever has it first.

use std::{
    io,
    mem::MaybeUninit,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf as _, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt as _, ReadBuf};

use super::{
    channel::Channel,
    stream_writer::{CHUNK_HEADER_BYTES, ChunkHeader},
};

/// The plaintext size of a TLS record.
const DISCARD_BUFFER_BYTES: usize = 16 << 10;

pub(crate) struct ChunkReader<'a, R> {
    input: R,
    channel: &'a Channel,
    /// The unread bytes of the last block.
    decoded: Bytes,
    /// The offset that follows `decoded`.
    next_offset: u64,
    /// The offset of the next byte of `input`, and the end of its chunk.
    stream_offset: u64,
    stream_end_offset: u64,
    header: [u8; CHUNK_HEADER_BYTES],
    header_bytes: usize,
}

impl<'a, R: AsyncRead + Unpin> ChunkReader<'a, R> {
    pub fn new(input: R, channel: &'a Channel) -> Self {
        Self {
            input,
            channel,
            decoded: Bytes::new(),
            next_offset: 0,
            stream_offset: 0,
            stream_end_offset: 0,
            header: [0; CHUNK_HEADER_BYTES],
            header_bytes: 0,
        }
    }

    /// Reads part of a header.
    fn poll_header(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let mut buffer = ReadBuf::new(&mut self.header[self.header_bytes..]);
        self.header_bytes += ready!(poll_bytes(&mut self.input, context, &mut buffer, u64::MAX))?;
        if self.header_bytes == CHUNK_HEADER_BYTES {
            let header = ChunkHeader::decode(&self.header);
            if header.offset < self.stream_end_offset || header.byte_count == 0 {
                let message = format!("{header:?} is empty or precedes {}", self.stream_end_offset);
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::InvalidData, message)));
            }
            (self.header_bytes, self.stream_offset) = (0, header.offset);
            self.stream_end_offset = header.offset.saturating_add(header.byte_count as u64);
            self.channel.record_stream_chunk(header.port, header.is_coded);
        }
        Poll::Ready(Ok(()))
    }

    /// Discards bytes of the stream that a block has delivered.
    #[inline(never)]
    fn poll_duplicate(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let mut storage = [MaybeUninit::uninit(); DISCARD_BUFFER_BYTES];
        let max_count = self.next_offset.min(self.stream_end_offset) - self.stream_offset;
        let mut buffer = ReadBuf::uninit(&mut storage);
        let poll = poll_bytes(&mut self.input, context, &mut buffer, max_count);
        poll.map_ok(|byte_count| self.stream_offset += byte_count as u64)
    }
}

/// Reads between 1 and `max_count` bytes, and returns their number.
fn poll_bytes(
    input: &mut (impl AsyncRead + Unpin),
    context: &mut Context,
    buffer: &mut ReadBuf,
    max_count: u64,
) -> Poll<io::Result<usize>> {
    let start = buffer.filled().len();
    ready!(Pin::new(&mut input.take(max_count)).poll_read(context, buffer))?;
    Poll::Ready(match buffer.filled().len() - start {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        byte_count => Ok(byte_count),
    })
}

impl<R: AsyncRead + Unpin> AsyncRead for ChunkReader<'_, R> {
    /// `buffer` must have space. The end of the TCP stream is an error.
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while this.decoded.is_empty() {
            let budget = ready!(tokio::task::coop::poll_proceed(context));
            if let Some((offset, block)) =
                this.channel.take_block(this.next_offset, context.waker())
            {
                budget.made_progress();
                let chunk = Bytes::from(block.shape.decode_chunk(block.shards));
                this.decoded = chunk.slice((this.next_offset - offset) as usize..);
                this.next_offset = offset + chunk.len() as u64;
                break;
            }
            drop(budget);
            if this.stream_offset > this.next_offset {
                let (start, end) = (this.next_offset, this.stream_offset);
                let message = format!("the stream omits the unacknowledged offsets {start}..{end}");
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::InvalidData, message)));
            } else if this.stream_offset == this.stream_end_offset {
                ready!(this.poll_header(context))?;
            } else if this.stream_offset < this.next_offset {
                ready!(this.poll_duplicate(context))?;
            } else {
                let max_count = this.stream_end_offset - this.stream_offset;
                this.stream_offset +=
                    ready!(poll_bytes(&mut this.input, context, buffer, max_count))? as u64;
                this.next_offset = this.stream_offset;
                return Poll::Ready(Ok(()));
            }
        }
        let byte_count = this.decoded.len().min(buffer.remaining());
        buffer.put_slice(&this.decoded[..byte_count]);
        this.decoded.advance(byte_count);
        if this.decoded.is_empty() {
            this.decoded = Bytes::new();
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng as _, SeedableRng as _};
    use tokio::io::AsyncWriteExt as _;

    use super::*;
    use crate::coding::{
        BlockShape,
        datagram::{Message, SECRET_BYTES, Shard},
    };

    const ADDRESS: std::net::SocketAddr =
        std::net::SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

    fn create_channel() -> Channel {
        Channel::new(&[[1; SECRET_BYTES]; 2], [ADDRESS; 2], true, Default::default())
    }

    fn encode_chunk(offset: usize, chunk: &[u8]) -> Vec<u8> {
        let mut bytes = [&[0; CHUNK_HEADER_BYTES], chunk].concat();
        ChunkHeader { offset: offset as u64, byte_count: chunk.len(), is_coded: false, port: 0 }
            .encode(&mut bytes);
        bytes
    }

    fn deliver_shards(channel: &Channel, offset: usize, chunk: &[u8]) {
        let (offset, shape) = (offset as u64, BlockShape::new(chunk.len()));
        for (index, bytes) in shape.encode_chunk(chunk).iter().enumerate() {
            let (shard, mut datagram) = (Shard { offset, shape, index, bytes }, Vec::new());
            channel.send_key.seal_message(1, &Message::Shard(shard), &mut datagram);
            assert!(channel.receive_datagram(ADDRESS, &mut datagram));
        }
    }

    /// Blocks arrive at random points of the stream, also within their own copy.
    #[tokio::test]
    async fn any_mix_of_streamed_and_coded_chunks_is_read_once_and_in_order() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let expected = Vec::from_iter((0..600_000).map(|_| random.random::<u8>()));
        let (channel, (mut output, input)) = (create_channel(), tokio::io::duplex(700));
        let send_chunks = async {
            let mut offset = 0;
            while offset < expected.len() {
                let end_offset = expected.len().min(offset + random.random_range(1..3_000));
                let chunk = &expected[offset..end_offset];
                let (bytes, route) = (encode_chunk(offset, chunk), random.random_range(0..3));
                let streamed = if route == 0 { &[] } else { bytes.as_slice() };
                let (head, tail) = streamed.split_at(random.random_range(0..=streamed.len()));
                output.write_all(head).await.unwrap();
                tokio::task::yield_now().await;
                if route < 2 {
                    deliver_shards(&channel, offset, chunk);
                }
                output.write_all(tail).await.unwrap();
                offset = end_offset;
            }
            drop(output);
        };
        let (mut reader, mut received) = (ChunkReader::new(input, &channel), Vec::new());
        let ((), result) = tokio::join!(send_chunks, reader.read_to_end(&mut received));
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        assert!(received == expected, "read {} bytes, or wrong ones", received.len());
    }

    #[tokio::test]
    async fn a_stream_with_a_gap_a_repeat_or_an_empty_chunk_is_refused() {
        for (offset, chunk) in [(3, &[1][..]), (1, &[1]), (2, &[]), (usize::MAX, &[1])] {
            let bytes = [encode_chunk(0, &[7, 7]), encode_chunk(offset, chunk)].concat();
            let (channel, mut received) = (create_channel(), Vec::new());
            let result = ChunkReader::new(&bytes[..], &channel).read_to_end(&mut received).await;
            assert_eq!(
                (result.unwrap_err().kind(), received),
                (io::ErrorKind::InvalidData, vec![7, 7])
            );
        }
    }
}
