//! Carries out the changes of the [power state](crate::power).

use std::collections::BTreeSet;
use std::time::Duration;

use meshpay_base::{Address, Instant, Now};
use meshpay_protocol::{HistoryState, InvoiceStatus, PaymentStatus, Store, StoreError};

use super::Node;
use crate::api::io::{Output, RadioState, RequestId};
use crate::api::{ApiError, Request, Response};
use crate::pathfinding::SearchSubject;
use crate::peers::reachability::{EchoState, EchoTarget};
use crate::power::wake::DeferredWork;
use crate::power::{
    DeviceStatus, MAX_INVOICE_AWAKE_TIME, PendingWork, PowerState, REQUEST_AWAKE_TIME,
    UnverifiedSubject, Workload,
};

/// The least time between two rounds of echo requests to a peer that counts as asleep.
const SLEEP_TEST_INTERVAL: Duration = Duration::from_secs(10);

impl Node {
    pub(super) fn set_device_status(&mut self, now: Instant, device: DeviceStatus) {
        let has_woken = self.power.set_device_status(now, device);
        self.update_power_state(now);
        // The system may have suspended the node before it fell asleep.
        if has_woken && self.power.get_state() == PowerState::Awake {
            self.transport.handle_wake(now);
            if !self.transport.has_link() {
                self.wake_queue.start_wait(now);
            }
        }
    }

    pub(super) fn update_power_state(&mut self, now: Instant) {
        let old = self.power.get_state();
        self.power.update_state(now);
        self.apply_power_state(now, old);
    }

    /// Call it once the components have passed on all outputs, so that the pending work is complete.
    pub(super) fn sleep_if_due(&mut self, now: Instant) {
        if self.power.is_sleep_due(now) {
            self.power.try_sleep(now, self.describe_pending_work(now));
            self.apply_power_state(now, PowerState::Awake);
        }
    }

    fn describe_pending_work(&self, now: Instant) -> PendingWork {
        let engine = &self.engine;
        let locks = engine.iter_channels().flat_map(|channel| channel.locks);
        let lock_hashes = BTreeSet::from_iter(locks.map(|lock| lock.hash));
        let is_busy = !lock_hashes.is_empty()
            || engine.iter_active_payments().len() > 0
            || engine.iter_channels().any(|channel| channel.is_pending)
            || engine.iter_hub_channels().any(|hub| hub.is_pending || hub.locked.0 > 0);
        PendingWork {
            owes_message: self.is_committing || self.transport.has_unsent_message(),
            has_open_request: self.payments.has_client()
                || self.peers.paid_id_queries.get_next_deadline().is_some()
                || self.reservations.has_requested_search()
                || self.ledger_sync.has_client()
                || engine.is_awaiting_ledger(),
            payment_deadline: self.payments.dispatcher.get_first_payment_deadline(),
            lock_hashes,
            workload: match (is_busy, self.transport.is_town_connected(now)) {
                (false, _) => Workload::Idle,
                (true, true) => Workload::AwaitsMailbox,
                (true, false) => Workload::AwaitsCarrier,
            },
        }
    }

    /// Tells the mesh and the driver of the change from the state `old`.
    fn apply_power_state(&mut self, now: Instant, old: PowerState) {
        let new = self.power.get_state();
        if new == old {
            return;
        }
        self.transport.set_leaf(now, new != PowerState::Relaying);
        if let PowerState::Asleep { check_in_at } = new {
            self.outputs.push(Output::Radio(RadioState::Off { check_in_at }));
        } else if let PowerState::Asleep { .. } = old {
            self.outputs.push(Output::Radio(RadioState::On));
            self.transport.handle_wake(now);
            self.wake_queue.start_wait(now);
        }
    }

    /// Handles `request`, and first wakes a leaf if that needs other nodes or the ledger.
    pub(super) fn admit_request(
        &mut self,
        now: Now,
        store: &dyn Store,
        id: RequestId,
        request: Request,
    ) -> Result<(), StoreError> {
        self.wake_for_request(now.monotonic, &request);
        if !self.wake_queue.is_waiting() || !is_judged_by_reach(&request) {
            return self.handle_request(now, store, id, request, Duration::ZERO);
        }
        let timeout = match request {
            Request::Quote { timeout, .. } => timeout,
            Request::OpenReservation { timeout, .. } => Some(timeout),
            _ => None,
        };
        self.wake_queue.defer_work(now.monotonic, DeferredWork::Request { id, request }, timeout);
        Ok(())
    }

