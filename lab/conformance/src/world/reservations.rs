//! Virtual channels: what clients ask of them, and the promises that only they have.

use std::time::Duration;

use meshpay_protocol::funding::FundingEntry;
use meshpay_protocol::{
    Amount, InvoiceId, ReservationId, ReservationOrder, ReservationPhase, ReservationView,
};

use super::oracle::require;
use super::{DAY, FEE, NodeIndex, PaymentIndex, Violation, World};
use crate::node::Input;

/// From the start of every reservation to its expiry. It fits between a sync interval and the
/// dispute window, so that an expiry makes no node miss a dispute.
pub const LIFETIME: Duration = Duration::from_secs(DAY.as_secs() / 4);
/// Longer than the interval at which an end reviews its virtual channels.
const UPKEEP_DURATION: Duration = Duration::from_secs(16 * 60);
/// The reviews within which a funder reminds its beneficiary, and each hop redeems a deferred claim.
const REMINDER_UPKEEP_COUNT: usize = 16;

/// A reservation's position among those of a [`World`].
pub type ReservationIndex = usize;

fn convert_to_reservation_id(reservation: ReservationIndex) -> ReservationId {
    ReservationId((reservation as u64).to_be_bytes())
}

impl World {
    /// Makes the first node of `path` reserve `cents` at the last one, along `path`.
    pub fn reserve(&mut self, path: &[NodeIndex], cents: u64) -> ReservationIndex {
        self.start_reservation(path, cents, false)
    }

    /// As [`reserve`](Self::reserve), for a hub channel.
    pub fn reserve_at_hub(&mut self, path: &[NodeIndex], cents: u64) -> ReservationIndex {
        self.start_reservation(path, cents, true)
    }

    fn start_reservation(
        &mut self,
        path: &[NodeIndex],
        cents: u64,
        is_routable: bool,
    ) -> ReservationIndex {
        let reservation = self.observations.reservation_paths.len();
        self.observations.edit(|all| all.reservation_paths.push(path.to_vec()));
        let order = ReservationOrder {
            is_routable,
            id: convert_to_reservation_id(reservation),
            beneficiary: self.get_identity(path[path.len() - 1]).key(),
            beneficiary_locator: Vec::new(),
            funder_locator: Vec::new(),
            capacity: Amount(cents),
            lifetime: LIFETIME,
        };
        self.apply_input(path[0], Input::Reserve { order, route: self.build_route(&path[1..]) });
        reservation
    }

    /// Closes `reservation` at its funder, or asks for that at its beneficiary.
    pub fn close_reservation(&mut self, node: NodeIndex, reservation: ReservationIndex) {
        self.apply_input(node, Input::CloseReservation(convert_to_reservation_id(reservation)));
    }

    /// `reservation` as its funder or beneficiary `node` shows it, until its lock has ended.
    pub fn get_reservation(
        &self,
        node: NodeIndex,
        reservation: ReservationIndex,
    ) -> Option<ReservationView> {
        let engine = self.get_engine(node);
        let mut views = engine.iter_reservations().chain(engine.iter_incoming_reservations());
        views.find(|view| view.id == convert_to_reservation_id(reservation))
    }

    /// The funding locks that `offerer` offered `receiver`, in the committed state of `receiver`.
    pub fn list_funding_locks(&self, offerer: NodeIndex, receiver: NodeIndex) -> Vec<FundingEntry> {
        let (state, side) = self.get_state(receiver, offerer);
        state.sides[side.opposite()].funding.iter().map(|(_, entry)| entry.clone()).collect()
    }

    /// Starts a payment, and a voucher for it if a reservation covers it.
    pub fn pay_by_voucher(
        &mut self,
        ends: [NodeIndex; 2],
        cents: u64,
        invoice_id: Option<InvoiceId>,
    ) -> PaymentIndex {
        let payment = self.start_payment(ends, cents, invoice_id);
        self.request_voucher(payment);
        payment
    }

