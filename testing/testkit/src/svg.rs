//! The SVG elements of a line chart with linear axes from zero. A style sheet colors the classes.

/// The rectangle of a chart, in SVG units, and the values at its far edges.
#[derive(Clone, Copy, Debug)]
pub struct PlotArea {
    /// The positions of the x values 0 and `max_x`.
    pub left_right: (f64, f64),
    /// The positions of the y values `max_y` and 0.
    pub top_bottom: (f64, f64),
    /// The largest x value; larger ones are drawn at the right edge.
    pub max_x: f64,
    /// The largest y value.
    pub max_y: f64,
}

/// The multiples of `step` from 0 to `max_value`.
pub fn iter_ticks(step: f64, max_value: f64) -> impl Iterator<Item = f64> {
    (0..=(max_value / step) as u32).map(move |index| f64::from(index) * step)
}

/// `text`, centered vertically on `y`. `anchor` is `start`, `middle` or `end`.
pub fn render_text(x: f64, y: f64, anchor: &str, text: &str) -> String {
    let text = html_escape::encode_text(text);
    format!(r#"<text x="{x:.1}" y="{y:.1}" dy="0.32em" text-anchor="{anchor}">{text}</text>"#)
}

impl PlotArea {
    /// The position of an x value.
    pub fn scale_x(&self, value: f64) -> f64 {
        let (left, right) = self.left_right;
        left + (right - left) * (value / self.max_x).clamp(0.0, 1.0)
    }

    /// The position of a y value.
    pub fn scale_y(&self, value: f64) -> f64 {
        let (top, bottom) = self.top_bottom;
        bottom - (bottom - top) * (value / self.max_y).clamp(0.0, 1.0)
    }

    /// `label` below the x value.
    pub fn render_x_label(&self, value: f64, label: &str) -> String {
        render_text(self.scale_x(value), self.scale_y(0.0) + 12.0, "middle", label)
    }

    /// A line of class `grid` at the y value, with `label` on its left.
    pub fn render_grid_line(&self, value: f64, label: &str) -> String {
        let ((left, right), y) = (self.left_right, self.scale_y(value));
        let label = render_text(left - 6.0, y, "end", label);
        format!(r#"<path class="grid" d="M{left} {y:.1}H{right}"/>{label}"#)
    }

    /// A circle of `class` at `point`.
    pub fn render_marker(&self, class: &str, point: (f64, f64)) -> String {
        let (x, y) = (self.scale_x(point.0), self.scale_y(point.1));
        format!(r#"<circle class="{class}" cx="{x:.1}" cy="{y:.1}" r="3"/>"#)
    }

    /// A path of the classes `line` and `class` through `points`. A non-finite y value is a gap.
    pub fn render_line(&self, class: &str, points: &[(f64, f64)]) -> String {
        let mut path = String::new();
        for segment in points.split(|(_, y)| !y.is_finite()) {
            for (index, &(x, y)) in segment.iter().enumerate() {
                let command = if index == 0 { 'M' } else { 'L' };
                path += &format!("{command}{:.1} {:.1}", self.scale_x(x), self.scale_y(y));
            }
        }
        format!(r#"<path class="line {class}" d="{path}"/>"#)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_scaled_and_has_gaps_at_non_finite_values() {
        let area =
            PlotArea { left_right: (10.0, 50.0), top_bottom: (0.0, 20.0), max_x: 4.0, max_y: 2.0 };
        let line = area.render_line("a", &[(0.0, 0.0), (1.0, 2.0), (2.0, f64::NAN), (4.0, 1.0)]);
        assert_eq!(line, r#"<path class="line a" d="M10.0 20.0L20.0 0.0M50.0 10.0"/>"#);
    }
}
