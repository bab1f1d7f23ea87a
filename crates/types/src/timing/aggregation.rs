//! The times of the proof trees. `hop_ms` is the one-way delay that a plan assumes.

use super::Timing;
use crate::RetryPolicy;

impl Timing {
    /// The longest proving job: one interval, less a margin for the granularity of the CPU clock.
    /// Short slots keep the default's limit, because no merge fits into their intervals.
    pub fn max_job_ms(self) -> u64 {
        self.interval_ms().max(Self::DEFAULT.interval_ms()) - 5
    }

    /// How long after the slot's end a confirm job may end. It allows one level of jobs over votes
    /// that were released at the end of the slot, so a late confirm round costs only its lateness.
    pub fn max_confirm_job_overrun_ms(self) -> u64 {
        self.max_job_ms() + 105
    }

    /// The assumed time from the slot's start to signed votes, and from a certificate to signed
    /// confirm votes: message exchanges, an fsync and the signatures.
    pub const fn signing_delay_ms(hop_ms: u64) -> u64 {
        80 + 2 * hop_ms
    }

    /// How long a node waits for a partial of a live node beyond its planned arrival.
    pub const fn input_timeout_ms(hop_ms: u64) -> u64 {
        300 + 2 * hop_ms
    }

    /// The time from signed votes until a tree that should need `predicted_ms` counts as failed.
    pub const fn tree_timeout_ms(predicted_ms: u64, hop_ms: u64) -> u64 {
        predicted_ms * 135 / 100 + Self::input_timeout_ms(hop_ms)
    }

    /// How long a top proof waits while other proofs of its level go to their mergers. Its broadcast
    /// would otherwise delay those on every link and in every verifier queue.
    pub const UNMERGED_PROOF_DELAY_MS: u64 = 120;

    /// How long the second prover of a top job waits for the proof of the first.
    pub const fn backup_broadcast_delay_ms(hop_ms: u64) -> u64 {
        90 + hop_ms
    }

    /// The time between fallback levels, in which the previous level is sent and verified. A relay
    /// tree takes about eight times `proof_ms`, the time of one copy.
    pub const fn fallback_step_ms(hop_ms: u64, proof_ms: u64) -> u64 {
        200 + hop_ms + 8 * proof_ms
    }

    /// The time after which an announced partial that needs `transit_ms` counts as lost.
    pub const fn partial_loss_timeout_ms(transit_ms: u64) -> u64 {
        150 + transit_ms
    }

    /// The longest loss timeout that a receiver accepts from an announcer, if one copy of a proof
    /// takes `proof_ms`.
    pub const fn max_partial_loss_timeout_ms(self, proof_ms: u64) -> u64 {
        self.slot_ms() / 2 + 3 * proof_ms
    }

    /// The pulls of a lost partial: one announcer at first, and twice as many after each timeout.
    pub const fn partial_pull_policy(hop_ms: u64) -> RetryPolicy {
        let timeout_ms = Self::input_timeout_ms(hop_ms);
        RetryPolicy {
            initial_timeout_ms: timeout_ms,
            max_timeout_ms: timeout_ms,
            initial_fanout: 1,
            max_fanout: usize::MAX,
        }
    }

    /// The latest predicted justification that a validator set is admitted with. A certificate after
    /// the slot's end finalizes nothing, and the prediction omits the network's delay.
    pub const fn max_justification_offset_ms(self) -> u64 {
        self.scale_to_slot(3_600)
    }

    /// A root proof that is predicted later than this has too little slack for CPU contention.
    pub const fn root_target_ms(self) -> u64 {
        self.scale_to_slot(2_800)
    }

    /// How long after the slot's end a slow link may carry confirm partials: less than a leaf job.
    pub const MAX_CONFIRM_OVERRUN_MS: u64 = 400;
}
