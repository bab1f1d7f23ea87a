//! Locates the invalid signatures of a batch.
//!
//! From 32 signatures on, the time of a check is nearly proportional to their number. A bisection would
//! therefore repeat the whole work at each level that has an invalid signature in most of its ranges.

use std::ops::Range;

/// Larger batches are no faster, because they exceed the CPU's cache.
pub(super) const MAX_BATCH_SIZE: usize = 4_096;
/// The sizes into which a range that fails is divided.
const GROUP_SIZES: [usize; 3] = [32, 8, 1];

/// One flag for each of `item_count` items: whether it is in a range that passed `check_range`. No item
/// is in more than four checks.
pub(super) fn find_valid_signatures(
    item_count: usize,
    mut check_range: impl FnMut(Range<usize>) -> bool,
) -> Vec<bool> {
    let mut validity = vec![true; item_count];
    if item_count > 0 && !check_range(0..item_count) {
        mark_invalid_items(0..item_count, &mut check_range, &mut validity);
    }
    validity
}

/// `range` must have an invalid item.
fn mark_invalid_items(
    range: Range<usize>,
    check_range: &mut impl FnMut(Range<usize>) -> bool,
    validity: &mut [bool],
) {
    let Some(size) = GROUP_SIZES.into_iter().find(|size| *size < range.len()) else {
        return validity[range].fill(false);
    };
    let mut has_failed = false;
    for start in range.clone().step_by(size) {
        let group = start..range.end.min(start + size);
        // If all other groups have passed, the last one has the invalid item.
        if (group.end == range.end && !has_failed) || !check_range(group.clone()) {
            has_failed = true;
            mark_invalid_items(group, check_range, validity);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asserts the result, and returns the total length of the checked ranges.
    fn count_checked_items(item_count: usize, is_invalid: impl Fn(usize) -> bool) -> usize {
        let mut checked_count = 0;
        let validity = find_valid_signatures(item_count, |mut range| {
            checked_count += range.len();
            !range.any(&is_invalid)
        });
        assert_eq!(validity, Vec::from_iter((0..item_count).map(|index| !is_invalid(index))));
        checked_count
    }

    #[test]
    fn every_pair_of_invalid_items_is_found() {
        for item_count in 0..=75 {
            for first in 0..=item_count {
                for second in first..=item_count {
                    count_checked_items(item_count, |index| index == first || index == second);
                }
            }
        }
    }

    #[test]
    fn invalid_items_cause_at_most_three_more_checks_of_each_item() {
        assert_eq!(count_checked_items(1_024, |_| false), 1_024);
        assert!(count_checked_items(1_024, |index| index % 256 == 7) <= 2 * 1_024 + 4 * 40);
        assert_eq!(count_checked_items(1_024, |_| true), 4 * 1_024);
    }
}
