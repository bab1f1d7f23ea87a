//! The `--json` flag of the wallet and set-up commands: one result or one error on standard output.

use std::{io::Write as _, process::ExitCode};

use serde::Serialize;
use serde_json::json;
use slotfin_client::{ClientError, LaneError, SubmitError, VerificationError};
use slotfin_types::{
    DeclineCode,
    api::{PaymentResponse, PaymentStatus},
};

/// The payment may still be finalized, so a script must not pay again.
pub const UNDECIDED_EXIT_CODE: u8 = 3;
const USAGE_EXIT_CODE: u8 = 2;
/// The error code for a `--name` that has applied other operations.
pub const LANE_MISMATCH_CODE: &str = "lane_mismatch";

/// Selects text or JSON.
#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print the result, or the error, as one JSON object
    #[arg(long, global = true)]
    json: bool,
}

impl Output {
    /// Prints `value` or `text`.
    pub fn print_result(self, value: &impl Serialize, text: &str) -> anyhow::Result<ExitCode> {
        let line = if self.json { &serde_json::to_string(value)? } else { text };
        writeln!(std::io::stdout(), "{line}")?;
        Ok(ExitCode::SUCCESS)
    }

    /// Prints a payment's status. If the command waited for it, only `finalized` is a success.
    pub fn print_payment(
        self,
        response: &PaymentResponse,
        has_waited: bool,
    ) -> anyhow::Result<ExitCode> {
        let mut text = format!("{} {}", response.id, response.status);
        if let (Some(height), Some(slot)) = (response.height, response.slot) {
            text += &format!(" at height {height}, slot {slot}");
        }
        // A node of an earlier release gives only `reason`.
        if let Some(code) =
            response.decline_code.or(response.reason.map(|_| DeclineCode::InsufficientFunds))
        {
            text += &format!(": {}", code.to_string().replace('_', " "));
        }
        if let Some(index) = response.operation_index {
            text += &format!(" at row {}", u32::from(index) + 1);
        }
        let exit_code = match response.status {
            PaymentStatus::Declined | PaymentStatus::Expired => ExitCode::FAILURE,
            PaymentStatus::Pending | PaymentStatus::Unknown if has_waited => {
                UNDECIDED_EXIT_CODE.into()
            }
            _ => ExitCode::SUCCESS,
        };
        self.print_verdict(response, &text, exit_code)
    }

    /// Prints the outcome of payments, and returns `exit_code`. If the output fails, the exit code is
    /// 1 only if `exit_code` is, because a script takes 1 for "not paid".
    pub fn print_verdict(
        self,
        value: &impl Serialize,
        text: &str,
        exit_code: ExitCode,
    ) -> anyhow::Result<ExitCode> {
        match self.print_result(value, text) {
            Err(error) if exit_code != ExitCode::FAILURE && !crate::is_output_closed(&error) => {
                eprintln!(
                    "error: cannot write standard output: {error}. Do not pay again; the result is: {text}"
                );
                Ok(UNDECIDED_EXIT_CODE.into())
            }
            result => result.map(|_| exit_code),
        }
    }

    /// Returns `result`, after printing its error as JSON if that was requested.
    pub fn report_error(self, result: anyhow::Result<ExitCode>) -> anyhow::Result<ExitCode> {
        if let Err(error) = &result {
            let mut fields =
                json!({ "code": get_error_code(error), "message": format!("{error:#}") });
            // A plain payment has the code `insufficient_funds` for every cause of a decline.
            if let Some(ClientError::Refused { detail, .. }) = find_client_error(error)
                && let Some(decline_code) = detail.decline_code
            {
                fields["decline_code"] = json!(decline_code);
            }
            self.print_error_object(fields)?;
        }
        result
    }

    /// Prints `error`, which leaves open whether a payment is paid.
    pub fn report_undecided_error(self, error: anyhow::Error) -> anyhow::Result<ExitCode> {
        eprintln!("error: {error:#}");
        let _ = self.report_error(Err(error));
        Ok(UNDECIDED_EXIT_CODE.into())
    }

    /// Prints why the command line is invalid.
    pub fn report_usage_error(self, error: &anyhow::Error) -> anyhow::Result<ExitCode> {
        eprintln!("error: {error:#}");
        self.print_json_error("malformed", &format!("{error:#}"))?;
        Ok(USAGE_EXIT_CODE.into())
    }

    /// Prints an error object if JSON was requested.
    pub fn print_json_error(self, code: &str, message: &str) -> anyhow::Result<()> {
        self.print_error_object(json!({ "code": code, "message": message }))
    }

    fn print_error_object(self, fields: serde_json::Value) -> anyhow::Result<()> {
        if self.json {
            self.print_result(&json!({ "error": fields }), "")?;
        }
        Ok(())
    }
}

fn find_client_error(error: &anyhow::Error) -> Option<&ClientError> {
    match error.downcast_ref() {
        Some(SubmitError::NotAccepted(cause)) => Some(cause),
        _ => error.downcast_ref(),
    }
}

fn get_error_code(error: &anyhow::Error) -> String {
    match (find_client_error(error), error.downcast_ref()) {
        (Some(ClientError::Refused { detail, .. }), _) => detail.code.to_string(),
        (Some(ClientError::Unreachable { .. } | ClientError::NoResponse { .. }), _) => {
            "unavailable".into()
        }
        (Some(ClientError::InvalidRecipient(_) | ClientError::InvalidTransaction(_)), _) => {
            "malformed".into()
        }
        (_, Some(VerificationError::Declined(_))) => "declined".into(),
        (_, Some(_)) => "invalid_receipt".into(),
        _ => match error.downcast_ref() {
            Some(LaneError::Mismatch(_)) => LANE_MISMATCH_CODE.into(),
            Some(LaneError::Undecided(_)) => "unavailable".into(),
            _ => "failed".into(),
        },
    }
}
