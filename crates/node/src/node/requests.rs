//! Validates and answers a client's requests.

use std::time::Duration;

use meshpay_base::{Instant, Now};
use meshpay_protocol::limits::{MAX_MEMO_BYTES, MAX_TIMEOUT};
use meshpay_protocol::text::{Contact, Invoice, Target};
use meshpay_protocol::{
    Amount, ChannelId, Engine, FailureReason, HistoryScope, HistoryState, InvoiceId, InvoiceRecord,
    InvoiceStatus, Order, Payment, PaymentId, PaymentStatus, Refusal, RequestError, Store,
    StoreError,
};

use super::Node;
use crate::api::fee_limit::get_fee_limit;
use crate::api::io::{Output, RequestId};
use crate::api::{
    ApiError, CloseMode, DEFAULT_QUOTE_TIMEOUT, IdUse, InvoiceView, MAX_HISTORY_PAGE_SIZE,
    MAX_PAST_PURCHASE_COUNT, MIN_TIMEOUT, NodeInfo, PayRequest, Request, Response, Wait,
};
use crate::context::NodeContext;
use crate::ledger_sync::LedgerRequest;
use crate::pathfinding::RouteRequest;
use crate::payments::funds::compute_funds;
use crate::payments::quotes::QuoteOrder;
use crate::peers::echo::InvoiceQuery;
use crate::peers::paid_ids::PaidIdRequest;
use crate::peers::reachability::{EchoState, EchoTarget, MAX_ECHO_AGE};
use crate::reservations::ReservationRequest;

use crate::transport::envelope::decode_locator;

/// The most by which a payer decides ahead of its deadline, so that the answer is durable by then.
const MAX_DECISION_MARGIN: Duration = Duration::from_millis(750);

/// The fields of [`Request::Quote`].
struct QuoteRequest {
    target: Target,
    amount: Option<Amount>,
    max_fee: Option<Amount>,
    batch_id: Option<u64>,
    timeout: Duration,
}

/// Why a request ended without a response.
enum Failure {
    Api(ApiError),
    Store(StoreError),
}

impl<T: Into<ApiError>> From<T> for Failure {
    fn from(error: T) -> Self {
        Self::Api(error.into())
    }
}

fn convert_request_error(error: RequestError) -> Failure {
    match error {
        RequestError::Refused(refusal) => refusal.into(),
        RequestError::Store(error) => Failure::Store(error),
    }
}

/// `Ok(None)` means that the reply comes later.
type Outcome = Result<Option<Response>, Failure>;

impl Node {
    /// Handles a `request` that arrived `delay` ago, which counts against its timeout.
    pub(crate) fn handle_request(
        &mut self,
        now: Now,
        store: &dyn Store,
        id: RequestId,
        request: Request,
        delay: Duration,
    ) -> Result<(), StoreError> {
        let result = match self.dispatch_request(now, store, id, request, delay) {
            Ok(None) => return Ok(()),
            Ok(Some(response)) => Ok(response),
            Err(Failure::Api(error)) => Err(error),
            Err(Failure::Store(error)) => return Err(error),
        };
        self.wake_for_result(now.monotonic, &result);
        self.emit_when_durable(Output::Reply { id, result });
        Ok(())
    }

