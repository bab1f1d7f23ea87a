//! The path from a submission to its acknowledgement, with real signatures and a simulated disk.

use std::pin::pin;
use std::task::{Context, Waker};
use std::thread::JoinHandle;

use slotfin_crypto::WalletKey;
use slotfin_ledger::{FinalizedState, Ledger};
use slotfin_mempool::{Admission, ClientId, PoolSetup, Refusal};
use slotfin_storage::MemoryDisk;
use slotfin_types::{AccountKey, ChainSpec, Genesis, NodeIndex, Payment, Reference, Slot};

use super::*;
use crate::Clock;

struct TestPipeline {
    spec: Arc<ChainSpec>,
    disk: MemoryDisk,
    handle: PaymentHandle,
    log_thread: JoinHandle<anyhow::Result<()>>,
}

fn start_pipeline() -> TestPipeline {
    let clock = Clock::default();
    let accounts = [&WalletKey::derive_devnet(0).get_account().0[..], &[0xff; 8]].concat();
    let genesis = Genesis {
        genesis_time_ms: clock.read_ms() + 3_600_000,
        account_count: 1,
        accounts_hash: slotfin_types::hash_parts(&[&accounts]),
        ..Genesis::without_keys(1, [(NodeIndex(0), 1)])
    };
    let (spec, seed) = (Arc::new(ChainSpec::new(genesis).unwrap()), [0; 32]);
    let state = FinalizedState::from_genesis(&spec, &accounts[..], seed).unwrap();
    let state = Ledger::new(spec.clone(), state).get_reader();
    let (node, verifier) = (NodeIndex(0), create_verifier(spec.chain_id));
    let setup = PoolSetup { spec: spec.clone(), node, state: state.clone(), verifier, seed };

    let disk = MemoryDisk::default();
    let directory = DataDirectory::open(Arc::new(disk.clone()), &spec).unwrap();
    let log = IntakeLog::open(&directory, Slot(0), |_| {}).unwrap();
    let timer_notifier = crossbeam_channel::bounded(1).0;
    let backlog = ReceptionBacklog::new(crossbeam_channel::never());
    let (handle, worker, commits) =
        SubmissionWorker::create_pipeline(PaymentPool::new(setup), clock, backlog, timer_notifier);
    for worker in [worker.clone(), worker] {
        std::thread::spawn(move || worker.run_batches());
    }
    let log_thread =
        std::thread::spawn(move || group_commit::run_commits(log, &state, &commits, || {}));
    TestPipeline { spec, disk, handle, log_thread }
}

/// A payment whose signature is invalid if `amount` is a multiple of 7.
fn sign_payment(chain_id: &Hash, amount: u64) -> Payment {
    let key = WalletKey::derive_devnet(0);
    let mut payment =
        key.sign_payment(chain_id, AccountKey([1; 32]), amount, 9, Reference([0; 16]));
    payment.reference.0[0] = u8::from(amount.is_multiple_of(7));
    payment
}

#[tokio::test]
async fn concurrent_requests_get_their_own_results_and_survive_a_power_loss() {
    let TestPipeline { spec, disk, handle, log_thread } = start_pipeline();
    let payments: Vec<_> = (1..=300).map(|amount| sign_payment(&spec.chain_id, amount)).collect();
    let tasks = Vec::from_iter(payments.chunks(3).map(|request| {
        let (handle, request) = (handle.clone(), request.to_vec());
        tokio::spawn(async move { handle.submit_payments(ClientId(0), request).await })
    }));
    let mut acknowledged = Vec::new();
    for (task, request) in tasks.into_iter().zip(payments.chunks(3)) {
        for (result, payment) in task.await.unwrap().into_iter().zip(request) {
            let id = payment.compute_id(&spec.chain_id);
            let expected =
                (payment.amount % 7 != 0).then_some(Admission { id, is_included: false });
            assert_eq!(result, expected.ok_or(Refusal::BadSignature));
            acknowledged.extend(expected.map(|_| *payment));
        }
    }
    disk.fail_after(0);
    drop(handle);
    log_thread.join().unwrap().unwrap();
    disk.lose_power(1);

    let (directory, mut restored) = (DataDirectory::open(Arc::new(disk), &spec), Vec::new());
    IntakeLog::open(&directory.unwrap(), Slot(0), |payments| restored.extend(payments)).unwrap();
    restored.sort_by_key(|payment| payment.amount);
    assert_eq!((restored.len(), restored), (258, acknowledged));
}

#[test]
fn a_failed_write_stops_the_log_and_answers_nothing() {
    let TestPipeline { spec, disk, handle, log_thread } = start_pipeline();
    disk.fail_after(0);
    let payments = vec![sign_payment(&spec.chain_id, 1)];
    let mut submission = pin!(handle.submit_payments(ClientId(0), payments));
    let mut context = Context::from_waker(Waker::noop());
    assert!(submission.as_mut().poll(&mut context).is_pending());
    let error = log_thread.join().unwrap().unwrap_err();
    assert_eq!(error.to_string(), "cannot append to the intake log");
    assert!(submission.poll(&mut context).is_pending());
}

#[test]
fn parallel_verification_keeps_the_order_of_payments() {
    let chain_id = Hash::default();
    let [valid, invalid] = [1, 7].map(|amount| sign_payment(&chain_id, amount));
    let expected =
        Vec::from_iter((0..2 * MAX_SEQUENTIAL_SIGNATURES).map(|index| index % 1_500 != 3));
    let payments = expected.iter().map(|is_valid| if *is_valid { valid } else { invalid });
    assert_eq!(create_verifier(chain_id)(&Vec::from_iter(payments)), expected);
}

#[tokio::test]
async fn resubmissions_do_not_grow_the_intake_log() {
    let TestPipeline { spec, disk, handle, .. } = start_pipeline();
    let payment = sign_payment(&spec.chain_id, 1);
    let admission = handle.submit_payments(ClientId(0), vec![payment]).await[0].unwrap();
    let used_bytes = disk.get_used_bytes();
    assert_eq!(handle.submit_payments(ClientId(0), vec![payment; 100]).await, [Ok(admission); 100]);
    assert_eq!(disk.get_used_bytes(), used_bytes);
}

#[tokio::test]
async fn a_full_queue_refuses_only_unknown_ids() {
    let TestPipeline { spec, handle, .. } = start_pipeline();
    let [known, unknown] = [1, 2].map(|amount| sign_payment(&spec.chain_id, amount));
    let admission = handle.submit_payments(ClientId(0), vec![known]).await[0].unwrap();
    let payments = [known, unknown].repeat(queue_quota::MAX_CLIENT_PAYMENTS);
    let results = handle.submit_payments(ClientId(0), payments).await;
    assert_eq!(results[..2], [Ok(admission), Err(slotfin_mempool::Overload::Queue.into())]);
}
