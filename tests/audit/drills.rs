//! Faults that must stop no payment, applied to an otherwise healthy network before the load.

use std::sync::Arc;
use std::time::Duration;

use meshpay_protocol::NodeKey;
use meshpay_runtime::Config;
use meshpay_runtime::model::{ChannelPhase, PayRequest, PaymentStatus, ReservationPhase, Wait};
use rustix::process::Signal;
use tokio::task::{JoinHandle, JoinSet};

use crate::clients::{create_invoice, pay_order};
use crate::faults::{EPOCH_OFFSET_S, WEEK_S, correct_clock};
use crate::network::{NODE_COUNT, Network, list_peers};
use crate::process::TIMEOUT;
use crate::record::Order;
use crate::reservations::{Beneficiary, close_reservations, list_reservations, open_reservation};

const AMOUNT_CENTS: u64 = 20;
const MAX_SETUP_COUNT: usize = 10;

/// Phones that share a link but no channel.
const CUSTOMER: usize = 4;
const VENDOR: usize = 5;
const OTHER_CUSTOMER: usize = 6;

pub async fn run_drills(network: &Arc<Network>) {
    pay_with_wrong_clocks(network).await;
    abandon_payment(network).await;
    pay_without_relays(network).await;
}

async fn create_till_invoice(network: &Network, payee: usize) -> Option<usize> {
    let index = create_invoice(network, payee, AMOUNT_CENTS, TIMEOUT.as_secs(), TIMEOUT).await;
    Some(index.expect("a running node creates an invoice"))
}

/// Returns an order for the invoice at `invoice_index` or the address of `payee`, which must be
/// saved.
fn build_order(
    network: &Network,
    [payer, payee]: [usize; 2],
    invoice_index: Option<usize>,
) -> Order {
    let target = match invoice_index {
        Some(index) => network.lock_record().invoices[index].views[0].text.clone().unwrap(),
        None => network.nodes[payee].address.clone(),
    };
    let id = format!("{:032x}", rand::random::<u128>());
    let request = PayRequest {
        amount_cents: Some(AMOUNT_CENTS),
        max_fee_cents: Some(50),
        timeout_ms: Some(60_000),
        wait: Some(Wait::Final),
        is_first: true,
        ..PayRequest::new(id.parse().unwrap(), target)
    };
    let (amount_cents, calls) = (AMOUNT_CENTS, Vec::new());
    Order {
        payer,
        payee,
        amount_cents,
        invoice_index,
        request,
        must_succeed: true,
        may_be_forgotten: false,
        calls,
    }
}

async fn expect_payment(network: Arc<Network>, ends: [usize; 2], has_invoice: bool) {
    let invoice_index =
        if has_invoice { create_till_invoice(&network, ends[1]).await } else { None };
    pay_order(&network, build_order(&network, ends, invoice_index), false, TIMEOUT).await;
}

/// Has the customer pay an invoice of the vendor, and asserts that a reservation paid it.
async fn expect_reserved_payment(network: &Arc<Network>) {
    let invoice_index = create_till_invoice(network, VENDOR).await;
    let order = build_order(network, [CUSTOMER, VENDOR], invoice_index);
    let index = pay_order(network, order, false, TIMEOUT).await;
    let payment = network.lock_record().orders[index].iter_answers().next_back().cloned();
    let payment = payment.expect("the customer answers");
    assert!(
        payment.status == PaymentStatus::Saved && payment.reservation_id.is_some(),
        "expected a payment from the reservation, got {payment:?}"
    );
}

async fn restart_node(network: &Network, index: usize) {
    let node = &network.nodes[index];
    network.kill_service(&node.service);
    node.service.start();
    network.expect_progress(&format!("node {index} has started"), || node.is_running()).await;
}

/// The edit lasts for one boot.
async fn restart_with_config(network: &Network, index: usize, edit: impl FnOnce(&mut Config)) {
    let home = &network.nodes[index].home;
    let [original, mut config] = [(); 2].map(|()| home.read_config().unwrap());
    edit(&mut config);
    home.write_config(&config).unwrap();
    restart_node(network, index).await;
    home.write_config(&original).unwrap();
}

/// Returns whether `node` answers, and has no lock or pending state except with `peer_keys`.
async fn is_unlocked(network: &Network, node: usize, peer_keys: &[NodeKey]) -> bool {
    network.nodes[node].client.list_channels().await.is_ok_and(|channels| {
        let mut channels = channels.iter().filter(|it| !peer_keys.contains(&it.peer_key));
        channels.all(|it| it.phase == ChannelPhase::Open && it.locks.is_empty() && !it.is_pending)
    })
}