    fn dispatch_request(
        &mut self,
        now: Now,
        store: &dyn Store,
        request_id: RequestId,
        request: Request,
        delay: Duration,
    ) -> Outcome {
        Ok(Some(match request {
            Request::GetInfo => Response::Info(Box::new(self.get_info(now, store))),
            Request::CreateInvoice { amount, memo, lifetime } => {
                self.prepare_invoice(now, amount, &memo, lifetime)?;
                let record = self
                    .call_engine(now, store, |engine, context| {
                        engine.create_invoice(context, amount, memo, lifetime)
                    })
                    .map_err(convert_request_error)?;
                self.call_reservations(now, store, |engine, _, driver, context| {
                    driver.observe_sale(engine, context, amount)
                });
                return self.describe_invoice(now, store, record.id);
            }
            Request::ReplaceInvoice { id, amount, memo, lifetime } => {
                self.prepare_invoice(now, amount, &memo, lifetime)?;
                let result = self.call_engine(now, store, |engine, context| {
                    engine.replace_invoice(context, id, amount, memo, lifetime)
                });
                return self.describe_invoice(now, store, result.map_err(convert_request_error)?);
            }
            Request::GetInvoice { id } => return self.describe_invoice(now, store, id),
            Request::CancelInvoice { id } => {
                self.call_engine(now, store, |engine, context| engine.cancel_invoice(context, id));
                return self.describe_invoice(now, store, id);
            }
            Request::ListInvoices { before, limit, is_unfinished } => {
                let list = if is_unfinished {
                    Engine::list_unfinished_invoices
                } else {
                    Engine::list_invoices
                };
                let invoices = self.call_engine(now, store, |engine, context| {
                    list(engine, context, before, limit.min(MAX_HISTORY_PAGE_SIZE))
                });
                let invoices = invoices.map_err(Failure::Store)?.into_iter();
                let views = invoices.map(|it| self.make_invoice_view(now, store, it));
                Response::Invoices(views.collect::<Result<_, _>>()?)
            }
            Request::FindInvoicePayment { invoice } => {
                let payment = self.find_sale_payment(now, store, &invoice.parse()?)?;
                Response::Payments(Vec::from_iter(payment))
            }
            Request::Quote { target, amount, max_fee, batch_id, timeout } => {
                let timeout = timeout.unwrap_or(DEFAULT_QUOTE_TIMEOUT).saturating_sub(delay);
                let request =
                    QuoteRequest { target: target.parse()?, amount, max_fee, batch_id, timeout };
                return self.start_quote(now, store, request_id, request);
            }
            Request::ProbeFunds { peer, max_age, timeout } => {
                let targets = self.call_payments(now, store, |payments, wallet| {
                    payments.funds_probes.start_probe(wallet, request_id, peer, max_age, timeout)
                });
                for (target, since) in targets {
                    self.peers.request_echo(&self.transport, now.monotonic, target, since);
                }
                return Ok(None);
            }
            Request::CancelPayment { id } => {
                self.call_engine(now, store, |engine, context| {
                    engine.fail_payment(context, id, FailureReason::Cancelled)
                });
                return self.wait_for_payment(store, request_id, id, Wait::None, now.monotonic);
            }
            Request::Pay(request) => return self.pay(now, store, request_id, request),
            Request::GetPayment { id, wait, timeout } => {
                return self.wait_for_payment(
                    store,
                    request_id,
                    id,
                    wait,
                    now.monotonic + timeout.min(MAX_TIMEOUT),
                );
            }
            Request::GetLockedFunds { id } => {
                let payment = self.engine.get_payment(store, id).map_err(Failure::Store)?;
                let payment = payment.ok_or_else(|| self.report_missing_payment(id))?;
                Response::LockedFunds(self.engine.sum_locked_funds(&payment))
            }
            Request::GetSentHistory { payee } => {
                self.transport.request_dormant_resume(
                    &mut self.engine,
                    now.monotonic,
                    payee.to_address(),
                );
                Response::HistoryState(self.engine.get_sent_history(payee))
            }
            Request::GetKnownChannelHistory { payee } => {
                self.transport.request_dormant_resume(
                    &mut self.engine,
                    now.monotonic,
                    payee.to_address(),
                );
                let result =
                    self.engine.confirm_unpaid(HistoryScope::Sent(Some(payee.to_address())));
                Response::HistoryState(result.err().unwrap_or(HistoryState::Complete))
            }
            Request::QueryPaidIds { payee, before, timeout } => {
                let request = PaidIdRequest { client: request_id, payee, before };
                self.peers.paid_id_queries.start_query(
                    now.monotonic,
                    request,
                    now.monotonic + timeout,
                );
                return Ok(None);
            }
            Request::RegisterRefund { sale, id } => {
                if self.engine.is_received_refund(&sale) {
                    return Err(ApiError::RefundOfRefund(sale.payment_id).into());
                }
                self.transport.request_dormant_resume(
                    &mut self.engine,
                    now.monotonic,
                    sale.payer.to_address(),
                );
                Response::HistoryState(
                    self.call_engine(now, store, |engine, context| {
                        engine.register_refund(context, &sale, id)
                    })
                    .map_err(Failure::Store)?,
                )
            }
            Request::SetPowerMode(mode) => {
                self.power.options.mode = mode;
                self.update_power_state(now.monotonic);
                Response::Info(Box::new(self.get_info(now, store)))
            }
            Request::ListActivePayments => {
                Response::Payments(self.engine.iter_active_payments().cloned().collect())
            }
            Request::ListHistory { before, limit } => {
                let entries = Engine::list_history(store, before, limit.min(MAX_HISTORY_PAGE_SIZE));
                Response::History(entries.map_err(Failure::Store)?)
            }
            Request::CountOldEntries { min_age } => {
                let count = self.engine.count_old_entries(now.monotonic, store, min_age);
                Response::EntryCount(count.map_err(Failure::Store)?)
            }
            Request::ListChannels => Response::Channels(
                self.engine.add_own_funding(self.engine.iter_channels()).collect(),
            ),
            Request::OpenChannel { peer, deposit, peer_deposit, is_private } => {
                let peer: Contact = peer.parse()?;
                self.check_other_node(&peer)?;
                let mut opening =
                    self.engine.make_opening((peer.key, peer.kind), deposit, peer_deposit)?;
                opening.is_private = is_private;
                // The channel may open although the ledger's answer is lost.
                self.transport.remember_key(peer.key);
                self.ledger_sync.add_request(
                    &self.engine,
                    now.monotonic,
                    request_id,
                    LedgerRequest::Open(opening),
                );
                return Ok(None);
            }
            Request::ListProposals => Response::Proposals(self.list_proposals()),
            Request::AcceptProposal { id } => {
                if let Some(channel) = self.describe_channel(id) {
                    return Ok(Some(channel));
                }
                let proposal = self.find_proposal(id).ok_or(Refusal::UnknownChannel(id))?;
                let request = if proposal.is_outgoing {
                    LedgerRequest::Open(proposal.opening)
                } else {
                    LedgerRequest::Accept(proposal.opening)
                };
                self.ledger_sync.add_request(&self.engine, now.monotonic, request_id, request);
                return Ok(None);
            }
            Request::RefillChannel { id, deposit } => {
                self.engine.refill_channel(id, deposit)?;
                self.describe_channel(id).ok_or(Refusal::UnknownChannel(id))?
            }
            Request::CloseChannel { id, mode } => {
                self.town.enrollment.revoke_consent(&mut self.engine, id);
                // A sync that is on its way may hold the consent to a planned channel, so the ledger decides that too.
                let proposal = (self.find_proposal(id))
                    .or_else(|| self.town.enrollment.find_planned_proposal(&self.engine, id));
                // A proposal stays listed until the next sync, also if its channel has opened.
                if let (None, Some(proposal)) = (self.describe_channel(id), proposal) {
                    let request = LedgerRequest::Cancel(Box::new(proposal));
                    self.ledger_sync.add_request(&self.engine, now.monotonic, request_id, request);
                    return Ok(None);
                }
                if mode == CloseMode::Forced {
                    self.engine.check_forced_close(id)?;
                }
                self.engine.close_channel(id, mode != CloseMode::Cooperative)?;
                self.describe_channel(id).ok_or(Refusal::UnknownChannel(id))?
            }
            Request::OpenReservation { target, is_routable, amount, max_fee, timeout } => {
                let payee = self.parse_payee(&target, amount)?;
                check_timeout(timeout)?;
                let (id, max_fee) =
                    (self.engine.draw_reservation_id(), get_fee_limit(amount, max_fee));
                let request = ReservationRequest {
                    id,
                    beneficiary: &payee,
                    is_routable,
                    capacity: amount,
                    max_fee,
                    timeout: timeout.saturating_sub(delay),
                };
                let view =
                    self.call_reservations(now, store, |engine, reservations, driver, context| {
                        let view = reservations.open_reservation(engine, context, request)?;
                        driver.set_payee_declined(engine, reservations, context, payee.key, false);
                        Ok::<_, Refusal>(view)
                    })?;
                Response::Reservation(Box::new(view))
            }
            Request::CloseReservation { id } => {
                let view =
                    self.call_reservations(now, store, |engine, reservations, driver, context| {
                        let view = reservations.close_reservation(engine, context, id)?;
                        if view.is_outgoing {
                            driver.set_payee_declined(
                                engine,
                                reservations,
                                context,
                                view.peer,
                                true,
                            );
                        }
                        Some(view)
                    });
                Response::Reservation(Box::new(view.ok_or(ApiError::UnknownReservation(id))?))
            }
            Request::SetAutomaticReservations { is_enabled } => {
                self.call_reservations(now, store, |engine, reservations, driver, context| {
                    driver.set_automatic_reservations(engine, reservations, context, is_enabled)
                });
                Response::Info(Box::new(self.get_info(now, store)))
            }
            Request::Prepare { purchases, is_dry_run } => {
                let limit = MAX_PAST_PURCHASE_COUNT;
                if purchases.len() > limit {
                    return Err(Refusal::LimitReached { subject: "past purchases", limit }.into());
                }
                let purchases = (purchases.iter())
                    .map(|it| Ok((self.parse_payee(&it.payee, it.amount)?, it.amount)))
                    .collect::<Result<Vec<_>, ApiError>>()?;
                let preparation =
                    self.call_reservations(now, store, |engine, reservations, driver, context| {
                        driver.prepare_for_outage(
                            engine,
                            reservations,
                            context,
                            &purchases,
                            is_dry_run,
                        )
                    });
                Response::Preparation(Box::new(preparation.map_err(Failure::Store)?))
            }
            Request::ListReservations => {
                Response::Reservations(self.reservations.list_all(&self.engine))
            }
            Request::SetReservationOptions(options) => {
                self.policy_driver.policy.options = options;
                Response::Reservations(self.reservations.list_all(&self.engine))
            }
            Request::GetMembership => self.describe_membership(),
            Request::AcceptPlannedChannels { ids } => {
                self.town.enrollment.accept_channels(&mut self.engine, &ids)?;
                self.describe_membership()
            }
            Request::SetFillLevelSharing { is_enabled } => {
                self.town.enrollment.set_fill_level_sharing(&mut self.engine, is_enabled)?;
                self.describe_membership()
            }
            Request::GetTownStatus => Response::TownStatus(self.get_town_status(now.monotonic)?),
            Request::SyncLedger => {
                self.ledger_sync.add_request(
                    &self.engine,
                    now.monotonic,
                    request_id,
                    LedgerRequest::Synchronize,
                );
                return Ok(None);
            }
        }))
    }

