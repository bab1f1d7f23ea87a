//! Exact percentiles of millisecond values, some of which are infinite.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

/// Nearest-rank percentiles. `None` is infinite, or means that there were no values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Percentiles {
    /// The median.
    pub p50: Option<u64>,
    /// The 99th percentile.
    pub p99: Option<u64>,
    /// The 99.9th percentile.
    pub p999: Option<u64>,
    /// The largest value.
    pub max: Option<u64>,
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, max] = [self.p50, self.p99, self.p999, self.max]
            .map(|value| value.map_or("null".to_owned(), |value_ms| format!("{value_ms} ms")));
        write!(formatter, "p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}")
    }
}

/// The number of occurrences of each value.
#[derive(Clone, Debug, Default)]
pub struct Histogram {
    finite_counts: BTreeMap<u64, u64>,
    total_count: u64,
}

impl Histogram {
    /// Adds `count` occurrences of `value_ms`. `None` is infinite.
    pub fn add_values(&mut self, value_ms: Option<u64>, count: u64) {
        self.total_count += count;
        if let Some(value_ms) = value_ms {
            *self.finite_counts.entry(value_ms).or_default() += count;
        }
    }

    /// The number of values.
    pub fn get_count(&self) -> u64 {
        self.total_count
    }

    /// The percentiles of all values.
    pub fn compute_percentiles(&self) -> Percentiles {
        let [p50, p99, p999, max] = [500, 990, 999, 1_000].map(|per_mille| {
            let rank = (self.total_count * per_mille).div_ceil(1_000);
            let mut cumulative_count = 0;
            self.finite_counts.iter().find_map(|(&value_ms, count)| {
                cumulative_count += count;
                (cumulative_count >= rank).then_some(value_ms)
            })
        });
        Percentiles { p50, p99, p999, max }
    }
}

impl FromIterator<Option<u64>> for Histogram {
    fn from_iter<I: IntoIterator<Item = Option<u64>>>(values: I) -> Self {
        let mut histogram = Self::default();
        values.into_iter().for_each(|value_ms| histogram.add_values(value_ms, 1));
        histogram
    }
}
