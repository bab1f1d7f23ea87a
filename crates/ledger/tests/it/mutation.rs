use rand::Rng as _;
use rand_chacha::ChaCha8Rng;

/// Truncates, extends, overwrites or replaces `original`.
pub fn mutate_bytes(rng: &mut ChaCha8Rng, original: &[u8]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    let (offset, length) = (rng.random_range(0..bytes.len()), rng.random_range(1..60));
    match rng.random_range(0..5) {
        0 => bytes.truncate(offset),
        1 => bytes.extend(rng.random_iter::<u8>().take(length)),
        2 => bytes[offset] ^= 1 << rng.random_range(0..8),
        3 => bytes.iter_mut().skip(offset).take(length % 9).for_each(|byte| *byte = 0xff),
        _ => bytes = rng.random_iter().take(length).collect(),
    }
    bytes
}
