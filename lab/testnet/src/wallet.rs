//! The requests that tests make most often.

use std::time::Duration;

use meshpay_node::api::{
    Funds, InvoiceView, NodeInfo, PastPurchase, PayRequest, Quote, Request, Response, Wait,
};
use meshpay_protocol::{
    Amount, ChannelView, FailureReason, IdUse, InvoiceId, InvoiceStatus, Payment, PaymentId,
    PaymentStatus, ReservationId, ReservationPhase, ReservationView,
};

use crate::{NodeIndex, TestNetwork};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const INVOICE_LIFETIME: Duration = Duration::from_secs(600);

/// Sends a request, and returns the content of the expected variant of [`Response`].
#[macro_export]
macro_rules! expect_response {
    ($network:expr, $node:expr, $request:expr, $variant:path) => {
        match $network.send_request($node, $request) {
            Ok($variant(content)) => content,
            reply => panic!("expected {}, got {reply:?}", stringify!($variant)),
        }
    };
}

impl TestNetwork {
    pub fn get_info(&mut self, node: NodeIndex) -> NodeInfo {
        *expect_response!(self, node, Request::GetInfo, Response::Info)
    }

    pub fn get_address(&mut self, node: NodeIndex) -> String {
        self.get_info(node).contact
    }

    pub fn list_channels(&mut self, node: NodeIndex) -> Vec<ChannelView> {
        expect_response!(self, node, Request::ListChannels, Response::Channels)
    }

    pub fn list_reservations(&mut self, node: NodeIndex) -> Vec<ReservationView> {
        expect_response!(self, node, Request::ListReservations, Response::Reservations)
    }

    /// Returns the id and the text of a new invoice.
    pub fn create_invoice(&mut self, node: NodeIndex, cents: u64) -> (InvoiceId, String) {
        let (amount, memo) = (Amount(cents), String::new());
        let request = Request::CreateInvoice { amount, memo, lifetime: INVOICE_LIFETIME };
        let InvoiceView { record, text, .. } =
            *expect_response!(self, node, request, Response::Invoice);
        (record.id, text.expect("a new invoice is open"))
    }

    pub fn get_invoice_status(&mut self, node: NodeIndex, id: InvoiceId) -> InvoiceStatus {
        expect_response!(self, node, Request::GetInvoice { id }, Response::Invoice).status
    }

    /// Builds the first request of a new payment of an invoice, or of `cents` to an address.
    pub fn build_pay_request(&mut self, target: &str, cents: Option<u64>) -> PayRequest {
        PayRequest {
            id: PaymentId(u128::from(self.draw_sequence()).to_le_bytes()),
            target: target.to_owned(),
            amount: cents.map(Amount),
            max_fee: None,
            timeout: REQUEST_TIMEOUT,
            memo: None,
            id_use: IdUse::First,
            skips_reservations: false,
            wait: Wait::Final,
        }
    }

    /// Returns the payment as it is once `request.wait` is met or its timeout has passed.
    pub fn send_payment(&mut self, payer: NodeIndex, request: PayRequest) -> Payment {
        *expect_response!(self, payer, Request::Pay(request), Response::Payment)
    }

    pub fn get_payment_status(&mut self, payer: NodeIndex, id: PaymentId) -> PaymentStatus {
        let request = Request::GetPayment { id, wait: Wait::None, timeout: Duration::ZERO };
        expect_response!(self, payer, request, Response::Payment).status
    }

    /// Quotes a payment of an invoice, or of `cents` to an address, or else of the most that can be sent.
    pub fn request_quote(
        &mut self,
        payer: NodeIndex,
        target: &str,
        cents: Option<u64>,
        timeout: Option<Duration>,
    ) -> Result<Quote, FailureReason> {
        let (target, amount) = (target.to_owned(), cents.map(Amount));
        let request = Request::Quote { target, amount, max_fee: None, batch_id: None, timeout };
        expect_response!(self, payer, request, Response::Quote)
    }

    /// Returns the funds after echo requests, as a wallet's balance does.
    pub fn probe_funds(&mut self, node: NodeIndex) -> Funds {
        let (max_age, timeout) = (Duration::from_secs(15), Duration::from_secs(2));
        expect_response!(
            self,
            node,
            Request::ProbeFunds { peer: None, max_age, timeout },
            Response::Info
        )
        .funds
    }

    /// Prepares `payer` for an outage at `payee`, and returns the cents of the open reservation.
    pub fn prepare_reservation(&mut self, payer: NodeIndex, payee: NodeIndex) -> u64 {
        let purchases = vec![PastPurchase { payee: self.get_address(payee), amount: Amount(300) }];
        let request = Request::Prepare { purchases, is_dry_run: false };
        let (key, plan) = (
            self.get_info(payee).key,
            expect_response!(self, payer, request, Response::Preparation),
        );
        let planned =
            *plan.reservations.iter().find(|it| it.payee == key).expect("the payee is planned");
        self.wait_until("the reservation is open", |network| {
            let mut views = network.list_reservations(payer).into_iter();
            views.any(|view| Some(view.id) == planned.id && view.phase == ReservationPhase::Open)
        });
        planned.amount.0
    }

    /// Pays a new invoice of `payee`, and expects a receipt.
    #[track_caller]
    pub fn pay_invoice(&mut self, payer: NodeIndex, payee: NodeIndex, cents: u64) -> Payment {
        let (_, invoice) = self.create_invoice(payee, cents);
        let request = self.build_pay_request(&invoice, None);
        let payment = self.send_payment(payer, request);
        assert!(matches!(payment.status, PaymentStatus::Saved { .. }), "{payment:?}");
        payment
    }

    /// Reserves `cents` at `payee`, and waits until that reservation is open.
    #[track_caller]
    pub fn open_reservation(
        &mut self,
        payer: NodeIndex,
        payee: NodeIndex,
        cents: u64,
    ) -> ReservationId {
        self.reserve_money(payer, payee, cents, false)
    }

    /// Opens a hub channel of `cents` at `hub`, and waits until its reservation is open.
    #[track_caller]
    pub fn open_hub_channel(
        &mut self,
        payer: NodeIndex,
        hub: NodeIndex,
        cents: u64,
    ) -> ReservationId {
        self.reserve_money(payer, hub, cents, true)
    }

    #[track_caller]
    fn reserve_money(
        &mut self,
        payer: NodeIndex,
        payee: NodeIndex,
        cents: u64,
        is_routable: bool,
    ) -> ReservationId {
        let request = Request::OpenReservation {
            target: self.get_address(payee),
            is_routable,
            amount: Amount(cents),
            max_fee: None,
            timeout: REQUEST_TIMEOUT,
        };
        let id = expect_response!(self, payer, request, Response::Reservation).id;
        self.wait_until("the reservation is open", |network| {
            let mut views = network.list_reservations(payer).into_iter();
            views.any(|view| view.id == id && view.phase == ReservationPhase::Open)
        });
        id
    }

    /// Returns every node's balance once all channels are resumed, countersigned and free of locks.
    #[track_caller]
    pub fn get_idle_balances(&mut self) -> Vec<u64> {
        let nodes = 0..self.count_nodes();
        self.wait_until("all nodes are idle", |network| {
            nodes.clone().all(|node| network.get_info(node).statistics.busy_channel_count == 0)
        });
        nodes.map(|node| self.get_info(node).funds.balance.0).collect()
    }
}
