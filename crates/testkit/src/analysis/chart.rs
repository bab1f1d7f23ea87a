//! Draws the report's charts as inline SVG on one time axis. Colors come from `report.css`.

use crate::timeline::Timeline;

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

fn iter_ticks(step: f64, max_value: f64) -> impl Iterator<Item = f64> {
    (0..=(max_value / step) as u32).map(move |index| f64::from(index) * step)
}

fn render_legend_entry(class: &str, label: &str) -> String {
    format!(r#"<span><i class="{class}"></i>{label}</span>"#)
}

pub(super) struct Charts<'a> {
    timeline: &'a Timeline,
    duration_s: f64,
}

impl<'a> Charts<'a> {
    pub(super) fn new(timeline: &'a Timeline) -> Self {
        Self { timeline, duration_s: timeline.get_elapsed_s(timeline.run_span.end).max(1.0) }
    }

    fn scale_time(&self, time_s: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (time_s / self.duration_s).clamp(0.0, 1.0)
    }

    fn render_span(&self, class: &str, span_s: (f64, f64), top: f64, height: f64) -> String {
        let (left, right) = (self.scale_time(span_s.0), self.scale_time(span_s.1));
        format!(
            r#"<rect class="{class}" x="{left:.1}" y="{top:.1}" width="{:.1}" height="{height:.1}"><title>{class}: {:.1} s to {:.1} s</title></rect>"#,
            (right - left).max(1.0),
            span_s.0,
            span_s.1
        )
    }

    /// Puts `content` over the time axis and the shading of faults and of windows without a quorum.
    fn render_figure(&self, title: &str, legend: &str, height: f64, content: &str) -> String {
        let faults = self.timeline.windows.iter().map(|item| ("fault", item.start_ms, item.end_ms));
        let outages =
            self.timeline.get_outages().iter().map(|item| ("no_quorum", item.start, item.end));
        let mut background = String::new();
        for (class, start_ms, end_ms) in faults.chain(outages) {
            let span_s = [start_ms, end_ms].map(|time_ms| self.timeline.get_elapsed_s(time_ms));
            background += &self.render_span(class, span_s.into(), TOP, height);
        }
        for time_s in iter_ticks(choose_tick_step(self.duration_s, 14.0), self.duration_s) {
            let (x, y) = (self.scale_time(time_s), TOP + height + 15.0);
            background +=
                &format!(r#"<text x="{x:.1}" y="{y}" text-anchor="middle">{time_s} s</text>"#);
        }
        format!(
            r#"<figure><figcaption><b>{title}</b>{legend}</figcaption><svg role="img" aria-label="{title}" viewBox="0 0 {WIDTH} {}">{background}{content}</svg></figure>"#,
            TOP + height + AXIS_HEIGHT
        )
    }

    fn render_grid_line(y: f64, label: impl std::fmt::Display) -> String {
        format!(
            r#"<path class="grid" d="M{LEFT} {y:.1}H{RIGHT}"/><text x="{}" y="{:.1}" text-anchor="end">{label}</text>"#,
            LEFT - 6.0,
            y + 3.5
        )
    }

    pub(super) fn render_lines(&self, title: &str, series: &[Series]) -> String {
        let values = series.iter().flat_map(|line| &line.points).map(|point| point.1);
        let max_value = values.filter(|value| value.is_finite()).fold(1.0, f64::max);
        let step = choose_tick_step(max_value, 5.0);
        let top_value = (max_value / step).ceil() * step;
        let scale_value = |value: f64| TOP + PLOT_HEIGHT * (1.0 - value / top_value);
        let ticks = iter_ticks(step, top_value);
        let mut content: String =
            ticks.map(|value| Self::render_grid_line(scale_value(value), value)).collect();
        let mut legend = String::new();
        for (index, line) in series.iter().enumerate() {
            let class = format!("series-{index}");
            legend += &render_legend_entry(&class, line.label);
            let (mut path, mut command) = (String::new(), 'M');
            for &(time_s, value) in &line.points {
                let x = self.scale_time(time_s);
                if value.is_finite() {
                    path += &format!("{command}{x:.1} {:.1}", scale_value(value));
                    command = 'L';
                } else if value.is_nan() {
                    command = 'M';
                } else {
                    content +=
                        &format!(r#"<circle class="infinite" cx="{x:.1}" cy="{TOP}" r="3"/>"#);
                    command = 'M';
                }
            }
            content += &format!(r#"<path class="line {class}" d="{path}"/>"#);
        }
        if series.iter().flat_map(|line| &line.points).any(|point| point.1.is_infinite()) {
            legend += &render_legend_entry("infinite", "infinite");
        }
        self.render_figure(title, &legend, PLOT_HEIGHT, &content)
    }

    /// One lane for each node. Later bars cover earlier ones.
    pub(super) fn render_lanes(&self, title: &str, bars: &[Bar]) -> String {
        let lane_count = self.timeline.iter_nodes().count();
        let lane_height = MAX_LANE_HEIGHT.min(MAX_LANES_HEIGHT / lane_count as f64);
        let get_top = |lane: usize| TOP + lane as f64 * lane_height;
        let labelled_lanes =
            (0..lane_count).step_by((MAX_LANE_HEIGHT / lane_height).ceil() as usize);
        let mut content: String = labelled_lanes
            .map(|lane| Self::render_grid_line(get_top(lane) + lane_height / 2.0, lane))
            .collect();
        for bar in bars {
            let top = get_top(bar.lane) + 0.1 * lane_height;
            content += &self.render_span(bar.label, bar.span_s, top, 0.8 * lane_height);
        }
        let labels: std::collections::BTreeSet<_> = bars.iter().map(|bar| bar.label).collect();
        let legend: String =
            labels.into_iter().map(|label| render_legend_entry(label, label)).collect();
        self.render_figure(title, &legend, lane_count as f64 * lane_height, &content)
    }
}
