//! Clients that record what the ledger has acknowledged, and the check of that record.
//!
//! In each round a client deposits into a new account, and then asks two replicas at once to withdraw
//! all of it, under different ids. It repeats each command until it has a signed answer.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_ledger::wire::{Adjustment, AdjustmentKind, Cause, Deposit, DepositId};
use meshpay_ledger::{Client, ClientError};
use meshpay_protocol::ledger::{Signed, SyncNonce, SyncRequest};
use meshpay_protocol::{Amount, Identity, NodeKey};
use tokio::task::JoinHandle;

use crate::cluster::Cluster;
use crate::process::{TIMEOUT, wait_until};

const CLIENT_COUNT: usize = 12;
const AMOUNT: Amount = Amount(700);
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// What the ledger has answered in one round.
#[derive(Clone, Debug)]
struct Round {
    account: NodeKey,
    deposit_id: DepositId,
    paid_withdrawals: Vec<DepositId>,
    /// The balances in signed views after the deposit and after the withdrawals.
    balances: [Option<Amount>; 2],
    /// The times of the previous view of this client, and of those two.
    times: [Timestamp; 3],
}

pub struct Workload {
    rounds: Arc<Mutex<Vec<Round>>>,
    is_stopped: Arc<AtomicBool>,
    tasks: Vec<JoinHandle<()>>,
}

/// Repeats `call` until the ledger has decided it.
pub async fn call_until_decided<T, F: Future<Output = Result<T, ClientError>>>(
    call: impl Fn() -> F,
) -> Option<T> {
    let repeat = async {
        loop {
            match call().await {
                Ok(value) => return Some(value),
                Err(ClientError::Rejected(_)) => return None,
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    };
    tokio::time::timeout(TIMEOUT, repeat).await.expect("the ledger did not answer again")
}

async fn run_round(clients: &[Client; 2], operator: &Identity, previous_time: Timestamp) -> Round {
    let holder = &Identity::from_seed(&rand::random());
    let deposit = Deposit { id: DepositId(rand::random()), account: holder.key(), amount: AMOUNT };
    let fetch_view = || async {
        let sign = || Signed::sign(holder, SyncRequest::new(SyncNonce(rand::random()), Vec::new()));
        let view = call_until_decided(|| clients[1].sync(holder, sign()))
            .await
            .expect("a sync is never rejected");
        assert!(view.signer == operator.key() && view.verify());
        view.body
    };
    let withdraw = |index: usize| async move {
        let (id, kind) = (DepositId(rand::random()), AdjustmentKind::Withdrawal);
        let adjustment =
            Adjustment { id, account: holder.key(), amount: AMOUNT, kind, note: String::new() };
        call_until_decided(|| clients[index].adjust(operator, adjustment.clone())).await.map(|_| id)
    };
    call_until_decided(|| clients[0].deposit(operator, deposit))
        .await
        .expect("a deposit is never rejected");
    let funded = fetch_view().await;
    let (first, second) = tokio::join!(withdraw(0), withdraw(1));
    let emptied = fetch_view().await;
    Round {
        account: holder.key(),
        deposit_id: deposit.id,
        paid_withdrawals: first.into_iter().chain(second).collect(),
        balances: [funded.balance, emptied.balance],
        times: [previous_time, funded.time, emptied.time],
    }
}

impl Workload {
    pub fn start(cluster: &Cluster) -> Self {
        let (rounds, is_stopped) =
            (Arc::<Mutex<Vec<Round>>>::default(), Arc::<AtomicBool>::default());
        let tasks = (0..CLIENT_COUNT).map(|index| {
            let clients = [index, index + 1].map(|it| cluster.create_client(it));
            let (operator, rounds, is_stopped) =
                (cluster.operator.clone(), rounds.clone(), is_stopped.clone());
            cluster.runtime.spawn(async move {
                let mut time = Timestamp(0);
                while !is_stopped.load(Ordering::Relaxed) {
                    let round = run_round(&clients, &operator, time).await;
                    time = round.times[2];
                    rounds.lock().unwrap().push(round);
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            })
        });
        Self { tasks: tasks.collect(), rounds, is_stopped }
    }

    /// Waits until a round has run completely after this call.
    #[track_caller]
    pub fn wait_for_progress(&self) {
        let expected = self.rounds.lock().unwrap().len() + 2 * CLIENT_COUNT;
        wait_until("the clients make progress", || self.rounds.lock().unwrap().len() >= expected);
    }

    /// Lets the running rounds end, and compares every answer with the rules and with the ledger's books.
    pub fn check_record(self, cluster: &Cluster) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.tasks.into_iter().for_each(|task| cluster.runtime.block_on(task).unwrap());
        let rounds = self.rounds.lock().unwrap().clone();
        let (client, operator) = (cluster.create_client(0), &cluster.operator);
        let statements = cluster.runtime.block_on(async {
            let mut statements = Vec::new();
            for chunk in rounds.chunks(64) {
                let calls = chunk
                    .iter()
                    .map(|it| call_until_decided(|| client.get_statement(operator, it.account)));
                statements.extend(futures_util::future::join_all(calls).await);
            }
            statements
        });
        let causes = Vec::from_iter(statements.into_iter().map(|statement| {
            Vec::from_iter(statement.into_iter().flat_map(|it| it.entries).map(|entry| entry.cause))
        }));
        for (round, causes) in rounds.iter().zip(&causes) {
            let withdrawals = round.paid_withdrawals.iter();
            let withdrawals = withdrawals
                .map(|id| Cause::Adjustment(*id, AdjustmentKind::Withdrawal, String::new()));
            let expected =
                Vec::from_iter([Cause::Deposit(round.deposit_id)].into_iter().chain(withdrawals));
            assert_eq!(*causes, expected, "the statement differs from the acknowledged commands");
        }
        for round in &rounds {
            assert_eq!(round.paid_withdrawals.len(), 1, "the money was not paid once: {round:?}");
            assert_eq!(
                round.balances,
                [Some(AMOUNT), Some(Amount::ZERO)],
                "a view is stale: {round:?}"
            );
            assert!(round.times.is_sorted(), "the time went back: {round:?}");
        }
        let audit =
            cluster.runtime.block_on(call_until_decided(|| client.audit(operator))).unwrap();
        let total =
            Amount(AMOUNT.0 * BTreeSet::from_iter(rounds.iter().map(|it| it.account)).len() as u64);
        assert!(
            audit.is_balanced() && (audit.supply, audit.withdrawn) == (total, total),
            "{audit:?}, expected {total}"
        );
        eprintln!("checked {} rounds", rounds.len());
    }
}
