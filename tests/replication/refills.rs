//! Refills while the leader fails. No certificate is lost, and none is debited twice.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use meshpay_base::NodeKind;
use meshpay_ledger::Client;
use meshpay_ledger::wire::{Deposit, DepositId};
use meshpay_protocol::ledger::{AccountView, Action, Signed, SyncNonce, SyncRequest};
use meshpay_protocol::state::{Opening, Party};
use meshpay_protocol::{Amount, Identity};
use rustix::process::Signal;

use crate::cluster::Cluster;
use crate::process::wait_until;
use crate::workload::call_until_decided;

const FUNDS: Amount = Amount(1000);
const OPENING_DEPOSIT: Amount = Amount(100);
const REFILL_COUNT: u64 = 20;

async fn send_action(client: &Client, holder: &Identity, action: &Action) -> AccountView {
    let sign_request =
        || Signed::sign(holder, SyncRequest::new(SyncNonce(rand::random()), vec![action.clone()]));
    let view = call_until_decided(|| client.sync(holder, sign_request())).await;
    view.expect("a sync is never rejected").body
}

/// Opens a channel, and asks two replicas at once for each of [`REFILL_COUNT`] refills of one cent.
async fn refill_new_channel(clients: &[Client; 2], operator: &Identity) {
    let ends = [(); 2].map(|()| Identity::from_seed(&rand::random()));
    let [first, second] = (ends.each_ref()).map(|end| Party {
        key: end.key(),
        kind: NodeKind::Phone,
        deposit: OPENING_DEPOSIT,
    });
    let opening = Opening::new(first, second, 0);
    for end in &ends {
        let deposit = Deposit { id: DepositId(rand::random()), account: end.key(), amount: FUNDS };
        call_until_decided(|| clients[0].deposit(operator, deposit)).await.unwrap();
        let signature = end.sign(&opening.to_digest());
        send_action(&clients[0], end, &Action::Open { opening: opening.clone(), signature }).await;
    }
    let side = opening.find_side(&first.key).unwrap();
    for total_cents in 1..=REFILL_COUNT {
        let deposit = Amount(OPENING_DEPOSIT.0 + total_cents);
        let refill = Action::Refill { channel: opening.to_channel_id(), deposit };
        let views = tokio::join!(
            send_action(&clients[0], &ends[0], &refill),
            send_action(&clients[1], &ends[0], &refill)
        );
        for view in [views.0, views.1] {
            assert_eq!(view.channels[0].get_refill_totals()[side].0, total_cents);
            assert_eq!((view.balance, view.epoch), (FUNDS.checked_sub(deposit), None));
        }
        // A repeat of the refill would hide a lost one, so the peer's view checks the records.
        let query = Action::Refill { channel: opening.to_channel_id(), deposit: OPENING_DEPOSIT };
        let view = send_action(&clients[1], &ends[1], &query).await;
        assert_eq!(view.channels[0].get_refill_totals()[side].0, total_cents);
    }
}

#[test]
#[ignore = "slow"]
fn refills_survive_each_fault_of_the_leader() {
    let mut cluster = Cluster::start(3);
    let clients = [0, 1].map(|index| cluster.create_client(index));
    let (operator, runtime) = (cluster.operator.clone(), cluster.runtime.handle().clone());
    let (channel_count, is_stopped) = (AtomicU64::new(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let worker = scope.spawn(|| {
            while !is_stopped.load(Ordering::Relaxed) {
                runtime.block_on(refill_new_channel(&clients, &operator));
                channel_count.fetch_add(1, Ordering::Relaxed);
            }
        });
        let wait_for_channel = || {
            let old_count = channel_count.load(Ordering::Relaxed);
            wait_until("the refills of a channel have ended", || {
                worker.is_finished() || channel_count.load(Ordering::Relaxed) > old_count
            });
        };
        let leader = cluster.wait_until_healthy();
        cluster.kill(leader);
        wait_for_channel();
        cluster.erase_disk(leader);
        cluster.restart(leader);

        let leader = cluster.wait_until_healthy();
        cluster.get_process(leader).send_signal(Signal::STOP);
        wait_for_channel();
        cluster.get_process(leader).send_signal(Signal::CONT);

        cluster.cut_off(&[cluster.wait_until_healthy()]);
        wait_for_channel();
        cluster.cut_off(&[]);
        is_stopped.store(true, Ordering::Relaxed);
    });
    let audit = runtime.block_on(call_until_decided(|| clients[0].audit(&operator))).unwrap();
    let expected_cents = channel_count.into_inner() * (2 * OPENING_DEPOSIT.0 + REFILL_COUNT);
    assert!(audit.is_balanced() && audit.in_channels.0 == expected_cents, "{audit:?}");
}
