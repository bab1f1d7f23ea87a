//! Draws the time to a certificate against the validator count, as SVG with linear axes.

use slotfin_types::SLOT_MS;

use crate::certificate_time::{Measurement, NODE_COUNT};

const LEFT: f64 = 56.0;
const RIGHT: f64 = 690.0;
const TOP: f64 = 50.0;
const BOTTOM: f64 = 370.0;

struct Series {
    label: &'static str,
    color: &'static str,
    is_measured: bool,
    get_time_ms: fn(&Measurement) -> u64,
}

const SERIES: [Series; 3] = [
    Series {
        label: "One flat job over a quorum",
        color: "#d55e00",
        is_measured: true,
        get_time_ms: |row| row.flat.median_ms,
    },
    Series {
        label: "Proof tree",
        color: "#0072b2",
        is_measured: true,
        get_time_ms: |row| row.tree.median_ms,
    },
    Series {
        label: "Proof tree, predicted by slotfin plan",
        color: "#333333",
        is_measured: false,
        get_time_ms: |row| row.predicted_ms,
    },
];

struct Axes {
    max_validator_count: usize,
    max_time_ms: u64,
}

impl Axes {
    fn scale_count(&self, validator_count: usize) -> f64 {
        LEFT + (RIGHT - LEFT) * validator_count as f64 / self.max_validator_count as f64
    }

    fn scale_time(&self, time_ms: u64) -> f64 {
        BOTTOM - (BOTTOM - TOP) * time_ms as f64 / self.max_time_ms as f64
    }
}

pub fn render_plot(rows: &[Measurement]) -> String {
    let times_ms = SERIES.iter().flat_map(|series| rows.iter().map(series.get_time_ms));
    let axes = Axes {
        max_validator_count: rows.iter().map(|row| row.validator_count).fold(1, usize::max),
        max_time_ms: times_ms.fold(SLOT_MS, u64::max).next_multiple_of(1_000),
    };
    let title = format!("Time from signed votes to a certificate, on {NODE_COUNT} nodes");
    let mut elements = vec![
        r#"<svg xmlns="http://www.w3.org/2000/svg" width="720" height="424" viewBox="0 0 720 424" font-family="sans-serif" font-size="13">"#.to_owned(),
        format!(r#"<title>{title}</title><rect width="720" height="424" fill="white"/>"#),
        format!(r#"<text x="{LEFT}" y="28" font-size="16" font-weight="bold">{title}</text>"#),
    ];
    elements.extend(render_axes(&axes, rows));
    for (index, series) in SERIES.iter().enumerate() {
        elements.extend(render_series(&axes, rows, series, TOP + 18.0 + 20.0 * index as f64));
    }
    elements.join("\n") + "\n</svg>\n"
}

fn render_text(x: f64, y: f64, anchor: &str, text: &str) -> String {
    format!(r#"<text x="{x:.1}" y="{y:.1}" dy="4" text-anchor="{anchor}">{text}</text>"#)
}

fn render_axes(axes: &Axes, rows: &[Measurement]) -> Vec<String> {
    let mut elements = vec![
        render_text(LEFT.midpoint(RIGHT), BOTTOM + 38.0, "middle", "Validators"),
        render_text(RIGHT, axes.scale_time(SLOT_MS) - 10.0, "end", "one slot"),
    ];
    for time_ms in (0..=axes.max_time_ms).step_by(1_000) {
        let y = axes.scale_time(time_ms);
        let color = if [0, SLOT_MS].contains(&time_ms) { "#777777" } else { "#e6e6e6" };
        elements.push(format!(r#"<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="{color}"/>"#));
        elements.push(render_text(LEFT - 8.0, y, "end", &format!("{} s", time_ms / 1_000)));
    }
    for row in rows {
        let x = axes.scale_count(row.validator_count);
        elements.push(render_text(x, BOTTOM + 14.0, "middle", &row.validator_count.to_string()));
    }
    // The legend's background.
    elements.push(format!(r#"<path d="M{LEFT} {TOP}m6 4h300v68h-300z" fill="white"/>"#));
    elements
}

fn render_series(axes: &Axes, rows: &[Measurement], series: &Series, legend_y: f64) -> Vec<String> {
    let Series { label, color, is_measured, get_time_ms } = series;
    let mut elements = vec![render_text(LEFT + 52.0, legend_y, "start", label)];
    let mut path = format!("M{} {legend_y}h30M", LEFT + 14.0);
    for row in rows {
        let (x, y) = (axes.scale_count(row.validator_count), axes.scale_time(get_time_ms(row)));
        path += &format!(" {x:.1},{y:.1}");
        if *is_measured {
            elements.push(format!(r#"<circle cx="{x:.1}" cy="{y:.1}" r="4" fill="{color}"/>"#));
        }
    }
    let dashes = if *is_measured { "none" } else { "4 5" };
    elements.push(format!(
        r#"<path d="{path}" fill="none" stroke="{color}" stroke-width="2" stroke-dasharray="{dashes}"/>"#
    ));
    elements
}
