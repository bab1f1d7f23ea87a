//! The Reed-Solomon code of one chunk. Any `source_count` of its shards restore it.

use std::collections::BTreeMap;

use reed_solomon_simd::{
    Error,
    rate::{HighRateDecoder, HighRateEncoder, RateDecoder as _, RateEncoder as _},
};

use super::{datagram::SHARD_OVERHEAD_BYTES, engine::SmallBlockEngine};

/// With its headers, a datagram then fits the smallest MTU of IPv6, 1,280 bytes.
const MAX_SHARD_BYTES: usize = 1_184;
/// The size of the largest chunk.
pub(super) const MAX_CHUNK_BYTES: usize = 128 << 10;
/// The headers of IPv4 and UDP.
pub(super) const PACKET_HEADER_BYTES: usize = 28;

/// The shards of a chunk, which follow from its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockShape {
    /// The shards that hold the chunk's bytes.
    pub source_count: usize,
    /// The shards that may be lost. At 5% of independent loss, under one chunk in 5,000 loses more.
    pub repair_count: usize,
    pub(super) shard_bytes: usize,
    pub(super) chunk_bytes: usize,
}

impl BlockShape {
    /// The shape of a chunk of `chunk_bytes` bytes, at least one.
    pub fn new(chunk_bytes: usize) -> Self {
        let source_count = chunk_bytes.div_ceil(MAX_SHARD_BYTES);
        Self {
            source_count,
            repair_count: 3 + (source_count + 2) / 5,
            shard_bytes: chunk_bytes.div_ceil(source_count).next_multiple_of(2),
            chunk_bytes,
        }
    }

    /// The number of datagrams.
    pub fn count_shards(&self) -> usize {
        self.source_count + self.repair_count
    }

    /// The bytes of all datagrams, with their headers.
    pub fn count_wire_bytes(&self) -> usize {
        self.count_shards() * (self.shard_bytes + SHARD_OVERHEAD_BYTES + PACKET_HEADER_BYTES)
    }

    /// The source shards of `chunk`, then the repair shards. A single source shard is repeated.
    pub(super) fn encode_chunk(&self, chunk: &[u8]) -> Vec<Vec<u8>> {
        let mut shards = Vec::from_iter(chunk.chunks(self.shard_bytes).map(<[u8]>::to_vec));
        shards[self.source_count - 1].resize(self.shard_bytes, 0);
        if self.source_count == 1 {
            return vec![shards.swap_remove(0); self.count_shards()];
        }
        self.append_repairs(&mut shards).expect("the counts and the shard size are supported");
        shards
    }

    fn append_repairs(&self, shards: &mut Vec<Vec<u8>>) -> Result<(), Error> {
        let Self { source_count, repair_count, shard_bytes, .. } = *self;
        let engine = SmallBlockEngine::default();
        let mut encoder =
            HighRateEncoder::new(source_count, repair_count, shard_bytes, engine, None)?;
        shards.iter().try_for_each(|shard| encoder.add_original_shard(shard))?;
        shards.extend(encoder.encode()?.recovery_iter().map(<[u8]>::to_vec));
        Ok(())
    }

    fn replace_repairs(&self, shards: &mut BTreeMap<usize, Vec<u8>>) -> Result<(), Error> {
        let Self { source_count, repair_count, shard_bytes, .. } = *self;
        let engine = SmallBlockEngine::default();
        let mut decoder =
            HighRateDecoder::new(source_count, repair_count, shard_bytes, engine, None)?;
        for (index, shard) in shards.split_off(&source_count) {
            decoder.add_recovery_shard(index - source_count, shard)?;
        }
        shards.iter().try_for_each(|(index, shard)| decoder.add_original_shard(*index, shard))?;
        let result = decoder.decode()?;
        shards
            .extend(result.restored_original_iter().map(|(index, shard)| (index, shard.to_vec())));
        Ok(())
    }

    /// Restores the chunk from `source_count` shards of the right size, by their indexes.
    pub(super) fn decode_chunk(&self, mut shards: BTreeMap<usize, Vec<u8>>) -> Vec<u8> {
        if self.source_count > 1 && shards.range(self.source_count..).next().is_some() {
            self.replace_repairs(&mut shards).expect("the caller passes enough valid shards");
        }
        let mut chunk = Vec::from_iter(shards.into_values()).concat();
        chunk.truncate(self.chunk_bytes);
        chunk
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng as _, SeedableRng as _, seq::IteratorRandom as _};

    use super::*;

    #[test]
    fn any_source_count_of_shards_restore_a_chunk() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let edges = [1, 2, MAX_SHARD_BYTES, MAX_SHARD_BYTES + 1, MAX_CHUNK_BYTES];
        let sizes = Vec::from_iter((0..60).map(|_| random.random_range(1..MAX_CHUNK_BYTES / 4)));
        for chunk_bytes in edges.into_iter().chain(sizes) {
            let chunk = Vec::from_iter((0..chunk_bytes).map(|_| random.random::<u8>()));
            let shape = BlockShape::new(chunk_bytes);
            let shards = shape.encode_chunk(&chunk).into_iter().enumerate();
            let received = shards.choose_multiple(&mut random, shape.source_count);
            assert_eq!(shape.decode_chunk(received.into_iter().collect()), chunk);
        }
    }

    #[test]
    fn every_chunk_size_has_a_shape_that_fits_the_wire_format() {
        for chunk_bytes in 1..=MAX_CHUNK_BYTES {
            let shape = BlockShape::new(chunk_bytes);
            assert_eq!(chunk_bytes.div_ceil(shape.shard_bytes), shape.source_count);
            assert!(shape.shard_bytes + SHARD_OVERHEAD_BYTES + 48 <= 1_280);
            assert!(shape.count_shards() <= 256);
        }
    }

    #[test]
    fn at_5_percent_of_loss_under_one_chunk_in_5_000_is_lost() {
        for chunk_bytes in (1..=MAX_CHUNK_BYTES).step_by(MAX_SHARD_BYTES) {
            let shape = BlockShape::new(chunk_bytes);
            let shard_count = shape.count_shards();
            let (mut term, mut success) = (0.95f64.powi(shard_count as i32), 0.0);
            for loss_count in 0..=shape.repair_count {
                success += term;
                term *= (shard_count - loss_count) as f64 / (loss_count + 1) as f64 * 0.05 / 0.95;
            }
            assert!(1.0 - success < 1.0 / 5_000.0, "{shape:?}: {}", 1.0 - success);
        }
    }
}
