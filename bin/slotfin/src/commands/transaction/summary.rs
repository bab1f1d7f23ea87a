//! The result of a command with `--name`. Each operation is a row, counted from 1.

use std::process::ExitCode;

use serde::Serialize;
use slotfin_client::{LaneError, LaneProgress};
use slotfin_types::{AccountKey, DeclineCode, Operation, PaymentId, api::ErrorCode};

use crate::commands::output::{LANE_MISMATCH_CODE, UNDECIDED_EXIT_CODE};

/// The sum of the amounts, which may exceed any balance.
pub fn sum_amounts(operations: &[Operation]) -> u128 {
    operations.iter().filter_map(Operation::get_amount).map(u128::from).sum()
}

/// One line with every field of `operation`.
pub fn describe_operation(operation: &Operation) -> String {
    match operation {
        Operation::Transfer { recipient, amount, reference } => {
            format!("pay {amount} to {}, reference {reference}", recipient.to_address())
        }
        Operation::SetSigners(set) => {
            let keys = Vec::from_iter(set.keys.iter().map(AccountKey::to_address));
            format!("replace the signers by {} of {}", set.threshold, keys.join(", "))
        }
        Operation::Mint { amount, reference } => format!("mint {amount}, reference {reference}"),
        Operation::Burn { amount, reference } => format!("burn {amount}, reference {reference}"),
        Operation::SetFrozen { account, is_frozen } => {
            format!("{} {}", if *is_frozen { "freeze" } else { "unfreeze" }, account.to_address())
        }
        Operation::Seize { account, amount, reference } => {
            format!("seize {amount} from {}, reference {reference}", account.to_address())
        }
    }
}

pub const MISMATCH_ADVICE: &str = "This --name has paid other rows or more rows, which may include \
    any of these. Restore the paid rows at the top of the file, unchanged and in their order. A new --name is for a new debt, and pays every row";

/// What a command is about to do. Totals are decimal strings, like all amounts in JSON.
#[derive(Serialize)]
pub struct Totals {
    row_count: usize,
    total: String,
    /// The rows that no earlier command has finalized.
    new_row_count: usize,
    new_total: String,
}

impl Totals {
    pub fn new(operations: &[Operation], remaining: &[Operation]) -> Self {
        Self {
            row_count: operations.len(),
            total: sum_amounts(operations).to_string(),
            new_row_count: remaining.len(),
            new_total: sum_amounts(remaining).to_string(),
        }
    }

    pub fn format_text(&self) -> String {
        let Self { row_count, total, new_row_count, new_total } = self;
        let text = format!("{row_count} rows with a total of {total}");
        match row_count - new_row_count {
            0 => text,
            old_row_count => format!(
                "{text}; this --name has paid the first {old_row_count}, and the other {new_row_count} \
                 have a total of {new_total}"
            ),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Finalized,
    Failed,
    Undecided,
}

#[derive(Serialize)]
struct Cause {
    code: String,
    message: String,
    decline_code: Option<DeclineCode>,
    /// The row that is the cause, if a single one is.
    row: Option<usize>,
}

/// What a lane shows that equals a prefix of the rows, while no sent row can still apply.
#[derive(Serialize)]
struct Counts {
    new_row_count: usize,
    new_total: String,
    /// This many of the first rows are finalized.
    finalized_count: usize,
    /// Those of them that were finalized when the command started.
    previously_finalized_count: usize,
    /// The transaction with the last of them.
    id: Option<PaymentId>,
}

impl Counts {
    fn format_text(&self, row_count: usize) -> String {
        let Self { finalized_count, previously_finalized_count, .. } = self;
        let mut text = format!("finalized {finalized_count} of {row_count} rows");
        if *previously_finalized_count > 0 {
            text += &format!(
                ", {previously_finalized_count} of them by earlier commands with this --name"
            );
        }
        if let Some(id) = self.id {
            text += &format!("\nlast transaction {id}");
        }
        text
    }
}

#[derive(Serialize)]
pub struct Summary {
    status: Verdict,
    row_count: usize,
    total: String,
    /// `None` exactly if `status` is undecided.
    #[serde(flatten)]
    counts: Option<Counts>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<Cause>,
}

fn describe_error(error: LaneError, operations: &[Operation]) -> Cause {
    let create_cause =
        |code: &str, message| Cause { code: code.into(), message, decline_code: None, row: None };
    match error {
        LaneError::Mismatch(_) => {
            create_cause(LANE_MISMATCH_CODE, format!("{error}. {MISMATCH_ADVICE}"))
        }
        LaneError::Undecided(cause) => create_cause(
            "unavailable",
            format!(
                "{cause}. Rows may still be finalized. Repeat the command with the same --name; it pays no row twice"
            ),
        ),
        LaneError::Rejected(rejection) => {
            let row = rejection
                .operation_index
                .and_then(|index| Some((index + 1, operations.get(index)?)));
            let prefix = row
                .map(|(row, operation)| format!("row {row} ({}): ", describe_operation(operation)));
            let advice = match rejection.error_code {
                Some(ErrorCode::NotActivated) => {
                    "Until the chain has activated protocol_version 6, pay files with the earlier release"
                }
                _ => {
                    "The remaining rows are not finalized. Correct the cause, and repeat the command with the same --name"
                }
            };
            Cause {
                code: match (rejection.error_code, rejection.decline_code) {
                    (Some(code), _) => code.to_string(),
                    (None, Some(_)) => "declined".into(),
                    (None, None) => "failed".into(),
                },
                message: format!("{}{}. {advice}", prefix.unwrap_or_default(), rejection.message),
                decline_code: rejection.decline_code,
                row: row.map(|(row, _)| row),
            }
        }
    }
}

impl Summary {
    pub fn new(
        totals: Totals,
        progress: LaneProgress,
        operations: &[Operation],
        error: Option<LaneError>,
    ) -> Self {
        let status = match error {
            None => Verdict::Finalized,
            Some(LaneError::Rejected(_)) => Verdict::Failed,
            // A digest that differs does not show which of these rows the lane has.
            Some(LaneError::Mismatch(_) | LaneError::Undecided(_)) => Verdict::Undecided,
        };
        let Totals { row_count, total, new_row_count, new_total } = totals;
        let counts = (status != Verdict::Undecided).then(|| Counts {
            new_row_count,
            new_total,
            finalized_count: progress.applied_count,
            previously_finalized_count: row_count - new_row_count,
            id: progress.last_transaction_id,
        });
        let error = error.map(|error| describe_error(error, operations));
        Self { status, row_count, total, counts, error }
    }

    pub fn format_text(&self) -> String {
        let mut text = match &self.counts {
            Some(counts) => counts.format_text(self.row_count),
            None => format!("undecided: any of the {} rows may be finalized", self.row_count),
        };
        if let Some(cause) = &self.error {
            // A node's message could hold terminal control codes.
            text += &format!("\nerror: {}", cause.message.replace(char::is_control, " "));
        }
        text
    }

    pub fn to_exit_code(&self) -> ExitCode {
        match self.status {
            Verdict::Finalized => ExitCode::SUCCESS,
            Verdict::Failed => ExitCode::FAILURE,
            Verdict::Undecided => UNDECIDED_EXIT_CODE.into(),
        }
    }
}
