//! The outcomes that a dishonest peer signs for a node that has only its key (S9g).

use meshpay_protocol::ledger::{
    Attestation, ChannelStatement, Claim, LockOutcome, Outcome, Signed, hash_statement,
};
use meshpay_protocol::{Amount, Message, Proof};

use super::{NodeIndex, World};

impl World {
    /// Makes the dishonest `node` certify its channel with `peer` itself, and report that it has closed with `outcome`.
    pub fn deliver_forged_outcome(&mut self, [node, peer]: [NodeIndex; 2], outcome: Outcome) {
        let (identity, opening) = (self.get_identity(node), self.get_opening(node, peer));
        let mut listings = self.ledger.list_channels(&identity.key()).into_iter();
        let listing = listings.find(|it| it.certificate.body.opening == opening);
        let certificate =
            Signed::sign(identity, listing.expect("the channel is listed").certificate.body);
        let statement_id = hash_statement(&opening, Some(&outcome));
        let attestation =
            Signed::sign(identity, Attestation { statement_id, submitted_ranks: None });
        let close = Some((outcome, attestation));
        let statement = ChannelStatement { certificate, refills: Default::default(), close };
        self.deliver_forged(node, peer, Message::ClosedChannel(Box::new(statement)));
    }

    /// Returns an outcome in which `node` has paid `cents` for the newest invoice of `peer`, with a receipt that
    /// `node` has signed itself.
    pub fn forge_paid_outcome(&self, [node, peer]: [NodeIndex; 2], cents: u64) -> Outcome {
        let invoice = self.get_newest_invoice(peer);
        let (lock, _, proof) =
            self.forge_lock_with(&[node, peer], cents, 1, |terms| terms.invoice_id = invoice);
        let receipt = self.get_identity(node).sign(&lock.condition.terms_hash);
        let (offerer, claim) = (self.get_side(node, peer), Claim::Paid(Proof { receipt, ..proof }));
        let locks = vec![LockOutcome { offerer, index: 0, lock, claim }];
        let mut outcome = Outcome { locks, ..Outcome::default() };
        outcome.payouts[offerer.opposite()] = Amount(cents);
        outcome
    }
}
