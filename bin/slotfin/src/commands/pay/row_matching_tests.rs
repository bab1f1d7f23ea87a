//! The boundaries of the payroll rule that depend on time, on names and on imported state files.

use std::collections::HashSet;

use slotfin_client::SignedPayment;
use slotfin_types::{AccountKey, Hash, Payment, PaymentId, Reference, Slot, api::PaymentStatus};

use super::{
    chain_debits::ChainDebits,
    payer_log::{LogLine, PayerHistory, RowPayment, Run},
    payroll::compute_min_recent_slot,
    payroll_file::Transfer,
    row_matching::{RowAction, RowMatcher},
};

const EXPIRY_SLOT: u32 = 15;

#[derive(Default)]
struct Payer {
    history: PayerHistory,
    chain: ChainDebits,
    own_import_index: Option<usize>,
    min_recent_slot: Slot,
}

impl Payer {
    /// Adds `run`, with one payment for each of `amounts`.
    fn add_run(&mut self, run: Run, amounts: &[u64], status: PaymentStatus) {
        let run_index = self.history.runs.len();
        let reference = Reference([run_index as u8; 16]);
        let row_reference = run.import_id.map(|_| reference);
        self.history.apply_line(LogLine::Run(run)).unwrap();
        for &amount in amounts {
            let payment =
                Payment { amount, reference, expiry_slot: EXPIRY_SLOT, ..Payment::default() };
            let signed = SignedPayment::new(&Hash::default(), payment);
            let payment = RowPayment { run_index, row: 1, row_reference, signed, status };
            self.history.apply_line(LogLine::Payment { payment, checksum: None }).unwrap();
            if status == PaymentStatus::Finalized {
                self.chain.insert_debit(signed, PaymentStatus::Finalized);
            }
        }
    }

    /// For the rows with the amounts 1 and 2, the index of the run that has paid each.
    fn find_paying_runs(&self, run: &Run) -> Result<Vec<Option<usize>>, String> {
        let recipient = AccountKey::default();
        let matcher = RowMatcher {
            payer: AccountKey::default(),
            run,
            transfers: &[1, 2].map(|amount| Transfer { recipient, amount, reference: None }),
            own_import_index: self.own_import_index,
            path_aliases: &[],
            single_ids: &HashSet::new(),
            foreign_markers: &[],
            min_recent_slot: self.min_recent_slot,
            skips_paid: false,
            trusts_state: false,
            assumes_no_rollback: false,
        };
        let actions =
            matcher.plan_rows(&self.history, &self.chain).map_err(|error| error.to_string())?;
        let find_run =
            |action: &RowAction| Some(self.history.find_payment(action.get_id()?)?.run_index);
        Ok(actions.iter().map(find_run).collect())
    }

    #[track_caller]
    fn expect_refusal(&self, run: &Run, expected_text: &str) {
        let message = self.find_paying_runs(run).unwrap_err();
        assert!(message.contains(expected_text), "{message}");
    }
}

fn create_run(file: &str, repeat_name: Option<&str>) -> Run {
    Run { file: file.into(), repeat_name: repeat_name.map(Into::into), ..Run::default() }
}

fn create_import(file: &str, id_byte: u8) -> Run {
    Run { import_id: Some(PaymentId([id_byte; 32])), ..create_run(file, None) }
}

#[test]
fn a_rerun_without_a_name_needs_a_flag_after_12_hours_of_chain_time() {
    for (slot_duration_ms, slot_count) in [(4_000, 10_800), (2_000, 21_600)] {
        for name in [None, Some("january")] {
            let (mut payer, run) = (Payer::default(), create_run("payroll.csv", name));
            payer.add_run(run.clone(), &[1, 2], PaymentStatus::Finalized);
            let last_slot = Slot(u64::from(EXPIRY_SLOT) + slot_count);
            for (block_slot, checkpoint_slot, is_old) in [
                (last_slot, last_slot, false),
                (last_slot + 1, last_slot, true),
                // The first checkpoint after an outage.
                (Slot(15), last_slot + 1, true),
            ] {
                payer.min_recent_slot =
                    compute_min_recent_slot(block_slot, checkpoint_slot, slot_duration_ms);
                if is_old && name.is_none() {
                    payer.expect_refusal(&run, "more than 12 hours ago");
                } else {
                    assert_eq!(payer.find_paying_runs(&run), Ok(vec![Some(0); 2]));
                }
            }
        }
    }
}

#[test]
fn an_interrupted_import_does_not_count_the_payments_of_the_previous_month() {
    let mut payer = Payer { own_import_index: Some(1), ..Payer::default() };
    payer.add_run(create_import("january.csv", 1), &[1, 2], PaymentStatus::Finalized);
    payer.add_run(create_import("february.csv", 2), &[1], PaymentStatus::Finalized);
    let run = &create_run("moved.csv", None);
    assert_eq!(payer.find_paying_runs(run), Ok(vec![Some(1), None]));
    payer.own_import_index = None;
    payer.expect_refusal(run, "2 rows (1, 2) have the recipient and amount");
}

#[test]
fn the_retry_of_an_expired_payroll_does_not_count_the_payments_of_a_later_month() {
    for later_file in ["january.csv", "february.csv"] {
        let (mut payer, run) = (Payer::default(), create_run("january.csv", None));
        payer.add_run(run.clone(), &[1, 2], PaymentStatus::Expired);
        assert_eq!(payer.find_paying_runs(&run), Ok(vec![None; 2]));
        payer.add_run(create_run(later_file, Some("2027-02")), &[1, 2], PaymentStatus::Finalized);
        payer.expect_refusal(&run, "with --repeat \"2027-02\"");
        assert_eq!(
            payer.find_paying_runs(&create_run("january.csv", Some("2027-01"))),
            Ok(vec![None; 2])
        );
    }
}

#[test]
fn a_saved_payment_is_not_sent_after_an_earlier_release_has_paid_its_row() {
    let (mut payer, run) = (Payer::default(), create_run("payroll.csv", None));
    payer.add_run(run.clone(), &[1, 2], PaymentStatus::Pending);
    assert_eq!(payer.find_paying_runs(&run), Ok(vec![Some(0); 2]));
    payer.add_run(create_import("urgent.csv", 1), &[2], PaymentStatus::Finalized);
    payer.expect_refusal(&run, "which is not sent again");
}

#[test]
fn a_payroll_in_which_every_paid_row_has_changed_is_refused() {
    for (name, status) in [
        (None, PaymentStatus::Finalized),
        (None, PaymentStatus::Pending),
        (Some("january"), PaymentStatus::Finalized),
    ] {
        let (mut payer, run) = (Payer::default(), create_run("payroll.csv", name));
        payer.add_run(Run { rows_hash: Hash([1; 32]), ..run.clone() }, &[10, 20], status);
        let expected_text = "2 of that file's paid rows are changed or missing";
        payer.expect_refusal(&run, expected_text);
        let next_month = create_run("payroll.csv", Some("february"));
        assert_eq!(payer.find_paying_runs(&next_month), Ok(vec![None; 2]));

        payer.min_recent_slot = Slot(u64::from(EXPIRY_SLOT) + 1);
        match name {
            Some(_) => payer.expect_refusal(&run, expected_text),
            None => assert_eq!(payer.find_paying_runs(&run), Ok(vec![None; 2])),
        }
    }
}
