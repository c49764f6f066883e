//! Refills, and the promises about them (D1 to D5).

use meshpay_protocol::Message;
use meshpay_protocol::ledger::Signed;
use meshpay_protocol::state::{Operation, Refill};
use meshpay_protocol::{Amount, ChannelView};

use super::oracle::require;
use super::{DEPOSIT, NodeIndex, Violation, World};
use crate::node::Input;

/// The cents that [`World::fund_refills`] gives each account.
pub const REFILL_FUNDS: u64 = 3000;

impl World {
    /// Gives every account [`REFILL_FUNDS`], which its node then sees.
    pub fn fund_refills(&mut self) {
        for node in self.iter_nodes() {
            self.add_funding(node, REFILL_FUNDS);
            self.sync_ledger(node);
        }
        self.deliver_all();
    }

    /// Adds `cents` to the account that [`fund_refills`](Self::fund_refills) has given `node`, at most once.
    pub(crate) fn add_later_funding(&mut self, node: NodeIndex, cents: u64) {
        self.fund_account(node, cents, 0);
        self.hosts[node].funding += cents;
    }

    /// Checks that no node shows a refusal while the ledger has a higher deposit than it knows. Each node must have
    /// requested at most one refill (D1b).
    pub(crate) fn check_refusals(&self) -> Result<(), Violation> {
        self.iter_honest_ends().try_for_each(|([node, peer], channel)| {
            let funded = self.get_funded_refills(node, &channel)[self.get_side(node, peer)];
            let is_known = DEPOSIT + funded.0 <= channel.deposits.own.0;
            require(
                channel.deposits.refusal.is_none() || is_known,
                Violation::RefusedButRefilled(node),
            )
        })
    }

    /// Returns the ledger's refill totals of the `channel` of `node`.
    fn get_funded_refills(&self, node: NodeIndex, channel: &ChannelView) -> [Amount; 2] {
        let listings = self.ledger.list_channels(&self.get_identity(node).key());
        let listing =
            listings.iter().find(|it| it.certificate.body.opening.to_channel_id() == channel.id);
        listing.map_or([Amount::ZERO; 2], |it| it.get_refill_totals())
    }

    /// Makes `node` queue a refill of its channel with `peer`, up to a deposit of `cents` beyond the opening's.
    pub fn request_refill(&mut self, [node, peer]: [NodeIndex; 2], cents: u64) {
        let address = self.get_identity(peer).address();
        let Some(channel) = self.get_engine(node).get_channel_with(address) else { return };
        let requested = &mut self.hosts[node].max_requested_refill;
        *requested = cents.max(*requested);
        let deposit = Amount(DEPOSIT + cents);
        self.apply_input(node, Input::Refill { channel: channel.id, deposit });
    }

    /// Makes the only refill of `node` a violation from now on, since its client has seen the refusal.
    pub(crate) fn forget_refused_refill(&mut self, [node, peer]: [NodeIndex; 2]) {
        assert!(self.get_channel(node, peer).deposits.refusal.is_some());
        // Not 0, so that `complete_refills` still syncs the node.
        self.hosts[node].max_requested_refill = 1;
    }

    /// As [`request_refill`](Self::request_refill), with the sync that carries it.
    pub fn refill_channel(&mut self, ends: [NodeIndex; 2], cents: u64) {
        self.request_refill(ends, cents);
        self.sync_ledger(ends[0]);
    }

    /// Restores `peer` from its key alone. The dishonest `node` then certifies their opening with its own key, which
    /// `peer` cannot tell from that of a ledger that it has left.
    pub fn forge_certifier(&mut self, [node, peer]: [NodeIndex; 2]) {
        let (identity, opening) = (self.get_identity(node), self.get_opening(peer, node));
        let mut listings = self.ledger.list_channels(&identity.key()).into_iter();
        let listing = listings.find(|it| it.certificate.body.opening == opening);
        let certificate =
            Signed::sign(identity, listing.expect("the channel is listed").certificate.body);
        self.make_dishonest(node);
        self.restore_key(peer);
        self.drop_packets();
        self.deliver_forged(node, peer, Message::Certificate(Box::new(certificate)));
        self.deliver_all();
    }

