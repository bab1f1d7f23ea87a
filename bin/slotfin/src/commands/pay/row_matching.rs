//! Decides which rows of a payroll earlier commands have paid. It does no I/O.
//!
//! A row is identified by its recipient, amount and reference; only `--repeat` pays it again. Equal rows
//! in two files may be one debt or two, so they are taken as one without a flag only if the file
//! evidently continues the earlier one.

use std::collections::{BTreeMap, HashMap};

use anyhow::bail;
use slotfin_types::PaymentId;

use super::{
    payer_log::{PayerHistory, RowPayment, Run},
    payroll_file::Transfer,
};

/// After this time, a file with the rows of an earlier one may be the next day's payroll.
const MAX_AMENDMENT_AGE_S: i64 = 12 * 3_600;

/// The rows of the command `run`, with what the payer has signed before.
pub struct RowMatcher<'a> {
    pub history: &'a PayerHistory,
    pub run: &'a Run,
    pub transfers: &'a [Transfer],
    /// The imported run of the file's own state file.
    pub own_import_index: Option<usize>,
}

impl<'a> RowMatcher<'a> {
    /// The effective payments that may belong to the file's rows, oldest first.
    fn iter_candidates(&self) -> impl Iterator<Item = &'a RowPayment> {
        // Each state file was a payroll of its own, so the others have paid none of its rows.
        let resumed_import_index = (self.own_import_index)
            .filter(|&index| self.history.runs[index].rows_hash == self.run.rows_hash);
        self.history.payments.iter().filter(move |payment| {
            let run = &self.history.runs[payment.run_index];
            let is_other_import = run.import_id.is_some()
                && resumed_import_index.is_some_and(|index| index != payment.run_index);
            let is_repeated =
                self.run.repeat_name.is_some() && run.repeat_name != self.run.repeat_name;
            payment.is_effective() && !is_repeated && !is_other_import
        })
    }

    /// An imported payment does not show whether its reference is random.
    fn is_imported(&self, payment: &RowPayment) -> bool {
        self.history.runs[payment.run_index].import_id.is_some()
    }

    fn has_equal_reference(&self, transfer: &Transfer, payment: &RowPayment) -> bool {
        transfer.reference == payment.row_reference
            || (self.is_imported(payment) && transfer.reference.is_none())
    }

    /// The effective payment of each row. No payment counts for two rows.
    pub fn match_rows(&self) -> Vec<Option<&'a RowPayment>> {
        let mut matches = vec![None::<PaymentId>; self.transfers.len()];
        let row_indexes: HashMap<_, usize> = self.transfers.iter().zip(0..).collect();
        let mut unmatched = HashMap::<_, [Vec<_>; 2]>::new();
        for payment in Vec::from_iter(self.iter_candidates()).into_iter().rev() {
            let slotfin_types::Payment { recipient, amount, .. } = payment.signed.payment;
            let reference = payment.row_reference;
            match row_indexes.get(&Transfer { recipient, amount, reference }) {
                Some(&index) if matches[index].is_none() => {
                    matches[index] = Some(payment.signed.id);
                }
                _ => unmatched.entry((recipient, amount)).or_default()
                    [usize::from(reference.is_some() && !self.is_imported(payment))]
                .push(payment.signed.id),
            }
        }
        unmatched.values_mut().flatten().for_each(|ids| ids.reverse());
        // A row whose reference was added or removed may still be the same debt.
        let ids = matches.into_iter().zip(self.transfers).map(|(id, transfer)| {
            id.or_else(|| {
                let [without_reference, with_reference] =
                    unmatched.get_mut(&(transfer.recipient, transfer.amount))?;
                (without_reference.pop())
                    .or_else(|| with_reference.pop_if(|_| transfer.reference.is_none()))
            })
        });
        ids.map(|id| self.history.find_payment(id?)).collect()
    }

    /// Fails unless the file repeats the last command for its path, or has every effective payment
    /// of each recent run with which it shares a row.
    pub fn check_continuation(&self) -> anyhow::Result<()> {
        let Self { history, run, .. } = self;
        let last_run = (history.runs.iter().rfind(|earlier| earlier.file == run.file))
            .or(self.own_import_index.map(|index| &history.runs[index]));
        if last_run.is_some_and(|last| {
            (last.rows_hash, &last.repeat_name) == (run.rows_hash, &run.repeat_name)
        }) {
            return Ok(());
        }
        let mut shared_rows = BTreeMap::<_, Vec<_>>::new();
        let mut missing_counts = vec![0; history.runs.len()];
        self.iter_candidates().for_each(|payment| missing_counts[payment.run_index] += 1);
        for (index, payment) in self.match_rows().into_iter().enumerate() {
            let Some(payment) = payment else { continue };
            shared_rows.entry(payment.run_index).or_default().push(index + 1);
            missing_counts[payment.run_index] -=
                usize::from(self.has_equal_reference(&self.transfers[index], payment));
        }
        for (run_index, rows) in shared_rows {
            let earlier = &history.runs[run_index];
            let cause = match missing_counts[run_index] {
                0 if run.unix_time_s - earlier.unix_time_s <= MAX_AMENDMENT_AGE_S => continue,
                0 => format!("more than {} hours ago", MAX_AMENDMENT_AGE_S / 3_600),
                count => {
                    format!("but {count} of that file's paid rows are changed or missing here")
                }
            };
            bail!(
                "nothing was sent: {} rows (the first is row {}) were paid from {:?} at {}, {cause}. \
                 To pay only the other rows, each in full, pass --skip-paid. To pay all rows again, \
                 as for another month, pass --repeat NAME",
                rows.len(),
                rows[0],
                earlier.file,
                jiff::Timestamp::from_second(earlier.unix_time_s)?
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use slotfin_client::SignedPayment;
    use slotfin_types::{Hash, Payment, Reference, api::PaymentStatus};

    use super::{super::payer_log::LogLine, *};

    /// A finalized payment for each amount of each run.
    fn create_history(runs: &[(Run, &[u64])]) -> PayerHistory {
        let mut history = PayerHistory::default();
        for (run_index, (run, amounts)) in runs.iter().enumerate() {
            history.apply_line(LogLine::Run(run.clone())).unwrap();
            for &amount in *amounts {
                let reference = Reference([run_index as u8; 16]);
                let payment = Payment { amount, reference, ..Payment::default() };
                let line = LogLine::Payment(RowPayment {
                    run_index,
                    row: 1,
                    row_reference: run.import_id.map(|_| reference),
                    signed: SignedPayment::new(&Hash::default(), payment),
                    status: PaymentStatus::Finalized,
                });
                history.apply_line(line).unwrap();
            }
        }
        history
    }

    fn create_transfers(reference: Option<Reference>) -> [Transfer; 2] {
        [1, 2].map(|amount| Transfer { recipient: Default::default(), amount, reference })
    }

    #[test]
    fn old_rows_and_rows_with_an_added_reference_need_a_flag() {
        let history = &create_history(&[(Run::default(), &[1, 2])]);
        for (file, unix_time_s, reference, expected_error) in [
            ("copy.csv", MAX_AMENDMENT_AGE_S, None, None),
            ("", 1 << 30, None, None),
            ("february.csv", MAX_AMENDMENT_AGE_S + 1, None, Some("more than 12 hours ago")),
            ("copy.csv", 0, Some(Reference([9; 16])), Some("2 of that file's paid rows")),
        ] {
            let run = &Run { file: file.into(), unix_time_s, ..Run::default() };
            let transfers = &create_transfers(reference);
            let matcher = RowMatcher { history, run, transfers, own_import_index: None };
            assert!(matcher.match_rows().iter().all(Option::is_some));
            match (matcher.check_continuation(), expected_error) {
                (Ok(()), None) => {}
                (Err(error), Some(text)) if error.to_string().contains(text) => {}
                (result, _) => panic!("{file} at {unix_time_s}: {result:?}"),
            }
        }
    }

    #[test]
    fn only_another_repeat_name_pays_a_row_again() {
        let create_run =
            |name: Option<&str>| Run { repeat_name: name.map(Into::into), ..Run::default() };
        let history = &create_history(&[(create_run(Some("february")), &[1, 2])]);
        for (name, expected_count) in [(None, 2), (Some("february"), 2), (Some("march"), 0)] {
            let (run, transfers) = (&create_run(name), &create_transfers(None));
            let matcher = RowMatcher { history, run, transfers, own_import_index: None };
            assert_eq!(matcher.match_rows().iter().flatten().count(), expected_count, "{name:?}");
        }
    }

    #[test]
    fn an_interrupted_import_does_not_count_the_payments_of_the_previous_month() {
        let import = Run { import_id: Some(PaymentId::default()), ..Run::default() };
        let history = &create_history(&[(import.clone(), &[1, 2]), (import, &[1])]);
        let run = &Run { file: "moved.csv".into(), ..Run::default() };
        let transfers = &create_transfers(None);
        let matcher = RowMatcher { history, run, transfers, own_import_index: Some(1) };
        let run_indexes = matcher.match_rows().into_iter().map(|row| Some(row?.run_index));
        assert_eq!(Vec::from_iter(run_indexes), [Some(1), None]);
        assert!(matcher.check_continuation().is_ok());
        assert!(RowMatcher { own_import_index: None, ..matcher }.check_continuation().is_err());
    }
}
