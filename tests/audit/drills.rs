//! Faults that must stop no payment, applied to an otherwise healthy network before the load.

use std::sync::Arc;

use meshpay_daemon::model::{PayRequest, Wait};
use tokio::task::JoinSet;

use crate::clients::{create_invoice, pay_order};
use crate::faults::{EPOCH_OFFSET_S, WEEK_S, correct_clock};
use crate::network::{NODE_COUNT, Network};
use crate::process::TIMEOUT;
use crate::record::Order;

const AMOUNT_CENTS: u64 = 20;

/// Pays an invoice or the address of `payee`, and records that the payment must be saved.
async fn expect_payment(network: Arc<Network>, payer: usize, payee: usize, has_invoice: bool) {
    let mut target = network.nodes[payee].address.clone();
    let mut invoice_index = None;
    if has_invoice {
        let index = create_invoice(&network, payee, AMOUNT_CENTS, TIMEOUT.as_secs(), TIMEOUT).await;
        let index = index.expect("a running node creates an invoice");
        target = network.lock_record().invoices[index].views[0].text.clone().unwrap();
        invoice_index = Some(index);
    }
    let id = format!("{:032x}", rand::random::<u128>());
    let request = PayRequest {
        amount_cents: Some(AMOUNT_CENTS),
        max_fee_cents: Some(50),
        timeout_ms: Some(60_000),
        wait: Some(Wait::Final),
        ..PayRequest::new(id.parse().unwrap(), target)
    };
    let (amount_cents, calls) = (AMOUNT_CENTS, Vec::new());
    let order =
        Order { payer, payee, amount_cents, invoice_index, request, must_succeed: true, calls };
    pay_order(&network, order, false, TIMEOUT).await;
}

/// Boots every node a week ahead, a week behind or at 1970, with the ledger down, and has each pay
/// another.
pub async fn pay_with_wrong_clocks(network: &Arc<Network>) {
    network.kill_service(&network.ledger);
    let offsets_s = [WEEK_S, -WEEK_S, EPOCH_OFFSET_S].into_iter().cycle();
    for (node, offset_s) in network.nodes.iter().zip(offsets_s) {
        node.home.write_clock_offset(offset_s).unwrap();
        network.kill_service(&node.service);
        node.service.start();
        network
            .expect_progress("a node with a wrong clock has started", || node.is_running())
            .await;
    }
    let pay = |payer| expect_payment(network.clone(), payer, (payer + 5) % NODE_COUNT, payer < 5);
    JoinSet::from_iter((0..NODE_COUNT).map(pay)).join_all().await;
    let correct = |index| {
        let network = network.clone();
        async move { correct_clock(&network, index).await }
    };
    JoinSet::from_iter((0..NODE_COUNT).map(correct)).join_all().await;
    network.ledger.start();
    network.wait_for_ledger().await;
}
