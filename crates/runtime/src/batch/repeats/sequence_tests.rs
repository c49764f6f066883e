//! Random sequences of batches, single payments, boots and losses of the store, with slow, failed and recovered payments.

use std::collections::HashMap;

use meshpay_protocol::{NodeKey, PaymentId};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::Repeats;
use crate::batch::records::{EarlierPayment, RecordState, list_later_payees};
use crate::batch::{BatchName, Recipient};
use crate::model::{HistoryState, PayeeRecord};

const STEP_COUNT: usize = 30;
const PAYEES: [NodeKey; 3] = [NodeKey([1; 32]), NodeKey([2; 32]), NodeKey([3; 32])];
const DAY_S: u64 = 86_400;

#[derive(Clone)]
struct Command {
    name: BatchName,
    predecessors: Vec<BatchName>,
    payees: Vec<NodeKey>,
    amount_cents: u64,
    force: bool,
}

/// A payment that has started, whatever the store knows of it.
struct Attempt {
    /// The name of its batch, or its id.
    origin: String,
    id: PaymentId,
    payee: NodeKey,
    amount_cents: u64,
    deadline: u64,
    /// `None` while it runs.
    is_saved: Option<bool>,
    /// The losses of the store before its start.
    loss_count: usize,
    command: Option<Command>,
}

struct Simulation {
    rng: StdRng,
    time_s: u64,
    loss_count: usize,
    /// Whether the wallet has found out since its boot if it has lost history.
    is_verified: bool,
    history_length: u64,
    store: Vec<EarlierPayment>,
    attempts: Vec<Attempt>,
    log: Vec<String>,
}

impl Simulation {
    fn start_payment(&mut self, id: PaymentId, payee: NodeKey, command: Option<&Command>) {
        let memo = command.map(|it| it.name.to_string()).unwrap_or_default();
        let amount_cents = command.map_or(10, |it| it.amount_cents);
        self.attempts.push(Attempt {
            origin: if memo.is_empty() { id.to_string() } else { memo.clone() },
            id,
            payee,
            amount_cents,
            deadline: self.time_s + [30, DAY_S].choose(&mut self.rng).unwrap(),
            is_saved: None,
            loss_count: self.loss_count,
            command: command.cloned(),
        });
        self.log.push(format!("start {id} {memo:?} of {amount_cents} to {}", payee.0[0]));
        let (state, start_sequence) = (RecordState::Started, Some(self.history_length));
        let end_sequence = None;
        self.store.push(EarlierPayment {
            id,
            payee,
            amount_cents,
            memo,
            state,
            start_sequence,
            end_sequence,
        });
        if self.rng.random_bool(0.7) {
            self.end_payment(self.attempts.len() - 1);
        }
    }

    fn end_payment(&mut self, index: usize) {
        let (attempt, is_saved) = (&mut self.attempts[index], self.rng.random_bool(0.75));
        attempt.is_saved = Some(is_saved);
        self.log.push(format!("end {}, is_saved {is_saved}", attempt.id));
        let record = self.store.iter_mut().find(|it| it.id == attempt.id).unwrap();
        record.state = if is_saved { RecordState::Started } else { RecordState::Failed };
        record.end_sequence = Some(self.history_length);
        self.history_length += 1;
    }

    fn list_running_indices(&self) -> Vec<usize> {
        Vec::from_iter((0..self.attempts.len()).filter(|it| self.attempts[*it].is_saved.is_none()))
    }

    /// Records the receipt of the saved attempt `index`, unless the store has it. A channel keeps no `memo`.
    fn recover_payment(&mut self, index: usize, memo: String) {
        let Attempt { id, payee, amount_cents, is_saved, .. } = self.attempts[index];
        if is_saved == Some(true) && self.store.iter().all(|it| it.id != id) {
            self.log.push(format!("recover {id} {memo:?}"));
            let (state, end_sequence) = (RecordState::Recovered, Some(self.history_length));
            let start_sequence = None;
            self.store.push(EarlierPayment {
                id,
                payee,
                amount_cents,
                memo,
                state,
                start_sequence,
                end_sequence,
            });
            self.history_length += 1;
        }
    }

