//! A wallet's requests after a recovery of the ledger.

use meshpay_ledger::wire::recovery::RecoveryStep;
use meshpay_ledger::wire::{Deposit, DepositId};
use meshpay_node::api::Request;
use meshpay_protocol::Amount;
use meshpay_testnet::Setup;

#[test]
fn first_opening_after_a_recovery_succeeds() {
    for step in [RecoveryStep::Dismiss, RecoveryStep::End { skips_unheard: true }] {
        let mut network = Setup::create_line(3).start();
        let (account, amount) = (network.get_info(0).key, Amount(500));
        network.ledger.deposit(Deposit { id: DepositId([1; 16]), account, amount }).unwrap();
        let now = network.get_now().wall;
        network.ledger.start_recovery(now, 1);
        network.ledger.apply_recovery_step(step).unwrap();
        let peer = network.get_address(2);
        network.set_ledger_reachable(0, true);
        let request = Request::OpenChannel {
            peer,
            deposit: amount,
            peer_deposit: Amount::ZERO,
            is_private: false,
        };
        network.send_request(0, request).unwrap();
    }
}