    /// Returns a refill of `cents` that `node` has certified itself, with the endorsement that `peer` gave to such
    /// a refill of `endorsed_cents` while that key was its ledger's.
    pub fn forge_refill(
        &self,
        [node, peer]: [NodeIndex; 2],
        cents: u64,
        endorsed_cents: u64,
    ) -> Operation {
        let (opening, side) = (self.get_opening(node, peer), self.get_side(node, peer));
        let [refill, endorsed] = [cents, endorsed_cents]
            .map(|cents| Refill::sign(self.get_identity(node), &opening, side, Amount(cents)));
        let endorsement =
            self.get_identity(peer).sign(&endorsed.to_endorsement_digest(&opening, side));
        Operation::Refill { refill, endorsement: Box::new(endorsement) }
    }

    /// What the dishonest `node` may claim as its refill toward `peer`: a certificate that it has signed itself,
    /// and each of the ledger's, on any channel of either node, as it is and with a higher total. Each has the
    /// endorsement of another refill.
    pub fn list_refill_forgeries(&self, [node, peer]: [NodeIndex; 2]) -> Vec<Operation> {
        let (identity, side) = (self.get_identity(node), self.get_side(node, peer));
        let listings =
            [node, peer].map(|it| self.ledger.list_channels(&self.get_identity(it).key()));
        let mut refills = Vec::new();
        for listing in listings.iter().flatten() {
            let opening = &listing.certificate.body.opening;
            if opening.parties.iter().all(|it| [node, peer].contains(&self.find_node(&it.key))) {
                refills.push(Refill::sign(identity, opening, side, Amount(DEPOSIT)));
            }
            for (_, refill) in listing.refills.iter_above([Amount::ZERO; 2]) {
                refills.extend([*refill, Refill { total: Amount(refill.total.0 + 1), ..*refill }]);
            }
        }
        refills.sort_by_key(|refill| refill.signature.0);
        refills.dedup();
        let Operation::Refill { endorsement, .. } = self.forge_refill([node, peer], 1, 1) else {
            unreachable!("the operation is a refill");
        };
        let to_operation = |refill| Operation::Refill { refill, endorsement: endorsement.clone() };
        refills.into_iter().map(to_operation).collect()
    }

    /// Checks that `channel`, as `node` holds it, has the total of a successor that was asked for and funded.
    pub(super) fn check_total(
        &self,
        [node, peer]: [NodeIndex; 2],
        channel: &ChannelView,
    ) -> Result<(), Violation> {
        let state = self.get_engine(node).get_channel_state(channel.id).expect("node lists it");
        let totals = state.get_refill_totals();
        let expected = 2 * DEPOSIT + totals[0].0 + totals[1].0;
        require(state.sum_total().0 == expected, Violation::TotalChanged)?;
        let funded = self.get_funded_refills(node, channel);
        let side = self.get_side(node, peer);
        require(
            funded[side].0 <= self.hosts[node].max_requested_refill,
            Violation::UnrequestedRefill(node),
        )?;
        let may_be_lost = self.ledger.get_epoch().is_some();
        require(
            may_be_lost || totals[0] <= funded[0] && totals[1] <= funded[1],
            Violation::TotalChanged,
        )
    }

    /// Lets each honest node learn the ledger's decision of its refills. No payment may have waited for that.
    pub(super) fn complete_refills(&mut self) -> Result<(), Violation> {
        for node in self.iter_nodes() {
            if self.is_honest(node) && self.hosts[node].max_requested_refill > 0 {
                self.sync_ledger(node);
                self.run_honest_nodes()?;
            }
        }
        self.iter_honest_ends().try_for_each(|(ends, channel)| {
            require(channel.deposits.queued.is_none(), Violation::Wedged(ends))
        })
    }
}