    pub(crate) fn describe_channel(&self, id: ChannelId) -> Option<Response> {
        self.engine
            .add_own_funding(self.engine.get_channel(id))
            .next()
            .map(|channel| Response::Channel(Box::new(channel)))
    }

    /// The payee of the invoice or address `target`, if that may be paid `amount`.
    fn parse_payee(&self, target: &str, amount: Amount) -> Result<Contact, ApiError> {
        let (Target::Address(payee) | Target::Invoice(Invoice { payee, .. })) = target.parse()?;
        self.check_other_node(&payee)?;
        check_amount(amount).map(|()| payee)
    }

    fn check_other_node(&self, contact: &Contact) -> Result<(), ApiError> {
        if contact.key == self.key { Err(ApiError::OwnAddress) } else { Ok(()) }
    }

    fn pay(
        &mut self,
        now: Now,
        store: &dyn Store,
        request_id: RequestId,
        request: PayRequest,
    ) -> Outcome {
        let (order, payee) = make_order(&request)?;
        self.check_other_node(&payee)?;
        if request.id_use != IdUse::Repeat {
            check_timeout(request.timeout)?;
        }
        let timeout = request.timeout.min(MAX_TIMEOUT);
        let timeout = timeout - MAX_DECISION_MARGIN.min(timeout / 8);
        let (id, amount, deadline) = (order.id, order.amount, now.monotonic + timeout);
        let is_invoice = order.invoice_id.is_some();
        self.engine.set_locator(self.get_peer_view(now.monotonic).get_own_locator());
        let original = request.target.parse::<Invoice>().ok().and_then(|invoice| invoice.original);
        let started = self.call_engine(now, store, |engine, context| {
            engine.admit_invoice_payment(context, &order, original, request.id_use)?;
            engine.start_payment(context, order, timeout, request.id_use)
        });
        let needs_attempts = started.map_err(convert_request_error)?;
        if needs_attempts {
            let max_fee = get_fee_limit(amount, request.max_fee);
            self.transport.remember_key(payee.key);
            self.learn_keys([payee.key]);
            if is_invoice {
                let context =
                    NodeContext::new(now, store, &self.transport, &self.peers.reachability);
                self.policy_driver.observe_purchase(&self.engine, context, id, &payee, amount);
            }
            let search = RouteRequest {
                payee: payee.key,
                hints: payee.hints,
                amount,
                max_fee,
                deadline,
                is_invoice,
                uses_reservations: !request.skips_reservations,
            };
            self.call_payments(now, store, |payments, wallet| {
                payments.dispatcher.start_payment(wallet, id, search)
            });
        }
        self.wait_for_payment(store, request_id, id, request.wait, deadline)
    }

