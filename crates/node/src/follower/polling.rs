//! Polls each upstream for finality proofs, and passes the verified ones to the chain. Between two
//! proofs an upstream announces a candidate, so that only the proof remains to be fetched.

use std::{sync::Arc, time::Duration};

use rayon::prelude::*;
use slotfin_chain::{ChainInput, FinalityReport, Relevance, ReportError, decode_candidate};
use slotfin_types::{Certificate, ChainCommand, Hash, Round, Slot, UnixMs};
use tokio::{
    task::{JoinHandle, spawn_blocking},
    time::{Instant, sleep},
};

use super::{driver::Follower, status::to_node_index, upstream::Answer};

/// The least time from one poll of an upstream to the next.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A poll waits this long, so that each new proof ends it.
const WAIT_SLOTS: u32 = 2;
/// An upstream whose candidate is not finalized announces no other for this long.
const CANDIDATE_PENALTY_SLOTS: u32 = 8;

/// What the polls of one upstream have shown.
#[derive(Default)]
struct PollState {
    /// The round of its last usable report.
    round: Round,
    /// Whether it answers, so that a poll may wait.
    is_working: bool,
    has_forged: bool,
    /// Its last candidate, and until when that excludes another unless it is finalized.
    candidate: Option<(Hash, Instant)>,
}

impl PollState {
    /// Bounds the downloads and executions that an upstream can waste.
    fn accepts_candidate(&mut self, verified_root: Hash, now: Instant) -> bool {
        self.candidate.take_if(|(root, end_time)| *root == verified_root || *end_time <= now);
        self.is_working && !self.has_forged && self.candidate.is_none()
    }
}

/// A panic of `task` ends the process. A stop cancels it, which must not change the exit code.
async fn join_task<T>(task: JoinHandle<T>) -> T {
    match task.await {
        Err(error) if error.is_cancelled() => std::future::pending().await,
        result => result.unwrap_or_else(|error| crate::exit_with_error(error.into())),
    }
}

impl Follower {
    pub(super) async fn poll_upstream(self: Arc<Self>, index: usize) {
        let slot_duration = Duration::from_millis(self.spec.clock.timing.slot_ms());
        let mut state = PollState::default();
        loop {
            let min_interval = sleep(MIN_POLL_INTERVAL);
            let wait = if state.is_working { WAIT_SLOTS * slot_duration } else { Duration::ZERO };
            let accepts_candidate =
                state.accepts_candidate(self.status.get_verified_root(), Instant::now());
            let uptime_ms = self.start_time.elapsed().as_millis() as u64;
            let answer =
                self.upstreams[index].fetch_report(state.round, wait, accepts_candidate).await;
            if accepts_candidate
                && let Some(header) =
                    answer.as_ref().ok().and_then(|answer| decode_candidate(&answer.frame))
            {
                let end_time = Instant::now() + CANDIDATE_PENALTY_SLOTS * slot_duration;
                state.candidate = Some((header.compute_root(), end_time));
                self.pass_input(ChainInput::Prefetch(to_node_index(index), header));
                min_interval.await;
                continue;
            }
            let (result, is_faulty) = match answer {
                Err(cause) => (Err(cause), false),
                Ok(Answer { frame, time_ms }) => {
                    let start_slot = self.find_start_slot(index, uptime_ms, time_ms).await;
                    match self.handle_report(index, &frame, start_slot, &mut state).await {
                        Ok(slot) => (Ok(slot), false),
                        Err(error) => (Err(error.to_string()), true),
                    }
                }
            };
            state.is_working = result.is_ok();
            self.status.record_poll(index, result, |nodes| {
                self.pass_input(ChainInput::Command(ChainCommand::SetReachablePeers(nodes)))
            });
            // Bounds the time that forged proofs take from the verifier.
            if is_faulty {
                sleep(slot_duration).await;
            }
            min_interval.await;
        }
    }

