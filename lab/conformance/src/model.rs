//! Exhaustive searches over a [`World`]: every order of deliveries and requests, with a bounded
//! number of faults at every position. Each state must keep the promises, now and after healing.

mod absence_catalog;
mod answer_catalog;
mod catalog;
mod forgeries;
mod gateway_catalog;
mod history_catalog;
mod hub_channels;
mod recovery_catalog;
mod refill_catalog;
mod restore_catalog;
mod series_catalog;
mod split_catalog;
mod steps;
mod virtual_channels;
mod walk;

use meshpay_protocol::Experiments;
use stateright::{Checker, HasDiscoveries, Model as _, Property};

pub use self::catalog::{list_models, list_walk_models};
use self::forgeries::Forged;
use self::steps::{Fault, Request, Step};
use crate::{NodeIndex, Packet, Setup, Violation, World};

const PROMISES: &str = "the promises hold";
const PAID: &str = "an honest node sees a lock paid";

/// One search space.
#[derive(Clone)]
pub struct Model {
    pub name: &'static str,
    /// The most faults in one execution.
    pub fault_count: u8,
    setup: Setup,
    /// Runs before the search.
    prepare: fn(&mut World),
    /// Each script runs in order, and interleaves freely with everything else.
    scripts: Vec<Vec<Request>>,
    faults: Vec<Fault>,
    /// Whether several nodes may lose their disks. Money is then outside the guarantee.
    allows_several_losses: bool,
    /// Whether the model is trivial unless some execution pays.
    expects_payment: bool,
    /// Whether each state must also pass [`World::check_absences`]. In a walk, those after a fault
    /// must, and the last one always.
    checks_absences: bool,
    /// The node whose messages are lost until the healing.
    absent_node: Option<NodeIndex>,
    /// The messages that arrive at once, so that the search does not visit their orders.
    is_instant: fn(&Packet) -> bool,
    /// What each state of this model must keep beyond the promises.
    check_invariant: fn(&World) -> Result<(), Violation>,
}

/// The result of a search.
#[derive(Debug)]
pub struct Report {
    pub state_count: usize,
    pub max_depth: usize,
    /// Whether some execution pays a lock, so that the search was not trivial. It also holds for
    /// a model that must move no money.
    pub has_paid_execution: bool,
    pub counterexample: Option<Counterexample>,
}

/// An execution that breaks a promise.
#[derive(Debug)]
pub struct Counterexample {
    pub violation: Violation,
    pub steps: Vec<String>,
    /// The world after the steps, and after healing as far as it got.
    pub healed_world: World,
}

impl Counterexample {
    /// Heals `world`, which `steps` led to, with every message in flight lost.
    fn find(world: &World, steps: Vec<String>) -> Option<Self> {
        let mut healed_world = world.clone();
        healed_world.drop_packets();
        let result = healed_world.check_prompt_closes().and_then(|()| healed_world.heal());
        let absences = world.list_absences().into_iter().map(|absence| {
            let mut healed_world = world.clone();
            (healed_world.heal_after_absence(absence), healed_world, Some(format!("{absence:?}")))
        });
        let (result, healed_world, last_step) = std::iter::once((result, healed_world, None))
            .chain(absences)
            .find(|it| it.0.is_err())?;
        let steps = steps.into_iter().chain(last_step).collect();
        Some(Self { violation: result.err()?, steps, healed_world })
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    world: World,
    /// The index of the next request of each script.
    positions: Vec<u8>,
    remaining_fault_count: u8,
    /// Only one node loses its disk, since two are outside the guarantee.
    damaged_node: Option<NodeIndex>,
    /// The honest nodes that must sync with the ledger before more time passes (L2).
    due_nodes: Vec<NodeIndex>,
}

struct Search {
    model: Model,
    initial: World,
    forged: Forged,
}

impl Model {
    /// Sets the experiments of every node, such as a deliberate defect.
    #[must_use]
    pub fn with_experiments(mut self, experiments: Experiments) -> Self {
        self.setup.experiments = experiments;
        self
    }

    /// Adds [`World::check_absences`] to the checks of each state.
    #[must_use]
    pub fn with_absences(self) -> Self {
        Self { checks_absences: true, ..self }
    }

    fn with_invariant(self, check_invariant: fn(&World) -> Result<(), Violation>) -> Self {
        Self { check_invariant, ..self }
    }

    fn build_search(&self) -> Search {
        let mut initial = World::new(&self.setup);
        (self.prepare)(&mut initial);
        let forged = Forged::new(&initial, &self.faults);
        Search { model: self.clone(), initial, forged }
    }

    /// Visits every state, or stops at the first broken promise.
    pub fn check(&self, thread_count: usize) -> Report {
        Self::build_report(self.configure_checker(thread_count).spawn_bfs().join())
    }

    /// Visits the same states as [`check`](Self::check) in far less memory, since it keeps no frontier.
    /// Its counterexample may not be the shortest.
    pub fn check_depth_first(&self, thread_count: usize) -> Report {
        Self::build_report(self.configure_checker(thread_count).spawn_dfs().join())
    }

    /// Like [`check_depth_first`](Self::check_depth_first) on one thread, but stops after about
    /// `step_count` steps.
    pub fn check_first_steps(&self, step_count: usize) -> Report {
        let builder = self.configure_checker(1).target_state_count(step_count);
        Self::build_report(builder.spawn_dfs().join())
    }

    fn configure_checker(&self, thread_count: usize) -> stateright::CheckerBuilder<Search> {
        self.build_search().checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures)
    }

    fn build_report(checker: impl Checker<Search>) -> Report {
        let counterexample = checker.discovery(PROMISES).map(|path| {
            let world = path.last_state().world.clone();
            let describe =
                |(state, step): (State, Option<Step>)| Some(step?.describe(&state.world));
            let steps = path.into_vec().into_iter().filter_map(describe).collect();
            if let Err(violation) = (checker.model().model.check_invariant)(&world) {
                return Counterexample { violation, steps, healed_world: world };
            }
            Counterexample::find(&world, steps).expect("the search found a violation here")
        });
        Report {
            state_count: checker.unique_state_count(),
            max_depth: checker.max_depth(),
            has_paid_execution: checker.discovery(PAID).is_some(),
            counterexample,
        }
    }
}

impl stateright::Model for Search {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            world: self.initial.clone(),
            positions: vec![0; self.model.scripts.len()],
            remaining_fault_count: self.model.fault_count,
            damaged_node: None,
            due_nodes: Vec::new(),
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.list_free_steps(state, steps);
        if state.remaining_fault_count > 0 {
            for fault in &self.model.faults {
                self.list_fault_steps(state, fault, steps);
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let is_fault = step.is_fault();
        step.apply(&mut next);
        next.world.take_packets(|it| self.model.absent_node.is_some_and(|node| it.involves(node)));
        next.world.deliver_matching(self.model.is_instant);
        // A fault without an effect would only repeat the state with fewer faults left.
        if next == *state {
            return None;
        }
        next.remaining_fault_count -= u8::from(is_fault);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROMISES, |search: &Self, state: &State| {
                state.world.check_promises().is_ok()
                    && (search.model.check_invariant)(&state.world).is_ok()
                    && (!search.model.checks_absences || state.world.check_absences().is_ok())
            }),
            Property::sometimes(PAID, |search: &Self, state: &State| {
                !search.model.expects_payment || state.world.has_paid_lock()
            }),
        ]
    }
}
