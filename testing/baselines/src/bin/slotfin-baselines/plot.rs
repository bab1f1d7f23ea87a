//! Draws the time to a certificate against the validator count, as SVG with linear axes.

use slotfin_testkit::svg::{PlotArea, iter_ticks, render_text};
use slotfin_types::Timing;

use crate::certificate_time::{Measurement, NODE_COUNT};

const LEFT: f64 = 56.0;
const RIGHT: f64 = 690.0;
const TOP: f64 = 50.0;
const BOTTOM: f64 = 370.0;
const STYLE: &str = ".grid { stroke: #e6e6e6 } circle { fill: currentColor } \
    .line { fill: none; stroke: currentColor; stroke-width: 2 } \
    .slot { color: #777; stroke-width: 1 } .flat { color: #d55e00 } .tree { color: #0072b2 } \
    .predicted { color: #333; stroke-dasharray: 4 5 }";

struct Series {
    label: &'static str,
    class: &'static str,
    is_measured: bool,
    get_time_ms: fn(&Measurement) -> u64,
}

const SERIES: [Series; 3] = [
    Series {
        label: "One flat job over a quorum",
        class: "flat",
        is_measured: true,
        get_time_ms: |row| row.flat.median_ms,
    },
    Series {
        label: "Proof tree",
        class: "tree",
        is_measured: true,
        get_time_ms: |row| row.tree.median_ms,
    },
    Series {
        label: "Proof tree, predicted by slotfin plan",
        class: "predicted",
        is_measured: false,
        get_time_ms: |row| row.predicted_ms,
    },
];

pub fn render_plot(rows: &[Measurement]) -> String {
    let times_ms = SERIES.iter().flat_map(|series| rows.iter().map(series.get_time_ms));
    let area = PlotArea {
        left_right: (LEFT, RIGHT),
        top_bottom: (TOP, BOTTOM),
        max_x: rows.iter().map(|row| row.validator_count).fold(1, usize::max) as f64,
        max_y: times_ms.fold(Timing::DEFAULT.slot_ms(), u64::max).next_multiple_of(1_000) as f64,
    };
    let title = format!("Time from signed votes to a certificate, on {NODE_COUNT} nodes");
    let mut elements = vec![
        r#"<svg xmlns="http://www.w3.org/2000/svg" width="720" height="424" viewBox="0 0 720 424" font-family="sans-serif" font-size="13">"#.to_owned(),
        format!(r#"<title>{title}</title><style>{STYLE}</style>"#),
        r#"<rect width="720" height="424" fill="white"/>"#.to_owned(),
        format!(r#"<text x="{LEFT}" y="28" font-size="16" font-weight="bold">{title}</text>"#),
    ];
    elements.extend(render_axes(&area, rows));
    for (index, series) in SERIES.iter().enumerate() {
        elements.extend(render_series(&area, rows, series, TOP + 18.0 + 20.0 * index as f64));
    }
    elements.join("\n") + "\n</svg>\n"
}

fn render_axes(area: &PlotArea, rows: &[Measurement]) -> Vec<String> {
    let render_time = |time_ms| area.render_grid_line(time_ms, &format!("{} s", time_ms / 1e3));
    let mut elements: Vec<_> = iter_ticks(1e3, area.max_y).map(render_time).collect();
    for Measurement { validator_count, .. } in rows {
        elements.push(area.render_x_label(*validator_count as f64, &validator_count.to_string()));
    }
    let slot_ms = Timing::DEFAULT.slot_ms() as f64;
    elements.extend([
        render_text(LEFT.midpoint(RIGHT), BOTTOM + 38.0, "middle", "Validators"),
        area.render_line("slot", &[(0.0, slot_ms), (area.max_x, slot_ms)]),
        render_text(RIGHT, area.scale_y(slot_ms) - 10.0, "end", "one slot"),
        // The legend's background.
        format!(r#"<path d="M{LEFT} {TOP}m6 4h300v68h-300z" fill="white"/>"#),
    ]);
    elements
}

fn render_series(
    area: &PlotArea,
    rows: &[Measurement],
    series: &Series,
    legend_y: f64,
) -> Vec<String> {
    let Series { label, class, is_measured, get_time_ms } = series;
    let points: Vec<_> =
        rows.iter().map(|row| (row.validator_count as f64, get_time_ms(row) as f64)).collect();
    let mut elements = vec![
        format!(r#"<path class="line {class}" d="M{} {legend_y}h30"/>"#, LEFT + 14.0),
        render_text(LEFT + 52.0, legend_y, "start", label),
        area.render_line(class, &points),
    ];
    if *is_measured {
        elements.extend(points.iter().map(|point| area.render_marker(class, *point)));
    }
    elements
}
