//! The size limit of a proving job, and the packing of inputs under it. The planner and the
//! running rounds share this, so that predictions and execution agree.

use slotfin_types::{ChainSpec, JobShape, ProverProfile};

/// The most raw votes and children of a job for which the cost model was fitted.
const MAX_RAW_VOTES: usize = 2_048;
pub(crate) const MAX_CHILDREN: usize = 8;

/// The cost of jobs on a prover of a given speed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct JobCost {
    pub profile: ProverProfile,
    pub job_time_percent: u16,
    pub max_job_ms: u64,
}

/// One of the consecutive jobs that merge a certificate's partials into the root proof.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct RootJob {
    /// Indexes into the partials, followed by the outputs of the earlier jobs.
    pub input_indexes: Vec<usize>,
    pub shape: JobShape,
    pub duration_ms: f64,
}

/// The shape of a job whose only input is `vote_count` raw votes.
pub(crate) fn make_leaf_shape(vote_count: usize) -> JobShape {
    JobShape { raw_votes: vote_count, ..JobShape::default() }
}

/// The shape of a job whose only input is the output of `job`.
pub(crate) fn make_parent_shape(job: JobShape) -> JobShape {
    JobShape {
        raw_votes: 0,
        children: 1,
        signers_in_children: job.raw_votes + job.signers_in_children,
        depth: job.depth.saturating_add(1),
    }
}

/// The shape of a job that has the inputs of both `left` and `right`.
pub(crate) fn combine_shapes(left: JobShape, right: JobShape) -> JobShape {
    JobShape {
        raw_votes: left.raw_votes + right.raw_votes,
        children: left.children + right.children,
        signers_in_children: left.signers_in_children + right.signers_in_children,
        depth: left.depth.max(right.depth),
    }
}

impl JobCost {
    /// The cost on a prover that runs at the profile's speed.
    pub fn from_spec(spec: &ChainSpec) -> Self {
        let max_job_ms = spec.clock.timing.max_job_ms();
        Self { profile: spec.genesis.prover_profile, job_time_percent: 100, max_job_ms }
    }

    pub fn estimate_ms(self, shape: JobShape) -> f64 {
        self.profile.estimate_job_ms(shape) * f64::from(self.job_time_percent) / 100.0
    }

    pub fn is_within_limit(self, shape: JobShape) -> bool {
        shape.raw_votes <= MAX_RAW_VOTES
            && shape.children <= MAX_CHILDREN
            && self.estimate_ms(shape) <= self.max_job_ms as f64
    }

    /// The number of votes in the largest leaf; 0 if no leaf is within the limit.
    pub fn find_max_leaf_size(self) -> usize {
        (0..=MAX_RAW_VOTES.ilog2()).rev().fold(0, |size, bit| {
            let larger_size = size | 1 << bit;
            if self.is_within_limit(make_leaf_shape(larger_size)) { larger_size } else { size }
        })
    }

    /// The jobs that merge `partials`, each given as the shape of a job over it alone, into one
    /// proof. `None` if that needs a job beyond the limit.
    pub fn schedule_root(self, partials: impl Iterator<Item = JobShape>) -> Option<Vec<RootJob>> {
        let mut remaining: Vec<(usize, JobShape)> = partials.enumerate().collect();
        let partial_count = remaining.len();
        let mut jobs = Vec::new();
        while remaining.len() > 1 {
            remaining.sort_by_key(|(_, input)| input.raw_votes + input.signers_in_children);
            let (last_index, shape) = remaining
                .iter()
                .scan(JobShape::default(), |shape, (_, input)| {
                    *shape = combine_shapes(*shape, *input);
                    self.is_within_limit(*shape).then_some(*shape)
                })
                .enumerate()
                .skip(1)
                .last()?;
            let input_indexes = remaining.drain(..=last_index).map(|(index, _)| index).collect();
            remaining.push((partial_count + jobs.len(), make_parent_shape(shape)));
            jobs.push(RootJob { input_indexes, shape, duration_ms: self.estimate_ms(shape) });
        }
        Some(jobs)
    }
}
