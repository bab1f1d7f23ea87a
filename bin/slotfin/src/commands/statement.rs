//! `slotfin statement`: prints an account's debits and credits as CSV.

use std::{
    io::{BufWriter, Write},
    process::ExitCode,
};

use jiff::{
    Timestamp,
    civil::DateTime,
    fmt::temporal::DateTimeParser,
    tz::{Disambiguation, TimeZone},
};
use slotfin_client::StatementQuery;
use slotfin_types::{
    Height, Reference, UnixMs,
    api::{BlockPayment, PaymentStatus},
    statement::{Direction, StatementEntry},
};

use super::{balance::Owner, client_options::NodeOptions};

const HEADER: &str = "time,height,direction,status,amount,balance_change,counterparty,counterparty_address,reference,id,kind,transaction_id";
const PAGE_PAYMENT_COUNT: usize = 1_000;

/// The arguments of `slotfin statement`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    owner: Owner,
    /// Start at this time, such as 2027-01-08, 2027-01-08T09:00+01:00 or
    /// 2027-01-08T09:00[Europe/Rome]; UTC without an offset or a zone
    #[arg(long = "from", value_name = "TIME", value_parser = parse_time)]
    from_time_ms: Option<UnixMs>,
    /// Stop before this time
    #[arg(long = "before", value_name = "TIME", value_parser = parse_time)]
    before_time_ms: Option<UnixMs>,
    /// Start at this height
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<u64>,
    /// Stop before this height
    #[arg(long, value_name = "HEIGHT")]
    before_height: Option<u64>,
    /// List only the payments with this reference
    #[arg(long, value_name = "HEX")]
    reference: Option<Reference>,
    #[command(flatten)]
    nodes: NodeOptions,
}

fn parse_time(text: &str) -> Result<UnixMs, jiff::Error> {
    let parse_as_utc = |_| TimeZone::UTC.to_timestamp(text.parse::<DateTime>()?);
    let timestamp = if text.contains('[') {
        // A change of the zone's offset skips or repeats a local time. Only an offset identifies it.
        DateTimeParser::new()
            .disambiguation(Disambiguation::Reject)
            .parse_zoned_datetime(text)?
            .timestamp()
    } else {
        text.parse::<Timestamp>().or_else(parse_as_utc)?
    };
    Ok(timestamp.as_millisecond().try_into().unwrap_or(0))
}

/// Prints the statement. It is complete only if the command succeeds.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let account = args.owner.resolve_account()?;
    let mut query = StatementQuery {
        from_height: args.from_height.map(Height),
        before_height: args.before_height.map(Height),
        from_time_ms: args.from_time_ms,
        before_time_ms: args.before_time_ms,
        reference: args.reference,
        limit: Some(PAGE_PAYMENT_COUNT),
        ..StatementQuery::default()
    };
    args.nodes.run_with_client(async |client| {
        let mut page = client.list_account_payments(account, &query).await?;
        let mut output = BufWriter::new(std::io::stdout().lock());
        writeln!(output, "{HEADER}")?;
        loop {
            page.payments.iter().try_for_each(|entry| write_row(&mut output, entry))?;
            output.flush()?;
            query.cursor = page.next_cursor;
            if query.cursor.is_none() {
                eprintln!("complete as of height {}", page.height);
                if page.is_open_ended {
                    let next_height = (page.height + 1).max(query.from_height.unwrap_or_default());
                    eprintln!("for later payments, use --from-height {next_height}");
                }
                return Ok(ExitCode::SUCCESS);
            }
            page = client.list_account_payments(account, &query).await?;
        }
    })
}

/// No field can hold a comma or a quotation mark.
fn write_row(output: &mut impl Write, entry: &StatementEntry) -> anyhow::Result<()> {
    let BlockPayment { id, sender, recipient, amount, reference, status, .. } = entry.payment;
    let (direction, sign, counterparty) = match entry.direction {
        Direction::Debit => ("debit", -1, recipient),
        Direction::Credit => ("credit", 1, sender),
        Direction::Both => ("both", 0, sender),
    };
    let change = if status == PaymentStatus::Finalized { sign * i128::from(amount) } else { 0 };
    let (time, height) = (Timestamp::from_millisecond(entry.time_ms.try_into()?)?, entry.height);
    let kind = entry.payment.kind.map_or("payment".into(), |kind| kind.to_string());
    let transaction_id = entry.payment.transaction_id.map(|id| id.to_string()).unwrap_or_default();
    let address = counterparty.to_address();
    Ok(writeln!(
        output,
        "{time:.3},{height},{direction},{status},{amount},{change},{counterparty},{address},{reference},{id},{kind},{transaction_id}"
    )?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_named_zone_sets_the_offset_or_is_refused() {
        for (text, expected) in [
            ("2027-01-08T09:00[Europe/Rome]", "2027-01-08T08:00Z"),
            ("2027-07-08[Europe/Rome]", "2027-07-07T22:00"),
            ("2027-01-08T09:00+01:00[Europe/Rome]", "2027-01-08T08:00Z"),
        ] {
            assert_eq!(parse_time(text).unwrap(), parse_time(expected).unwrap(), "{text}");
        }
        for text in ["2027-01-08T09:00[Europe/Roma]", "2027-01-08T09:00+05:00[Europe/Rome]"] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_nonexistent_or_ambiguous_local_time_is_refused() {
        for text in ["2027-03-28T02:30[Europe/Rome]", "2027-10-31T02:30[Europe/Rome]"] {
            let message = parse_time(text).unwrap_err().to_string();
            assert!(message.contains("ambiguous"), "{text}: {message}");
        }
        for (text, expected) in [
            ("2027-10-31T02:30+02:00[Europe/Rome]", "2027-10-31T00:30Z"),
            ("2027-10-31T02:30+01:00[Europe/Rome]", "2027-10-31T01:30Z"),
        ] {
            assert_eq!(parse_time(text).unwrap(), parse_time(expected).unwrap(), "{text}");
        }
    }
}