    /// The latest slot in which the follower can have started by the upstream's clock. `time_ms` is
    /// from a report that was requested at `uptime_ms`. Without it, the upstream's status is asked.
    async fn find_start_slot(
        &self,
        index: usize,
        mut uptime_ms: u64,
        mut time_ms: Option<UnixMs>,
    ) -> Option<Slot> {
        if time_ms.is_none() && !self.status.is_ready() {
            uptime_ms = self.start_time.elapsed().as_millis() as u64;
            time_ms = self.upstreams[index].fetch_time().await.unwrap_or_else(|cause| {
                tracing::warn!(index, "cannot read the upstream's clock: {cause}");
                // The report then confirms nothing, unless an earlier time bounds the start.
                Some(UnixMs::MAX)
            });
        }
        // The upstream read its clock after `uptime_ms`, however late the answer is.
        time_ms.map(|time_ms| self.spec.clock.get_slot(time_ms.saturating_sub(uptime_ms)))
    }

    /// Returns the slot of the checkpoint that the upstream claims. By its clock, the follower started
    /// in `start_slot` or earlier.
    async fn handle_report(
        self: &Arc<Self>,
        index: usize,
        frame: &[u8],
        start_slot: Option<Slot>,
        state: &mut PollState,
    ) -> Result<Slot, ReportError> {
        let report = FinalityReport::decode(frame, self.spec.chain_id)?;
        let (checkpoint, announcement) = (report.get_checkpoint(), report.create_announcement());
        self.status.record_report(index, checkpoint.round, start_slot);
        // Upstreams report a checkpoint at the same time, and one verification serves all. One that
        // has forged a proof never again makes the others wait.
        let _turn = match state.has_forged {
            true => None,
            false => Some(self.verification_turn.lock().await),
        };
        let (follower, has_forged) = (self.clone(), state.has_forged);
        let is_usable = self.status.is_verified(checkpoint)
            || join_task(spawn_blocking(move || {
                follower.verify_report(index, &report, has_forged)
            }))
            .await
            .inspect_err(|_| state.has_forged = true)?;
        if is_usable {
            state.round = checkpoint.round;
        }
        self.pass_input(ChainInput::Packet(to_node_index(index), announcement));
        Ok(checkpoint.round.to_slot())
    }

    /// Returns false if `report` is needed again after a handover.
    fn verify_report(
        &self,
        index: usize,
        report: &FinalityReport,
        has_forged: bool,
    ) -> Result<bool, ReportError> {
        let (upstream, header) = (to_node_index(index), report.get_header());
        let relevance = report.read_relevance(&self.view);
        if relevance == Relevance::LaterEpoch {
            return Ok(false);
        }
        let verify_signatures = |certificate: &Certificate| {
            // The block arrives during the verification. An upstream can abuse that only once.
            if relevance == Relevance::New && !has_forged {
                self.pass_input(ChainInput::Prefetch(upstream, header));
            }
            self.verifiers.install(|| {
                certificate.pieces.par_iter().with_max_len(1).all(|piece| {
                    let verified = self.prover.verify_partial(piece.clone());
                    verified.is_some_and(|verified| verified.signers == piece.signers)
                })
            })
        };
        if let Some(verified) = report.verify_finality(&self.view, verify_signatures)? {
            self.status.record_verification(report.get_checkpoint(), header);
            self.pass_input(ChainInput::Finality(upstream, Box::new(verified)));
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        pin::pin,
        task::{Context, Waker},
    };

    use super::*;

    #[test]
    fn a_verification_that_a_stop_cancels_does_not_end_the_process() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let handle = runtime.handle().clone();
        runtime.shutdown_background();
        let task = pin!(join_task(handle.spawn_blocking(|| ())));
        assert!(task.poll(&mut Context::from_waker(Waker::noop())).is_pending());
    }

    #[test]
    fn an_upstream_announces_no_candidate_until_its_last_is_finalized_or_the_penalty_ends() {
        let (root, start) = (Hash([1; 32]), Instant::now());
        let end_time = start + Duration::from_secs(32);
        for (verified_root, now, has_forged, expected) in [
            (Hash([2; 32]), start, false, false),
            (Hash([2; 32]), end_time, false, true),
            (root, start, false, true),
            (root, end_time, true, false),
        ] {
            let candidate = Some((root, end_time));
            let mut state = PollState { is_working: true, has_forged, candidate, round: Round(0) };
            assert_eq!(state.accepts_candidate(verified_root, now), expected);
        }
    }
}
