//! The server's own counters, and the Prometheus encoding of all metrics. Other components keep
//! plain statistics, which become [`Sample`]s at each scrape.

use std::collections::BTreeMap;

use prometheus::{
    Histogram, HistogramOpts, IntCounter, IntCounterVec, Opts, TextEncoder,
    core::Collector as _,
    proto::{Counter, Gauge, LabelPair, Metric, MetricFamily, MetricType},
};
use slotfin_types::{UnixMs, api::ErrorCode};

const LATENCY_BUCKETS_SECONDS: [f64; 22] = [
    0.5, 1.0, 1.5, 2.0, 2.5, 3.0, 3.5, 4.0, 4.5, 5.0, 5.5, 5.75, 6.0, 6.25, 6.5, 7.0, 8.0, 10.0,
    12.0, 16.0, 32.0, 64.0,
];

/// The value of one time series at a scrape. It is a counter if its name ends in `_total`, and
/// otherwise a gauge.
#[derive(Clone, Debug)]
pub struct Sample {
    name: String,
    help: String,
    labels: Vec<LabelPair>,
    value: f64,
}

impl Sample {
    /// A count.
    pub fn new(name: &str, help: &str, value: u64) -> Self {
        Self::from_float(name, help, value as f64)
    }

    /// A ratio or a time.
    pub fn from_float(name: &str, help: &str, value: f64) -> Self {
        Self { name: name.into(), help: help.into(), labels: Vec::new(), value }
    }

    /// Adds a label.
    pub fn with_label(mut self, name: &str, value: &str) -> Self {
        let mut label = LabelPair::default();
        label.set_name(name.into());
        label.set_value(value.into());
        self.labels.push(label);
        self
    }

    /// Builds no collector, which would validate and hash the description of each peer's series.
    fn add_to_families(mut self, families: &mut BTreeMap<String, MetricFamily>) {
        self.labels.sort();
        let mut series = Metric::from_label(self.labels);
        let metric_type = if self.name.ends_with("_total") {
            let mut counter = Counter::default();
            counter.set_value(self.value);
            series.set_counter(counter);
            MetricType::COUNTER
        } else {
            let mut gauge = Gauge::default();
            gauge.set_value(self.value);
            series.set_gauge(gauge);
            MetricType::GAUGE
        };
        let family = families.entry(self.name).or_insert_with_key(|name| {
            let mut family = MetricFamily::default();
            family.set_name(name.clone());
            family.set_help(self.help);
            family.set_field_type(metric_type);
            family
        });
        family.mut_metric().push(series);
    }
}

pub(crate) struct Metrics {
    pub(crate) start_time_ms: UnixMs,
    pub(crate) finality_latency: Histogram,
    pub(crate) accepted_payments: IntCounter,
    refused_payments: IntCounterVec,
    requests: IntCounter,
    errors: IntCounterVec,
}

impl Metrics {
    pub(crate) fn new(start_time_ms: UnixMs) -> prometheus::Result<Self> {
        let create_by_code = |name, help| IntCounterVec::new(Opts::new(name, help), &["code"]);
        let latency_options = HistogramOpts::new(
            "slotfin_finality_latency_seconds",
            "Time from a sampled payment's arrival at this node to its finality at this node",
        );
        let metrics = Self {
            start_time_ms,
            finality_latency: Histogram::with_opts(
                latency_options.buckets(LATENCY_BUCKETS_SECONDS.into()),
            )?,
            accepted_payments: IntCounter::new(
                "slotfin_payments_accepted_total",
                "Submitted payments that were answered with a status",
            )?,
            refused_payments: create_by_code(
                "slotfin_payments_refused_total",
                "Submitted payments that were refused",
            )?,
            requests: IntCounter::new("slotfin_http_requests_total", "Answered HTTP requests")?,
            errors: create_by_code("slotfin_http_errors_total", "HTTP responses with an error")?,
        };
        // Alerts take the rate of these series, which misses the first increment of an absent one.
        for code in [ErrorCode::Overloaded, ErrorCode::NoFinality, ErrorCode::Syncing] {
            metrics.count_refused_payments(code, 0);
        }
        Ok(metrics)
    }

    pub(crate) fn count_response(&self, error_code: Option<ErrorCode>) {
        self.requests.inc();
        if let Some(code) = error_code {
            self.errors.with_label_values(&[code.to_string()]).inc();
        }
    }

    pub(crate) fn count_refused_payments(&self, code: ErrorCode, payment_count: usize) {
        self.refused_payments.with_label_values(&[code.to_string()]).inc_by(payment_count as u64);
    }

    /// The Prometheus text of these metrics, of the process and of `samples`. It reads `/proc`.
    ///
    /// It uses no `Registry`, which identifies a series by a weak hash of its labels. Peers choose
    /// some labels, and could make two series collide.
    pub(crate) fn encode_text(&self, samples: Vec<Sample>) -> prometheus::Result<String> {
        let collected = [
            self.finality_latency.collect(),
            self.accepted_payments.collect(),
            self.refused_payments.collect(),
            self.requests.collect(),
            self.errors.collect(),
            #[cfg(target_os = "linux")]
            prometheus::process_collector::ProcessCollector::for_self().collect(),
        ];
        let mut families: BTreeMap<_, _> = (collected.into_iter().flatten())
            .filter(|family| !family.get_metric().is_empty())
            .map(|family| (family.name().to_owned(), family))
            .collect();
        for sample in samples {
            sample.add_to_families(&mut families);
        }
        TextEncoder::new().encode_to_string(&Vec::from_iter(families.into_values()))
    }
}
