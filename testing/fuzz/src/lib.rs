//! The mutators of the seeded fuzz tests. This crate is only a development dependency.

use rand::Rng;

/// Syntax of JSON, TOML and CSV, and values at the bounds of their types.
const TEXT_TOKENS: &str = "\"|'|,|:|=|[|]|{|}|#|\\|\n|\r| |-|.|0|1|9|0x|null|\u{feff}|é|1e999|\
                           4294967296|18446744073709551615|18446744073709551616";

/// `original`, which must not be empty, with `edit_count` random bytes overwritten.
pub fn overwrite_bytes(random: &mut impl Rng, original: &[u8], edit_count: usize) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..edit_count {
        bytes[random.random_range(0..original.len())] = random.random();
    }
    bytes
}

/// `original` after one to three edits. Each replaces up to two bytes with a syntax token, a
/// random byte or nothing, so the result need not be UTF-8.
pub fn mutate_text(random: &mut impl Rng, original: &str) -> Vec<u8> {
    let tokens: Vec<_> = TEXT_TOKENS.split('|').collect();
    let mut bytes = original.as_bytes().to_vec();
    for _ in 0..random.random_range(1..=3) {
        let start = random.random_range(0..=bytes.len());
        let end = bytes.len().min(start + random.random_range(0..=2));
        let replacement = match random.random_range(0..4) {
            0 => Vec::new(),
            1 => vec![random.random()],
            _ => tokens[random.random_range(0..tokens.len())].into(),
        };
        bytes.splice(start..end, replacement);
    }
    bytes
}

/// Passes `case_count` mutations of `original` to `parse_text`, which checks its own result and
/// returns whether it accepted the text. Panics unless some are accepted and some refused.
pub fn fuzz_text_parser(
    random: &mut impl Rng,
    original: &str,
    case_count: usize,
    mut parse_text: impl FnMut(&[u8]) -> bool,
) {
    let accepted_count =
        (0..case_count).filter(|_| parse_text(&mutate_text(random, original))).count();
    assert!(
        (1..case_count).contains(&accepted_count),
        "the parser accepted {accepted_count} of {case_count} mutations"
    );
}