    fn start_quote(
        &mut self,
        now: Now,
        store: &dyn Store,
        request_id: RequestId,
        QuoteRequest { target, amount, max_fee, batch_id, timeout }: QuoteRequest,
    ) -> Outcome {
        if let Target::Invoice(invoice) = &target {
            match self.find_sale_payment(now, store, invoice)?.map(|it| (it.order.id, it.status)) {
                Some((id, PaymentStatus::Saved { .. })) => Err(Refusal::InvoiceAlreadyPaid(id))?,
                Some((id, _)) => Err(Refusal::InvoiceBeingPaid(id))?,
                None => {}
            }
        }
        let is_max = matches!(target, Target::Address(_)) && amount.is_none();
        let expires_at = match &target {
            Target::Invoice(invoice) => Some(invoice.expires_at),
            Target::Address(_) => None,
        };
        let (payee, invoice_id, amount, _) =
            resolve_target(target, amount.or(is_max.then_some(Amount::MAX)))?;
        self.check_other_node(&payee)?;
        check_amount(amount)?;
        let (started_at, address) = (now.monotonic, payee.key.to_address());
        let deadline = started_at + timeout.min(MAX_TIMEOUT);
        let target = match invoice_id {
            Some(id) => EchoTarget::Invoice(
                address,
                InvoiceQuery { id, amount, nonce: self.peers.draw_nonce() },
            ),
            None => EchoTarget::Node(address),
        };
        if self.get_peer_view(started_at).get_echo_state(target, started_at - MAX_ECHO_AGE)
            != EchoState::Answered
        {
            // A key query would depend on the resolvers, which may not know the payee yet.
            self.learn_keys([payee.key]);
            self.peers.start_echo_round(
                &self.transport,
                started_at,
                target,
                decode_locator(&payee.locator),
                deadline,
            );
        }
        let request = RouteRequest {
            payee: payee.key,
            hints: payee.hints,
            amount,
            max_fee: get_fee_limit(amount, max_fee),
            deadline,
            // The client waits, as for an invoice.
            is_invoice: true,
            uses_reservations: !is_max,
        };
        let order =
            QuoteOrder { request, max_fee, is_max, batch_id, target, expires_at, started_at };
        self.payments.quotes.start_quote(request_id, order);
        Ok(None)
    }

