//! The library's SIMD engine, with a cheaper start of the decoder for small blocks.

use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables,
};

/// For `HighRateDecoder` only, which needs the error locator below `truncated_size` alone.
#[derive(Default)]
pub(super) struct SmallBlockEngine(DefaultEngine);

impl Engine for SmallBlockEngine {
    fn fft(&self, data: &mut ShardsRefMut, start: usize, size: usize, end: usize, skew: usize) {
        self.0.fft(data, start, size, end, skew);
    }

    fn ifft(&self, data: &mut ShardsRefMut, start: usize, size: usize, end: usize, skew: usize) {
        self.0.ifft(data, start, size, end, skew);
    }

    fn mul(&self, elements: &mut [[u8; 64]], logarithm: GfElement) {
        self.0.mul(elements, logarithm);
    }

    /// Replaces each erasure flag with the logarithm of the product of its distances to the other erased
    /// indexes. The default does this for all 65,536 indexes, which takes 0.3 ms for any block.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], truncated_size: usize) {
        let logarithms = &tables::get_exp_log().log;
        let erased = Vec::from_iter((0..truncated_size).filter(|index| erasures[*index] != 0));
        for (index, result) in erasures[..truncated_size].iter_mut().enumerate() {
            let others = erased.iter().filter(|other| **other != index);
            let sum: u32 = others.map(|other| u32::from(logarithms[index ^ other])).sum();
            *result = (sum % u32::from(GF_MODULUS)) as GfElement;
        }
    }
}
