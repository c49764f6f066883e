//! A node that has only its key, and whose peer poses as the ledger (S9g).

use std::sync::Arc;

use meshpay_conformance::{DEPOSIT, Setup, World};
use meshpay_protocol::funding::{FundingClaim, FundingEntry};
use meshpay_protocol::ledger::Outcome;
use meshpay_protocol::{Amount, ChannelPhase, InvoiceStatus};

const PEER: usize = 0;
const VENDOR: usize = 1;
const ENDS: [usize; 2] = [PEER, VENDOR];

#[test]
fn forged_receipt_in_an_outcome_pays_no_invoice() {
    for cents in [1, 1000 * DEPOSIT] {
        let mut world = World::new(&Setup::build_line(2));
        world.make_dishonest(PEER);
        world.restore_key(VENDOR);
        world.drop_packets();
        let invoice = world.create_invoice(VENDOR, cents);
        world.deliver_forged_outcome(ENDS, world.forge_paid_outcome(ENDS, cents));
        let status = world.get_invoice_status(VENDOR, invoice);
        assert!(!matches!(status, Some(InvoiceStatus::Paid(_))), "{cents}: {status:?}");
    }
}

#[test]
fn outcome_with_a_forged_funding_claim_is_rejected() {
    for is_valid in [true, false] {
        let mut world = World::new(&Setup::build_line(2));
        world.reserve(&ENDS, 20);
        world.deliver_all();
        let mut claim = FundingClaim::clone(&world.forge_claim(&world.get_condition(&ENDS), 10));
        let FundingClaim::Direct(direct) = &mut claim else { panic!("{claim:?}") };
        direct.proof.receipt.0[0] ^= u8::from(!is_valid);
        let entry = world.list_known_funding_locks(PEER).remove(0);
        let mut outcome = Outcome { payouts: [Amount(10); 2], ..Outcome::default() };
        outcome.funding[world.get_state(PEER, VENDOR).1]
            .insert(0, FundingEntry { claim: Some(Arc::new(claim)), ..entry });
        world.make_dishonest(PEER);
        world.restore_key(VENDOR);
        world.drop_packets();
        world.deliver_forged_outcome(ENDS, outcome);
        let phase = world.get_channel(VENDOR, PEER).phase;
        assert_eq!(matches!(phase, ChannelPhase::Closed { .. }), is_valid, "{phase:?}");
    }
}
