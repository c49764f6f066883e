//! Exchanges that take too long although every link is up.

use meshpay_node::api::{PayRequest, Wait};
use meshpay_protocol::ChannelPhase;
use meshpay_testnet::LinkOptions;

use super::*;

#[test]
#[should_panic(expected = "the locks are open 20 s after the payee's return")]
fn rebooted_payer_aborts_its_failed_payment_when_the_payee_returns() {
    let [payer, last_relay, payee] = [0, 2, 3];
    let [control, actual] = [false, true].map(|has_rebooted| {
        let mut network = Setup::create_line(4).start();
        let (_, invoice) = network.create_invoice(payee, 500);
        let delay = Duration::from_millis(600);
        network.set_link([last_relay, payee], LinkOptions { delay, ..LinkOptions::default() });
        let request = PayRequest { wait: Wait::None, ..network.build_pay_request(&invoice, None) };
        let id = network.send_payment(payer, request).order.id;
        network.wait_until("the payee has the lock", |it| {
            !it.list_channels(payee)[0].locks.is_empty()
        });
        network.set_link_cut([last_relay, payee], true);
        network.advance_time(40 * SECOND);
        assert!(matches!(network.get_payment_status(payer, id), PaymentStatus::Failed(..)));
        if has_rebooted {
            network.restart_node(payer, DiskState::Intact);
        }
        network.advance_time(90 * SECOND);
        network.disconnect_nodes([last_relay, payee]);
        network.connect_nodes([last_relay, payee]);
        network.advance_time(20 * SECOND);
        network.list_channels(payer)[0].locks.len()
    });
    assert_eq!(control, 0);
    assert_eq!(actual, 0, "the locks are open 20 s after the payee's return");
}

/// The checker allows 16.3 s for an exchange at this rate (`journal/bugs/exchange-on-a-shared-radio.md`).
#[test]
#[should_panic(expected = "the ends differ 17 s after their link came up")]
fn ends_agree_within_one_exchange_on_a_shared_radio_that_hides_its_queue() {
    let [control, actual] = [2, 10].map(|node_count| {
        let mut setup = Setup::create(node_count, &[[0, 1]]);
        setup.configs.iter_mut().for_each(|config| config.kind = NodeKind::Kiosk);
        setup.links = (2..node_count).flat_map(|node| [[node, 0], [node, 1]]).collect();
        setup.links.push([0, 1]);
        let mut network = setup.boot();
        network.set_radio_rate(20_000);
        network.wait_until("the ends have a link", |it| it.get_info(0).statistics.link_count > 0);
        network.advance_time(17 * SECOND);
        let channels = [0, 1].map(|node| network.list_channels(node).remove(0));
        channels.iter().all(|channel| channel.phase == ChannelPhase::Open && !channel.is_pending)
    });
    assert!(control);
    assert!(actual, "the ends differ 17 s after their link came up");
}
