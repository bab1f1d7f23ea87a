//! The reports of one process, each with the first nonce for which it counts (L3).

use super::{Generation, Nonce, Position, Report, SigningIntent};

/// A position rises twice in a slot, and a vote is at most one slot late.
const KEPT_REPORT_COUNT: usize = 4;

/// A report of a new generation needs a new nonce. Earlier reports are therefore kept: otherwise a
/// liar that keeps changing its boot id, and so every generation, would delay every signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct ReportHistory {
    generation: Generation,
    /// The first nonce that was sent after `generation` became known.
    generation_nonce: Nonce,
    /// The highest position that counts from each nonce on, in ascending order.
    reports: [(Nonce, Position); KEPT_REPORT_COUNT],
}

impl ReportHistory {
    /// `next_nonce` is above every nonce that was sent.
    pub fn new(report: Report, next_nonce: Nonce) -> Self {
        Self {
            generation: report.generation,
            generation_nonce: next_nonce,
            reports: [(next_nonce, report.position); KEPT_REPORT_COUNT],
        }
    }

    pub fn get_last_position(&self) -> Position {
        self.reports[KEPT_REPORT_COUNT - 1].1
    }

    /// `next_nonce` is above every nonce that was sent.
    pub fn record_report(&mut self, report: Report, next_nonce: Nonce) {
        if report.generation > self.generation {
            (self.generation, self.generation_nonce) = (report.generation, next_nonce);
        }
        let (last_nonce, last_position) = self.reports[KEPT_REPORT_COUNT - 1];
        let position = last_position.merge(report.position);
        if position == last_position {
            return;
        }
        if last_nonce < self.generation_nonce {
            self.reports.rotate_left(1);
        }
        self.reports[KEPT_REPORT_COUNT - 1] = (self.generation_nonce, position);
    }

    /// The first nonce for which a report that covers `intent` counts.
    pub fn find_first_nonce(&self, intent: SigningIntent) -> Option<Nonce> {
        let mut reports = self.reports.iter();
        reports.find(|(_, position)| intent.is_covered_by(*position)).map(|(nonce, _)| *nonce)
    }
}