    /// Starts a voucher for `payment`, if it is pending and a reservation covers it.
    pub fn request_voucher(&mut self, payment: PaymentIndex) {
        let (observed, paths) =
            (&self.observations.payments[payment], &self.observations.reservation_paths);
        let (payer, payee) = (observed.payer, observed.payee);
        let paths = paths.iter().filter(|path| (path[0], path[path.len() - 1]) == (payer, payee));
        let fees = paths.map(|path| FEE * (path.len() as u64 - 2));
        let max_fee = fees.fold(observed.max_fee, u64::max);
        self.observations.edit(|all| all.payments[payment].max_fee = max_fee);
        self.apply_input(payer, Input::Voucher(self.get_payment_id(payment)));
    }

    /// Starts an attempt of `payment`, or a part of `part_cents`, along `path`. Its first hop is the hub channel of
    /// the newest reservation between the first two nodes.
    pub fn start_hub_attempt(
        &mut self,
        payment: PaymentIndex,
        path: &[NodeIndex],
        part_cents: Option<u64>,
    ) {
        let paths = &self.observations.reservation_paths;
        let reservation = paths.iter().rposition(|it| [it[0], it[it.len() - 1]] == path[..2]);
        let reservation = reservation.expect("the payer has reserved at the hub");
        self.start_attempt_on_reservation(payment, reservation, path, part_cents);
    }

    /// As [`start_hub_attempt`](Self::start_hub_attempt), over the hub channel of `reservation`.
    pub fn start_attempt_on_reservation(
        &mut self,
        payment: PaymentIndex,
        reservation: ReservationIndex,
        path: &[NodeIndex],
        part_cents: Option<u64>,
    ) {
        let paths = &self.observations.reservation_paths;
        let fee = FEE * (path.len() + paths[reservation].len() - 4) as u64;
        self.observations.edit(|all| {
            let observed = &mut all.payments[payment];
            observed.is_split |= part_cents.is_some();
            observed.max_fee = if part_cents.is_some() {
                observed.max_fee + fee
            } else {
                observed.max_fee.max(fee)
            };
        });
        let input = Input::HubAttempt {
            id: self.get_payment_id(payment),
            reservation: convert_to_reservation_id(reservation),
            route: self.build_route(&path[1..]),
            part: part_cents.map(Amount),
        };
        self.apply_input(path[0], input);
    }

    /// Starts a payment of the payee's newest invoice, or else to its address, and one attempt over a hub channel.
    pub fn pay_through_hub(&mut self, path: &[NodeIndex], cents: u64) -> PaymentIndex {
        let payee = path[path.len() - 1];
        let payment = self.start_payment([path[0], payee], cents, self.get_newest_invoice(payee));
        self.start_hub_attempt(payment, path, None);
        payment
    }

    /// Lets every reservation expire.
    pub fn pass_expiry(&mut self) {
        self.advance_time(LIFETIME + UPKEEP_DURATION);
    }

    /// Checks that the channels catch up with what was paid, and then lets the reservations expire.
    /// No client asks for either. Where the ledger takes part, its sync intervals do the same.
    pub(super) fn heal_reservations(&mut self) -> Result<(), Violation> {
        if self.observations.reservation_paths.is_empty() || self.needs_ledger() {
            return Ok(());
        }
        for _ in 0..REMINDER_UPKEEP_COUNT {
            if self.find_lagging_reservation().is_some() {
                self.advance_time(UPKEEP_DURATION);
                self.run_honest_nodes()?;
            }
        }
        if let Some(reservation) = self.find_lagging_reservation() {
            return Err(Violation::NotRedeemed(reservation));
        }
        for ends in self.list_hub_ends() {
            let (state, side) = self.get_state(ends[0], ends[1]);
            require(state.sides[side].iter_open_locks().next().is_none(), Violation::Wedged(ends))?;
        }
        self.pass_expiry();
        self.run_honest_nodes()?;
        if self.needs_ledger() {
            return Ok(());
        }
        self.iter_honest_ends()
            .try_for_each(|(ends, it)| require(it.funding.lock_count == 0, Violation::Wedged(ends)))
    }

    /// An open reservation of which an end's own channel does not show the whole claim.
    fn find_lagging_reservation(&self) -> Option<ReservationIndex> {
        let mut paths = self.observations.reservation_paths.iter().enumerate();
        paths.position(|(reservation, path)| {
            let ends = [path[0], path[path.len() - 1]].into_iter();
            let mut views = ends.filter_map(|node| self.get_reservation(node, reservation));
            views.any(|view| view.phase == ReservationPhase::Open && view.redeemed != view.paid)
        })
    }
}