    fn wait_for_payment(
        &mut self,
        store: &dyn Store,
        request_id: RequestId,
        id: PaymentId,
        wait: Wait,
        deadline: Instant,
    ) -> Outcome {
        let payment = self.engine.get_payment(store, id).map_err(Failure::Store)?;
        let payment = payment.ok_or_else(|| self.report_missing_payment(id))?;
        if wait.is_met_by(&payment.status) {
            return Ok(Some(Response::Payment(Box::new(payment))));
        }
        self.payments.waiters.insert(request_id, id, wait, deadline);
        Ok(None)
    }

    /// Checks the fields of a new invoice, and tells the mesh where its payer will find this node.
    fn prepare_invoice(
        &mut self,
        now: Now,
        amount: Amount,
        memo: &str,
        lifetime: Duration,
    ) -> Result<(), ApiError> {
        check_amount(amount)?;
        check_memo(memo)?;
        check_timeout(lifetime)?;
        self.transport.expect_payment(now.monotonic);
        Ok(())
    }

    /// The payment that keeps this node from paying `invoice`: one of it, or of an invoice that it
    /// replaces. A pending payment of the latter would give way (V15).
    fn find_sale_payment(
        &mut self,
        now: Now,
        store: &dyn Store,
        invoice: &Invoice,
    ) -> Result<Option<Payment>, Failure> {
        let Invoice { payee, id, original, .. } = invoice;
        let own =
            self.engine.find_invoice_payment(store, payee.key, *id).map_err(Failure::Store)?;
        let other = self.call_engine(now, store, |engine, context| {
            engine.resolve_replacement(context, (payee.key, &payee.locator), *id, *original)
        });
        let is_binding =
            |it: &Payment| it.status != PaymentStatus::Pending || it.order.invoice_id != *original;
        Ok(own.or(other.map_err(Failure::Store)?.filter(is_binding)))
    }

