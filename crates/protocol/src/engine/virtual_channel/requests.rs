//! The requests of the engine's caller for reservations and vouchers.

use meshpay_base::Address;

use crate::amount::Amount;
use crate::engine::{Context, Engine};
use crate::keys::NodeKey;
use crate::lock::ReleaseCause;
use crate::onion::RouteHop;
use crate::reservation::{ReservationId, ReservationOrder, ReservationView};
use crate::terms::PaymentId;
use crate::view::VoucherQuote;

impl Engine {
    /// Pays the pending payment `id` with a voucher, if an open reservation covers it for at most
    /// `max_fee`. Returns whether one does. If the voucher fails,
    /// [`Effect::VoucherFailed`](crate::Effect::VoucherFailed) follows.
    pub fn request_voucher(
        &mut self,
        context: Context<'_>,
        id: PaymentId,
        max_fee: Amount,
    ) -> bool {
        let (scope, roles) = &mut self.enter_scope(context);
        roles.virtual_channels.funder.request_voucher(scope, &roles.payer, id, max_fee)
    }

    /// Prices a voucher of `amount` for `payee`, if open reservations cover it for at most `max_fee`.
    /// Those whose last relay is among `suspended_hops` do not count.
    pub fn quote_voucher(
        &self,
        payee: NodeKey,
        amount: Amount,
        max_fee: Amount,
        suspended_hops: &[Address],
    ) -> Option<VoucherQuote> {
        let (fee, last_relay) = self.roles.virtual_channels.funder.quote_voucher(
            payee,
            amount,
            max_fee,
            suspended_hops,
        )?;
        Some(VoucherQuote { fee, last_hop: last_relay.unwrap_or(self.services.identity.address()) })
    }

    /// The most that one voucher can pay `payee`, on its open reservations together (V16). Those whose
    /// last relay is among `suspended_hops` do not count.
    pub fn get_voucher_limit(&self, payee: NodeKey, suspended_hops: &[Address]) -> Amount {
        self.roles.virtual_channels.funder.get_voucher_limit(payee, suspended_hops)
    }

    /// The channel peers that this node must hear from in this boot, before the reservations that they
    /// forward can pay it (V3).
    pub fn list_voucher_waits(&self) -> Vec<Address> {
        self.roles.virtual_channels.beneficiary.list_awaited_peers(&self.channels)
    }

    /// A new name for a reservation, which has no [`AutomaticTag`](crate::AutomaticTag).
    pub fn draw_reservation_id(&mut self) -> ReservationId {
        let mut ids = std::iter::repeat_with(|| ReservationId(self.services.draw_random()));
        ids.find(|id| id.get_tag().is_none()).expect("the iterator is endless")
    }

    /// Offers a funding lock for `order` along `route`, which is as in
    /// [`start_attempt`](Self::start_attempt). Unless this node refuses it at once,
    /// [`Effect::Reservation`](crate::Effect::Reservation) or
    /// [`Effect::FundingFailed`](crate::Effect::FundingFailed) follows.
    pub fn start_reservation(
        &mut self,
        context: Context<'_>,
        order: &ReservationOrder,
        route: &[RouteHop],
    ) -> Result<(), ReleaseCause> {
        let (scope, roles) = &mut self.enter_scope(context);
        roles.virtual_channels.funder.start_reservation(scope, order, route)
    }

    /// Closes the reservation `id` as its funder, or asks for that as its beneficiary. Returns whether
    /// it exists.
    pub fn close_reservation(&mut self, context: Context<'_>, id: ReservationId) -> bool {
        let (scope, roles) = &mut self.enter_scope(context);
        let mut outcomes = Vec::new();
        let is_outgoing = roles.virtual_channels.funder.close_reservation(scope, &mut outcomes, id);
        roles.payer.handle_voucher_outcomes(scope, outcomes);
        roles.virtual_channels.beneficiary.close_reservation(scope, &mut roles.payee, id)
            || is_outgoing
    }

    /// The reservations that this node funds, until their funding lock has ended.
    pub fn iter_reservations(&self) -> impl Iterator<Item = ReservationView> {
        self.roles.virtual_channels.funder.iter_views(&self.channels)
    }

    /// The reservations of other nodes at this one, until their funding lock has ended.
    pub fn iter_incoming_reservations(&self) -> impl Iterator<Item = ReservationView> {
        self.roles.virtual_channels.beneficiary.iter_views(&self.channels)
    }

    /// The key of `peer`, if it is the other end of a virtual channel.
    pub fn find_reservation_peer_key(&self, peer: Address) -> Option<NodeKey> {
        self.roles
            .virtual_channels
            .funder
            .find_peer_key(peer)
            .or_else(|| self.roles.virtual_channels.beneficiary.find_peer_key(peer))
    }
}