/// Returns the invoice and the call of a payment whose last lock is signed, with its payee paused.
/// A relay that has noticed the pause rightly signs nothing, and the payment is then made anew.
async fn lock_toward_paused_payee(network: &Arc<Network>) -> (Option<usize>, JoinHandle<usize>) {
    let (payee, relay) = (&network.nodes[VENDOR], list_peers(VENDOR)[0]);
    let payee_key = payee.client.get_info().await.unwrap().key;
    let has_last_lock = || async {
        let channels = network.nodes[relay].client.list_channels().await.unwrap_or_default();
        channels.iter().any(|channel| channel.peer_key == payee_key && !channel.locks.is_empty())
    };
    for _ in 0..MAX_SETUP_COUNT {
        expect_payment(network.clone(), [CUSTOMER, VENDOR], true).await;
        network.expect_progress("the relay is idle", || is_unlocked(network, relay, &[])).await;
        let invoice_index = create_till_invoice(network, VENDOR).await;
        let mut order = build_order(network, [CUSTOMER, VENDOR], invoice_index);
        (order.must_succeed, order.request.timeout_ms) = (false, Some(6_000));
        order.request.skips_reservations = true;
        // A frame in flight would show the pause to the relay.
        tokio::time::sleep(Duration::from_secs(3)).await;
        payee.service.stop().await;
        let shared_network = network.clone();
        let call =
            tokio::spawn(async move { pay_order(&shared_network, order, false, TIMEOUT).await });
        let is_decided = || async { has_last_lock().await || call.is_finished() };
        network.expect_progress("the relay has signed or refused the last lock", is_decided).await;
        if has_last_lock().await {
            return (invoice_index, call);
        }
        let index = call.await.unwrap();
        let failure =
            network.lock_record().orders[index].iter_answers().find_map(|it| it.failure.clone());
        let failure = failure.expect("a payment to a paused payee fails");
        assert!(
            failure.message.starts_with("No answer from the payee reached relay"),
            "{failure:?}"
        );
        assert_eq!(failure.locked_cents, Some(0));
        println!("the relay noticed the pause; repeating the set-up");
        payee.service.send_signal(Signal::CONT);
    }
    panic!("the relay signed the last lock of none of {MAX_SETUP_COUNT} payments");
}

/// Kills a payer between its lock and its secret. While it stays away, every hop but its own must
/// come free, and another customer must be able to pay the same invoice.
async fn abandon_payment(network: &Arc<Network>) {
    let (payer, payee) = (&network.nodes[CUSTOMER], &network.nodes[VENDOR]);
    restart_with_config(network, CUSTOMER, |config| config.grace_period_s = Some(1)).await;
    let payer_keys = [payer.client.get_info().await.unwrap().key];
    let (invoice_index, call) = lock_toward_paused_payee(network).await;
    network.kill_service(&payer.service);
    payee.service.send_signal(Signal::CONT);
    for node in (0..NODE_COUNT).rev().filter(|&node| node != CUSTOMER) {
        let description = format!("node {node} holds no lock but that of the absent payer");
        network.expect_progress(&description, || is_unlocked(network, node, &payer_keys)).await;
    }
    let order = build_order(network, [OTHER_CUSTOMER, VENDOR], invoice_index);
    pay_order(network, order, false, TIMEOUT).await;
    restart_node(network, CUSTOMER).await;
    call.await.unwrap();
}

/// Reserves money, kills every other node, restarts the customer, and pays over the direct link. Pays again
/// after the vendor and the others have restarted, and once more without the others.
async fn pay_without_relays(network: &Arc<Network>) {
    let is_reserved = || async {
        let views = list_reservations(network, CUSTOMER).await.unwrap_or_default();
        if views.is_empty() {
            let vendor = Beneficiary { node: VENDOR, is_hub: false };
            open_reservation(network, CUSTOMER, vendor, 10 * AMOUNT_CENTS).await;
        }
        views.iter().any(|view| view.phase == ReservationPhase::Open)
    };
    network.expect_progress("a reservation is open", is_reserved).await;
    let others = (0..NODE_COUNT).filter(|node| ![CUSTOMER, VENDOR].contains(node));
    others.clone().for_each(|node| network.kill_service(&network.nodes[node].service));
    restart_node(network, CUSTOMER).await;
    expect_reserved_payment(network).await;
    // A restarted vendor waits for its kiosk (V3).
    for node in [VENDOR].into_iter().chain(others.clone()) {
        restart_node(network, node).await;
    }
    expect_payment(network.clone(), [CUSTOMER, VENDOR], true).await;
    network.expect_progress("the vendor has resumed", || is_unlocked(network, VENDOR, &[])).await;
    others.clone().for_each(|node| network.kill_service(&network.nodes[node].service));
    expect_reserved_payment(network).await;
    for node in others {
        restart_node(network, node).await;
    }
    // Both ends may lose their disks under the load, which would exceed the guarantee.
    let is_closed = || close_reservations(network, CUSTOMER, |_| true);
    network.expect_progress("the reservation is closed", is_closed).await;
}

/// Boots every node a week ahead, a week behind or at 1970, with the ledger down, and has each pay
/// another.
async fn pay_with_wrong_clocks(network: &Arc<Network>) {
    network.kill_service(&network.ledger);
    let offsets_s = [WEEK_S, -WEEK_S, EPOCH_OFFSET_S].into_iter().cycle();
    for (index, offset_s) in (0..NODE_COUNT).zip(offsets_s) {
        network.nodes[index].home.write_clock_offset(offset_s).unwrap();
        restart_node(network, index).await;
    }
    let pay = |payer| expect_payment(network.clone(), [payer, (payer + 5) % NODE_COUNT], payer < 5);
    JoinSet::from_iter((0..NODE_COUNT).map(pay)).join_all().await;
    let correct = |index| {
        let network = network.clone();
        async move { correct_clock(&network, index).await }
    };
    JoinSet::from_iter((0..NODE_COUNT).map(correct)).join_all().await;
    network.ledger.start();
    network.wait_for_ledger().await;
}