    fn describe_invoice(&mut self, now: Now, store: &dyn Store, id: InvoiceId) -> Outcome {
        let found = self.call_engine(now, store, |engine, context| engine.get_invoice(context, id));
        let found = found.map_err(Failure::Store)?;
        let invoice = found.ok_or_else(|| self.report_missing_invoice(id))?;
        Ok(Some(Response::Invoice(Box::new(self.make_invoice_view(now, store, invoice)?))))
    }

    /// The error for a payment `id` that has no record (S10).
    pub(crate) fn report_missing_payment(&self, id: PaymentId) -> ApiError {
        match self.engine.confirm_no_payment() {
            Ok(witness) => ApiError::UnknownPayment(id, witness),
            Err(history) => {
                ApiError::Unrecorded { subject: "payment", id: id.to_string(), history }
            }
        }
    }

    /// The error for an invoice `id` that has no record (S10).
    fn report_missing_invoice(&self, id: InvoiceId) -> ApiError {
        match self.engine.confirm_no_invoice(id) {
            Ok(witness) => ApiError::UnknownInvoice(id, witness),
            Err(_)
                if self.engine.may_have_pruned_invoice(id)
                    && self.engine.get_loss_sequence().is_none()
                    && !self.engine.has_unverified_restore() =>
            {
                ApiError::PrunedInvoice(id)
            }
            Err(history) => {
                ApiError::Unrecorded { subject: "invoice", id: id.to_string(), history }
            }
        }
    }

    fn make_invoice_view(
        &self,
        now: Now,
        store: &dyn Store,
        (record, status): (InvoiceRecord, InvoiceStatus),
    ) -> Result<InvoiceView, Failure> {
        let links = self.engine.get_invoice_links(store, record.id).map_err(Failure::Store)?;
        let text = (status == InvoiceStatus::Open).then(|| {
            let InvoiceRecord { id, amount, expires_at, memo, .. } = record.clone();
            let (payee, original) = (self.get_address_builder(now).make_contact(), links.original);
            let mut invoice = Invoice { payee, id, amount, expires_at, memo, original };
            invoice.payee.hints =
                self.get_address_builder(now).get_hints(invoice.get_hint_capacity(), Some(amount));
            invoice.to_string()
        });
        let sale_ids = match links.original {
            Some(_) => self.engine.list_sale_invoices(store, record.id).map_err(Failure::Store)?,
            None => Vec::new(),
        };
        Ok(InvoiceView { record, status, links, sale_ids, text })
    }

