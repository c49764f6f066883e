//! Seeded random executions of a model, for more faults and requests than a search can exhaust.

use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use stateright::Model as _;

use super::steps::Step;
use super::{Counterexample, Model, Search, State};

const MAX_STEP_COUNT: usize = 400;
/// Healing costs far more than a step, so only this share of the states is checked.
const CHECK_PROBABILITY: f64 = 0.05;

impl Model {
    /// Runs each seed on live and on carried channels, in parallel. Returns the lowest seed that breaks
    /// a promise.
    pub fn run_walks(&self, seeds: Range<u64>) -> Option<(u64, Counterexample)> {
        let (live, mut carried) = (self.build_search(), self.build_search());
        carried.initial.set_all_unreachable();
        let run_both = |seed| Some((seed, live.run_walk(seed).or_else(|| carried.run_walk(seed))?));
        seeds.into_par_iter().find_map_first(run_both)
    }
}

/// The odds of one execution. They vary widely, so that each script runs early in some executions
/// and late in others.
struct Weights {
    scripts: Vec<f64>,
    fault_probability: f64,
}

impl Search {
    fn run_walk(&self, seed: u64) -> Option<Counterexample> {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let weights = Weights {
            scripts: self
                .model
                .scripts
                .iter()
                .map(|_| 10f64.powf(random.random_range(-2.5..0.5)))
                .collect(),
            fault_probability: random.random_range(0.02..0.3),
        };
        let mut state = self.init_states().remove(0);
        state.world = state.world.clone_with_empty_cache();
        let mut steps = Vec::new();
        for _ in 0..MAX_STEP_COUNT {
            let Some(step) = self.choose_step(&state, &weights, random) else { break };
            let (description, is_fault) = (step.describe(&state.world), step.is_fault());
            let Some(next) = self.next_state(&state, step) else { continue };
            state = next;
            steps.push(description);
            if is_fault && self.model.checks_absences && state.world.check_absences().is_err() {
                break;
            }
            if random.random_bool(CHECK_PROBABILITY) && state.world.check_promises().is_err() {
                break;
            }
        }
        Counterexample::find(&state.world, steps)
    }

    fn choose_step(
        &self,
        state: &State,
        weights: &Weights,
        random: &mut ChaCha8Rng,
    ) -> Option<Step> {
        let mut steps = Vec::new();
        if state.remaining_fault_count > 0 && random.random_bool(weights.fault_probability) {
            self.list_fault_steps(state, self.model.faults.choose(random)?, &mut steps);
        }
        if steps.is_empty() {
            self.list_free_steps(state, &mut steps);
        }
        let get_weight = |step: &Step| match step {
            Step::Request { script, .. } => weights.scripts[*script],
            Step::Repeat(_) => 0.05,
            _ => 1.0,
        };
        steps.choose_weighted(random, get_weight).ok().cloned()
    }
}
