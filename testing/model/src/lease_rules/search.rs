//! A search that continues from one state of each class that it has reached. Independent random
//! runs rarely get through the 20 or more steps of a counterexample.

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    ops::Range,
    rc::Rc,
};

use rand::{Rng as _, SeedableRng as _, rngs::StdRng, seq::IndexedRandom as _};

use super::{
    LeaseRuleModel,
    campaign::Campaign,
    network::{Network, Step},
};

/// A campaign ends when it has made this many moves for each class, or `MAX_MOVE_COUNT` in all.
const MOVES_PER_CLASS: usize = 60;
const MIN_MOVE_COUNT: usize = 1_000;
const MAX_MOVE_COUNT: usize = 60_000;
/// The moves that follow each choice of a stored state.
const MOVES_PER_RUN: usize = 3;

/// The result of a search.
#[derive(Debug, Default)]
pub struct LeaseSearchResult {
    /// The moves that were made, each of a few steps.
    pub move_count: usize,
    /// The classes of states that were reached, summed over all campaigns.
    pub class_count: usize,
    /// The moves after which two processes of one node had signed, so that a conflict was possible.
    pub shared_signer_state_count: usize,
    /// The campaign's seed, the conflict, and steps of which none can be left out.
    pub counterexample: Option<String>,
}

#[derive(Clone)]
struct Execution<'a> {
    network: Network<'a>,
    /// The steps of each move.
    moves: Vec<Rc<[Step]>>,
}

impl Execution<'_> {
    fn apply_move(&mut self, steps: Vec<Step>) {
        steps.iter().for_each(|step| self.network.apply_step(*step));
        self.moves.push(steps.into());
    }

    fn has_shared_signer(&self) -> bool {
        let mut nodes = self.network.nodes.iter();
        nodes.any(|node| node.signatures.iter().any(|entry| entry.0 != node.signatures[0].0))
    }
}

impl LeaseRuleModel {
    /// Runs one campaign for each of `seeds`, until one finds conflicting signatures.
    pub fn search_conflicts(&self, seeds: Range<u64>) -> LeaseSearchResult {
        let mut result = LeaseSearchResult::default();
        for seed in seeds {
            if let Some(steps) = self.run_campaign(seed, &mut result) {
                result.counterexample = Some(format!("seed {seed}: {}", self.format_steps(steps)));
                break;
            }
        }
        result
    }

    fn run_campaign(&self, seed: u64, result: &mut LeaseSearchResult) -> Option<Vec<Step>> {
        let mut campaign = Campaign::new(self, StdRng::seed_from_u64(seed));
        let mut initial = Execution { network: Network::new(self), moves: Vec::new() };
        initial.apply_move(campaign.list_initial_steps());
        let (mut executions, mut indexes) = (vec![initial], HashMap::new());
        let mut indexes_by_risk = BTreeMap::<u64, Vec<usize>>::new();
        let mut move_count = 0;
        while move_count
            < (MOVES_PER_CLASS * executions.len()).clamp(MIN_MOVE_COUNT, MAX_MOVE_COUNT)
        {
            let rng = &mut campaign.rng;
            let index = match rng.random_range(0..3) {
                0 => rng.random_range(0..executions.len()),
                // New classes are the deepest, and have had the fewest moves.
                1 => rng.random_range(executions.len() * 7 / 8..executions.len()),
                _ => {
                    let riskiest = indexes_by_risk.values().rev().find(|_| rng.random_bool(0.7));
                    riskiest.and_then(|indexes| indexes.choose(rng)).copied().unwrap_or(0)
                }
            };
            let mut execution = executions[index].clone();
            for _ in 0..MOVES_PER_RUN {
                execution.apply_move(campaign.draw_steps(&execution.network));
                (move_count, result.move_count) = (move_count + 1, result.move_count + 1);
                if execution.network.conflict.is_some() {
                    return Some(execution.moves.concat());
                }
                result.shared_signer_state_count += usize::from(execution.has_shared_signer());
                match indexes.entry(campaign.classify_state(&execution.network)) {
                    Entry::Vacant(entry) => {
                        entry.insert(executions.len());
                        let risk = campaign.compute_risk(&execution.network);
                        indexes_by_risk.entry(risk).or_default().push(executions.len());
                        executions.push(execution.clone());
                        result.class_count += 1;
                    }
                    // The states of a class differ in their nonces and messages, so they take turns.
                    Entry::Occupied(entry) => {
                        let stored = &mut executions[*entry.get()];
                        if execution.moves.len() <= stored.moves.len()
                            || campaign.rng.random_ratio(1, 16)
                        {
                            *stored = execution.clone();
                        }
                    }
                }
            }
        }
        None
    }

    fn replay_steps(&self, steps: &[Step]) -> Option<String> {
        let mut network = Network::new(self);
        steps.iter().for_each(|step| network.apply_step(*step));
        network.conflict
    }

    /// Removes the steps that the conflict does not need, and lists the others.
    fn format_steps(&self, mut steps: Vec<Step>) -> String {
        let mut previous_count = usize::MAX;
        while steps.len() < previous_count {
            previous_count = steps.len();
            for index in (0..previous_count).rev() {
                let step = steps.remove(index);
                if self.replay_steps(&steps).is_none() {
                    steps.insert(index, step);
                }
            }
        }
        let conflict = self.replay_steps(&steps).expect("the remaining steps keep the conflict");
        steps.iter().fold(conflict, |text, (id, action)| format!("{text}\n    {id:?}: {action:?}"))
    }
}