    /// Puts back a backup of a random age, or an empty store.
    fn lose_history(&mut self) {
        self.list_running_indices().into_iter().for_each(|index| self.end_payment(index));
        self.history_length = self.rng.random_range(0..=self.history_length);
        self.store.retain(|it| it.end_sequence < Some(self.history_length));
        self.loss_count += 1;
        self.is_verified = false;
        self.log.push(format!("keep {} entries", self.history_length));
    }

    fn get_history_state(&self) -> HistoryState {
        match (self.is_verified, self.loss_count) {
            (false, _) => HistoryState::Unverified,
            (true, 0) => HistoryState::Complete,
            (true, _) => HistoryState::Lost,
        }
    }

    fn list_payee_records(&self, payee: NodeKey) -> Vec<PayeeRecord> {
        let saved =
            self.attempts.iter().filter(|it| (it.payee, it.is_saved) == (payee, Some(true)));
        Vec::from_iter(saved.map(|it| PayeeRecord {
            id: it.id,
            amount_cents: Some(it.amount_cents),
            deadline: Some(it.deadline),
        }))
    }

    /// Applies the checks of a run. Returns the rows that it would start, or its refusal.
    fn check_command(&self, command: &Command) -> Result<Vec<(NodeKey, PaymentId)>, String> {
        let Command { name, predecessors, amount_cents, .. } = command;
        let (own, others): (Vec<_>, Vec<_>) =
            self.store.iter().cloned().partition(|it| it.memo == name.to_string());
        let is_due = |payee: &NodeKey| {
            let series_id = name.derive_ids(*payee, 0)[0].to_retry(0);
            !self.store.iter().any(|it| it.has_moved_money() && it.id.to_retry(0) == series_id)
        };
        let due = Vec::from_iter(command.payees.iter().copied().filter(is_due));
        let due_cents = HashMap::from_iter(due.iter().map(|payee| (*payee, *amount_cents)));
        let history = self.get_history_state();
        let mut repeats = Repeats::find(&due_cents, &others, predecessors, history);
        if let Some(refusal) = repeats.describe_refusal(predecessors) {
            return Err(refusal);
        }
        if command.force && history != HistoryState::Complete {
            for &payee in &command.payees {
                repeats.add_listed_predecessors(
                    payee,
                    &self.list_payee_records(payee),
                    predecessors,
                );
            }
        }
        if repeats.find_unknown_predecessor(predecessors).is_some() {
            return Err(String::new());
        }
        let later_payees = list_later_payees(&own, &others);
        let rows = due.into_iter().filter_map(|key| {
            let records = self.list_payee_records(key);
            let (address, amount_cents) = (String::new(), *amount_cents);
            let recipient = Recipient { name: String::new(), address, key, amount_cents };
            let has_record =
                |count: &u64| own.iter().any(|it| it.id == name.derive_ids(key, *count)[0]);
            let next_count = (0..STEP_COUNT as u64).rfind(has_record).map(|count| count + 1);
            let id =
                name.derive_ids(key, next_count.unwrap_or(later_payees.contains(&key).into()))[0];
            let is_accepted = history == HistoryState::Complete
                || repeats
                    .list_unconfirmed_records(&recipient, &records, name, predecessors)
                    .is_empty();
            is_accepted.then_some((key, id))
        });
        Ok(rows.collect())
    }

    /// Runs `command`, or else the one with the options that its refusal names.
    fn run_command(&mut self, mut command: Command) {
        // The first refusal may be of an unknown name, and name no option.
        for _ in 0..2 {
            let Err(refusal) = self.check_command(&command) else { break };
            let names = refusal.split(" --after ").skip(1);
            command.predecessors = names.map(|it| it.trim_matches('"').parse().unwrap()).collect();
        }
        let names = Vec::from_iter(command.predecessors.iter().map(BatchName::to_string));
        self.log.push(format!(
            "run {} after {names:?} at {} s, force {}, {:?}",
            command.name,
            self.time_s,
            command.force,
            self.get_history_state()
        ));
        let rows = self.check_command(&command);
        for (payee, id) in rows.unwrap_or_else(|it| panic!("{it}\n{}", self.log.join("\n"))) {
            let origin = command.name.to_string();
            let is_paid = |it: &Attempt| {
                it.origin == origin && (it.payee, it.is_saved) == (payee, Some(true))
            };
            match self.attempts.iter().position(is_paid) {
                Some(index) => self.recover_payment(index, origin),
                None => self.start_payment(id, payee, Some(&command)),
            }
        }
    }

