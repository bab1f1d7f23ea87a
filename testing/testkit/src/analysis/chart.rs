//! Draws the report's charts as inline SVG on one time axis. Colors come from `report.css`.

use crate::{
    records::ChangeTimes,
    svg::{PlotArea, iter_ticks},
    timeline::Timeline,
};

const WIDTH: f64 = 1_000.0;
const LEFT: f64 = 56.0;
const RIGHT: f64 = WIDTH - 16.0;
const TOP: f64 = 10.0;
const PLOT_HEIGHT: f64 = 130.0;
const AXIS_HEIGHT: f64 = 22.0;
const MAX_LANE_HEIGHT: f64 = 14.0;
const MAX_LANES_HEIGHT: f64 = 320.0;

/// A line. Points are the seconds after time 0 and a value. NaN is a gap, and an infinite value is
/// a mark at the top.
pub(super) struct Series {
    pub(super) label: &'static str,
    pub(super) points: Vec<(f64, f64)>,
}

/// A span of one node's lane, in seconds after time 0.
pub(super) struct Bar {
    pub(super) lane: usize,
    pub(super) span_s: (f64, f64),
    /// Its CSS class and its legend entry.
    pub(super) label: &'static str,
}

/// The smallest of 1, 2 and 5 times a power of ten that divides `range` into at most `max_steps`.
fn choose_tick_step(range: f64, max_steps: f64) -> f64 {
    let min_step = (range / max_steps).max(1.0);
    let power = 10f64.powf(min_step.log10().floor());
    let mut steps = [1.0, 2.0, 5.0].into_iter().map(|factor| factor * power);
    steps.find(|&step| step >= min_step).unwrap_or(10.0 * power)
}

/// A rectangle over `span_s` and the range `y_values`.
fn render_span(area: &PlotArea, class: &str, span_s: (f64, f64), y_values: (f64, f64)) -> String {
    let (left, right) = (area.scale_x(span_s.0), area.scale_x(span_s.1));
    let (bottom, top) = (area.scale_y(y_values.0), area.scale_y(y_values.1));
    format!(
        r#"<rect class="{class}" x="{left:.1}" y="{top:.1}" width="{:.1}" height="{:.1}"><title>{class}: {:.1} s to {:.1} s</title></rect>"#,
        (right - left).max(1.0),
        bottom - top,
        span_s.0,
        span_s.1
    )
}

fn render_legend_entry(class: &str, label: &str) -> String {
    format!(r#"<span><i class="{class}"></i>{label}</span>"#)
}

pub(super) struct Charts<'a> {
    timeline: &'a Timeline,
    changes: &'a [ChangeTimes],
    duration_s: f64,
}

impl<'a> Charts<'a> {
    pub(super) fn new(timeline: &'a Timeline, changes: &'a [ChangeTimes]) -> Self {
        Self {
            timeline,
            changes,
            duration_s: timeline.get_elapsed_s(timeline.run_span.end).max(1.0),
        }
    }

    fn create_area(&self, height: f64, max_y: f64) -> PlotArea {
        PlotArea {
            left_right: (LEFT, RIGHT),
            top_bottom: (TOP, TOP + height),
            max_x: self.duration_s,
            max_y,
        }
    }

    /// Puts `content` over the time axis and the shading of faults, outages and handovers.
    fn render_figure(&self, title: &str, legend: &str, area: &PlotArea, content: &str) -> String {
        let faults = self.timeline.windows.iter().map(|item| ("fault", item.start_ms, item.end_ms));
        let outages =
            self.timeline.get_outages().iter().map(|item| ("no_quorum", item.start, item.end));
        let handovers =
            self.changes.iter().map(|item| ("handover", item.handover_ms, item.finality_ms));
        let mut background = String::new();
        for (class, start_ms, end_ms) in faults.chain(outages).chain(handovers) {
            let span_s = [start_ms, end_ms].map(|time_ms| self.timeline.get_elapsed_s(time_ms));
            background += &render_span(area, class, span_s.into(), (0.0, area.max_y));
        }
        for time_s in iter_ticks(choose_tick_step(self.duration_s, 14.0), self.duration_s) {
            background += &area.render_x_label(time_s, &format!("{time_s} s"));
        }
        format!(
            r#"<figure><figcaption><b>{title}</b>{legend}</figcaption><svg role="img" aria-label="{title}" viewBox="0 0 {WIDTH} {}">{background}{content}</svg></figure>"#,
            area.scale_y(0.0) + AXIS_HEIGHT
        )
    }

    pub(super) fn render_lines(&self, title: &str, series: &[Series]) -> String {
        let values = series.iter().flat_map(|line| &line.points).map(|point| point.1);
        let max_value = values.filter(|value| value.is_finite()).fold(1.0, f64::max);
        let step = choose_tick_step(max_value, 5.0);
        let area = self.create_area(PLOT_HEIGHT, (max_value / step).ceil() * step);
        let ticks = iter_ticks(step, area.max_y);
        let mut content: String =
            ticks.map(|value| area.render_grid_line(value, &value.to_string())).collect();
        let mut legend = String::new();
        for (index, line) in series.iter().enumerate() {
            let class = format!("series-{index}");
            legend += &render_legend_entry(&class, line.label);
            content += &area.render_line(&class, &line.points);
            let infinite_points = line.points.iter().filter(|point| point.1.is_infinite());
            content.extend(infinite_points.map(|point| area.render_marker("infinite", *point)));
        }
        if series.iter().flat_map(|line| &line.points).any(|point| point.1.is_infinite()) {
            legend += &render_legend_entry("infinite", "infinite");
        }
        self.render_figure(title, &legend, &area, &content)
    }

    /// One lane for each node. Later bars cover earlier ones.
    pub(super) fn render_lanes(&self, title: &str, bars: &[Bar]) -> String {
        let lane_count = self.timeline.iter_nodes().count();
        let lane_height = MAX_LANE_HEIGHT.min(MAX_LANES_HEIGHT / lane_count as f64);
        let area = self.create_area(lane_count as f64 * lane_height, lane_count as f64);
        let get_center = |lane: usize| area.max_y - lane as f64 - 0.5;
        let labelled_lanes =
            (0..lane_count).step_by((MAX_LANE_HEIGHT / lane_height).ceil() as usize);
        let mut content: String = labelled_lanes
            .map(|lane| area.render_grid_line(get_center(lane), &lane.to_string()))
            .collect();
        for bar in bars {
            let center = get_center(bar.lane);
            content += &render_span(&area, bar.label, bar.span_s, (center - 0.4, center + 0.4));
        }
        let labels: std::collections::BTreeSet<_> = bars.iter().map(|bar| bar.label).collect();
        let legend: String =
            labels.into_iter().map(|label| render_legend_entry(label, label)).collect();
        self.render_figure(title, &legend, &area, &content)
    }
}