    fn wake_for_request(&mut self, now: Instant, request: &Request) {
        if let Some(duration) = find_awake_time(request) {
            self.power.keep_awake(now, duration);
            self.update_power_state(now);
        }
    }

    /// Wakes a leaf that has read its own records, if only other nodes can make `result` definite.
    pub(super) fn wake_for_result(&mut self, now: Instant, result: &Result<Response, ApiError>) {
        let is_unverified = match result {
            Ok(Response::HistoryState(history)) | Err(ApiError::Unrecorded { history, .. }) => {
                *history == HistoryState::Unverified
            }
            Ok(Response::Invoice(view)) => view.status == InvoiceStatus::Checking,
            _ => false,
        };
        if is_unverified {
            let subject = match result {
                Ok(Response::Invoice(_)) | Err(ApiError::Unrecorded { subject: "invoice", .. }) => {
                    UnverifiedSubject::Invoice
                }
                _ => UnverifiedSubject::History,
            };
            self.power.record_unverified_read(now, subject);
            self.update_power_state(now);
        }
    }

    /// Carries out what has waited for the first route after a wake, once that wait has ended.
    pub(super) fn run_deferred_work(
        &mut self,
        now: Now,
        store: &dyn Store,
    ) -> Result<(), StoreError> {
        let (has_link, has_route) = (self.transport.has_link(), self.transport.has_uplink());
        for (work, delay) in self.wake_queue.take_due_work(now.monotonic, has_link, has_route) {
            match work {
                DeferredWork::Request { id, request } => {
                    self.wake_for_request(now.monotonic, &request);
                    self.handle_request(now, store, id, request, delay)?;
                }
                DeferredWork::PaymentSearch { id, request } => {
                    if self
                        .engine
                        .get_payment(store, id)?
                        .is_some_and(|payment| payment.status == PaymentStatus::Pending)
                    {
                        let subject = SearchSubject::Payment(id);
                        self.start_wallet_search(now, store, subject, &request, Default::default());
                    }
                }
                DeferredWork::SyncFailure(error) => {
                    self.finish_direct_sync(now, store, Err(error))?
                }
            }
        }
        Ok(())
    }

    /// Sends echo requests to the channel peer `peer` if it counts as asleep. It may be awake, since
    /// nothing repeats a lost announcement, and none is sent in a mesh without a kiosk.
    pub(super) fn test_sleeping_peer(&mut self, now: Instant, peer: Address) {
        if self.get_peer_view(now).is_asleep(peer) {
            let (target, since) = (EchoTarget::Node(peer), now - SLEEP_TEST_INTERVAL);
            self.peers.request_echo(&self.transport, now, target, since);
        }
    }

    /// As [`Self::test_sleeping_peer`], with a single request.
    pub(super) fn test_sleeping_peer_once(&mut self, now: Instant, peer: Address) {
        let (peers, target) = (self.get_peer_view(now), EchoTarget::Node(peer));
        if peers.is_asleep(peer)
            && peers.get_echo_state(target, now - SLEEP_TEST_INTERVAL) == EchoState::Untested
        {
            self.peers.start_echo_round(&self.transport, now, target, None, now);
        }
    }
}

/// Whether the answer to `request` depends on who is in reach at the instant in which it is handled.
fn is_judged_by_reach(request: &Request) -> bool {
    matches!(
        request,
        Request::CreateInvoice { .. }
            | Request::ReplaceInvoice { .. }
            | Request::Quote { .. }
            | Request::ProbeFunds { .. }
            | Request::OpenReservation { .. }
            | Request::Prepare { .. }
            | Request::GetTownStatus
    )
}

fn find_awake_time(request: &Request) -> Option<Duration> {
    match request {
        Request::CreateInvoice { lifetime, .. } | Request::ReplaceInvoice { lifetime, .. } => {
            Some((*lifetime).clamp(REQUEST_AWAKE_TIME, MAX_INVOICE_AWAKE_TIME))
        }
        Request::GetInfo
        | Request::GetInvoice { .. }
        | Request::ListInvoices { .. }
        | Request::FindInvoicePayment { .. }
        | Request::GetPayment { .. }
        | Request::GetLockedFunds { .. }
        | Request::GetSentHistory { .. }
        | Request::GetKnownChannelHistory { .. }
        | Request::ListActivePayments
        | Request::ListHistory { .. }
        | Request::CountOldEntries { .. }
        | Request::ListChannels
        | Request::ListReservations
        | Request::ListProposals
        | Request::GetMembership
        | Request::SetPowerMode(_) => None,
        _ => Some(REQUEST_AWAKE_TIME),
    }
}