    /// Whether the user has placed a predecessor of the attempt `index` after it, by running that batch for the same
    /// payee once the wallet could no longer know that it is the older one.
    fn has_confirmed_order(&self, index: usize, predecessors: &[BatchName]) -> bool {
        let attempt = &self.attempts[index];
        self.attempts[index + 1..].iter().any(|later| {
            later.payee == attempt.payee
                && later.loss_count > 0
                && later.command.is_some()
                && (later.amount_cents == attempt.amount_cents
                    || attempt.loss_count < self.loss_count)
                && predecessors.iter().any(|name| name.to_string() == later.origin)
        })
    }

    /// Repeats the command of each row that has paid or may pay, under a mistyped name. Returns their number.
    fn check_mistyped_reruns(&self) -> usize {
        let mut rerun_count = 0;
        for (index, attempt) in self.attempts.iter().enumerate() {
            let Some(command) = &attempt.command else { continue };
            if attempt.is_saved == Some(false)
                || self.has_confirmed_order(index, &command.predecessors)
            {
                continue;
            }
            let name = "mistyped".parse().unwrap();
            let rerun = Command { name, payees: vec![attempt.payee], ..command.clone() };
            let rows = self.check_command(&rerun).unwrap_or_default();
            assert!(rows.is_empty(), "{} is paid again:\n{}", attempt.id, self.log.join("\n"));
            rerun_count += 1;
        }
        rerun_count
    }

    fn execute_random_step(&mut self) {
        let rng = &mut self.rng;
        match rng.random_range(0..13) {
            0..5 => {
                let number = rng.random_range(1..6);
                let name: BatchName = format!("week {number}").parse().unwrap();
                let origins = self.attempts.iter().map(|it| it.origin.clone());
                let predecessor_count = rng.random_range(0..3);
                let names =
                    origins.chain([format!("week {}", number - 1)]).sample(rng, predecessor_count);
                let names = names.into_iter().filter(|it| *it != name.to_string());
                let command = Command {
                    predecessors: names.map(|it| it.parse().unwrap()).collect(),
                    name,
                    payees: PAYEES.into_iter().filter(|_| rng.random_bool(0.7)).collect(),
                    amount_cents: if number == 3 { 12 } else { 10 },
                    force: rng.random_bool(0.8),
                };
                self.run_command(command);
            }
            5 => {
                let (id, payee) = (PaymentId(rng.random()), *PAYEES.choose(rng).unwrap());
                self.start_payment(id, payee, None);
            }
            6 | 7 => {
                if let Some(&index) = self.list_running_indices().choose(&mut self.rng) {
                    self.end_payment(index);
                }
            }
            8 if rng.random_bool(0.5) => self.lose_history(),
            9 => {
                if let Some(index) = (0..self.attempts.len()).choose(rng) {
                    self.recover_payment(index, String::new());
                }
            }
            10 => self.is_verified = !self.is_verified,
            _ => self.time_s += [60, 3 * DAY_S].choose(rng).unwrap(),
        }
    }
}

fn check_sequences(seeds: impl Iterator<Item = u64> + Clone) {
    let mut rerun_count = 0;
    for seed in seeds.clone() {
        let mut simulation = Simulation {
            rng: StdRng::seed_from_u64(seed),
            time_s: 10 * DAY_S,
            loss_count: 0,
            is_verified: seed % 2 == 0,
            history_length: 0,
            store: Vec::new(),
            attempts: Vec::new(),
            log: vec![format!("seed {seed}")],
        };
        for step in 1..=STEP_COUNT {
            simulation.execute_random_step();
            if step % 10 == 0 {
                rerun_count += simulation.check_mistyped_reruns();
            }
        }
    }
    assert!(rerun_count > 5 * seeds.count(), "only {rerun_count} rows were paid");
}

#[test]
fn no_command_pays_a_recipient_again_under_a_mistyped_name() {
    // In sequence 861, a refusal names a recovered payment's id beside its batch.
    check_sequences((0..100).chain([861]));
}

#[test]
#[ignore = "slow"]
fn no_command_pays_a_recipient_again_in_further_sequences() {
    check_sequences(100..400);
}
