//! Locates the invalid signatures of a batch with few batch checks.

use std::ops::Range;

/// One flag for each of `item_count` items: whether it is in a range that passed `check_range`.
///
/// One invalid item costs at most `2 * log2(item_count) + 1` checks. Items that are still undecided
/// after `max_checks` are reported as invalid.
pub(crate) fn find_valid_items(
    item_count: usize,
    max_checks: usize,
    mut check_range: impl FnMut(Range<usize>) -> bool,
) -> Vec<bool> {
    let mut validity = vec![false; item_count];
    let mut pending: Vec<_> = (item_count > 0).then_some(0..item_count).into_iter().collect();
    for _ in 0..max_checks {
        let Some(range) = pending.pop() else { break };
        if check_range(range.clone()) {
            validity[range].fill(true);
        } else if range.len() > 1 {
            let middle = range.start + range.len() / 2;
            pending.extend([middle..range.end, range.start..middle]);
        }
    }
    validity
}

#[cfg(test)]
mod tests {
    use super::find_valid_items;

    #[test]
    fn one_invalid_item_costs_logarithmically_many_checks() {
        for invalid_index in [0, 517, 1023] {
            let validity = find_valid_items(1024, 21, |range| !range.contains(&invalid_index));
            assert!((0..1024).all(|index| validity[index] == (index != invalid_index)));
        }
    }

    #[test]
    fn undecided_items_are_invalid() {
        assert_eq!(find_valid_items(4, 2, |range| range.end <= 3), [true, true, false, false]);
    }
}