    pub(crate) fn get_info(&self, now: Now, store: &dyn Store) -> NodeInfo {
        let contact = self.get_address_builder(now).make_address();
        let wallet = self.get_wallet_view(now, store);
        NodeInfo {
            key: self.key,
            address: self.key.to_address(),
            kind: self.config.kind,
            contact: contact.to_string(),
            ledger_key: self.engine.get_ledger_key(),
            ledger_route: self.get_ledger_route(now.monotonic),
            queued_rejection: self.ledger_sync.format_queued_rejections(),
            funds: compute_funds(&wallet),
            ledger_mismatch: self.ledger_sync.mismatch.clone(),
            has_automatic_reservations: self.policy_driver.policy.is_enabled(),
            ledger_time: self.engine.get_account().0,
            history: self.engine.get_history_state_on_any_channel(),
            known_channel_history: self.engine.get_history_state(),
            loss_sequence: self.engine.get_loss_sequence(),
            has_unverified_restore: self.engine.has_unverified_restore(),
            is_restored: self.engine.is_restored(),
            is_direct_only: !self.config.mesh.relay,
            power_mode: self.power.options.mode,
            power_state: self.power.get_state(),
            clock_error: self.engine.find_clock_error(now),
            statistics: self.get_statistics(),
        }
    }
}

/// The payee, the invoice id, the amount and the memo of paying `amount` to `target`.
fn resolve_target(
    target: Target,
    amount: Option<Amount>,
) -> Result<(Contact, Option<InvoiceId>, Amount, String), ApiError> {
    match (target, amount) {
        (Target::Invoice(invoice), Some(given)) if given != invoice.amount => {
            Err(ApiError::AmountMismatch { given, expected: invoice.amount })
        }
        (Target::Invoice(invoice), _) => {
            Ok((invoice.payee, Some(invoice.id), invoice.amount, invoice.memo))
        }
        (Target::Address(contact), Some(amount)) => Ok((contact, None, amount, String::new())),
        (Target::Address(_), None) => Err(ApiError::MissingAmount),
    }
}

impl PayRequest {
    /// Whether `order` has the payee, the invoice and the amount of this request.
    pub fn is_for(&self, order: &Order) -> bool {
        make_order(self).is_ok_and(|(own, _)| order.is_for(own.payee, own.invoice_id, own.amount))
    }
}

fn make_order(request: &PayRequest) -> Result<(Order, Contact), ApiError> {
    let (payee, invoice_id, amount, memo) =
        resolve_target(request.target.parse()?, request.amount)?;
    let memo = request.memo.clone().unwrap_or(memo);
    check_amount(amount)?;
    check_memo(&memo)?;
    let payee_locator = payee.locator.clone();
    Ok((Order { id: request.id, payee: payee.key, payee_locator, invoice_id, amount, memo }, payee))
}

fn check_amount(amount: Amount) -> Result<(), ApiError> {
    if (Amount(1)..=Amount::MAX).contains(&amount) {
        Ok(())
    } else {
        Err(ApiError::InvalidAmount(amount))
    }
}

fn check_memo(memo: &str) -> Result<(), ApiError> {
    if memo.len() <= MAX_MEMO_BYTES {
        return Ok(());
    }
    let fitting_count = memo[..memo.floor_char_boundary(MAX_MEMO_BYTES)].chars().count();
    Err(ApiError::MemoTooLong { character_count: memo.chars().count(), fitting_count })
}

fn check_timeout(timeout: Duration) -> Result<(), ApiError> {
    if (MIN_TIMEOUT..=MAX_TIMEOUT).contains(&timeout) {
        Ok(())
    } else {
        Err(ApiError::InvalidTimeout(timeout))
    }
}
