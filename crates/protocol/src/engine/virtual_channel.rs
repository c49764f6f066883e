//! Virtual channels: a path of funding locks, over which its funder pays its beneficiary by vouchers.
//! The wallet calls one a reservation. The rules are in `docs/internals/virtual-channels.md`.
//!
//! The engine drives [`VirtualChannels`] through three calls. [`handle_event`](VirtualChannels::handle_event)
//! takes what has happened, [`reconcile`](VirtualChannels::reconcile) derives what no event has reported
//! from the channels' states, and [`poll`](VirtualChannels::poll) signs the vouchers before a commit.
//! Each passes its input to this node's role on the path: `funder`, `relay` or `beneficiary`.

mod beneficiary;
mod filed_commits;
mod funder;
mod lock_index;
mod locks;
mod path;
mod relay;
mod requests;
mod table;

use std::collections::BTreeSet;
use std::sync::Arc;

use beneficiary::Beneficiary;
pub(super) use filed_commits::{MAX_QUERY_COUNT, QueryCursor};
use funder::Funder;
pub(super) use lock_index::FundingIndex;
pub(super) use locks::find_funding_queue_time;
use meshpay_base::{Address, Instant};
pub use path::FundingHop;
pub(super) use table::prune_reservations;

use super::channel_set::ChannelSet;
use super::payee::Payee;
use super::payer::Payer;
use super::{Scope, Services, Topic};
use crate::channel::{FundingEvent, FundingStep};
use crate::funding::FundingLock;
use crate::funding::OpenedCondition;
use crate::keys::NodeKey;
use crate::ledger::{AccountView, Action};
use crate::lock::{ChannelId, LockReference, ReleaseCause};
use crate::message::{BeneficiaryMessage, FunderMessage, ReturnedVoucher};
use crate::records::Path;
use crate::reservation::ReservationKey;
use crate::route::RoutedLock;
use crate::state::BootNonce;
use crate::store::StoreError;
use crate::terms::{PaymentId, Receipt};

/// The virtual channels of which this node is an end. A relay keeps no state beside its channels.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct VirtualChannels {
    funder: Funder,
    beneficiary: Beneficiary,
}

/// An input of [`VirtualChannels::handle_event`].
pub(super) enum Event<'a> {
    /// A message from this boot of a funder.
    FunderMessage((NodeKey, BootNonce), Box<FunderMessage>),
    /// A message from this boot of a beneficiary.
    BeneficiaryMessage((NodeKey, BootNonce), Box<BeneficiaryMessage>),
    /// This funder has returned a receipt (V15).
    ReturnedVoucher(NodeKey, Box<ReturnedVoucher>),
    /// This beneficiary has acknowledged the returned receipt of a payment.
    ReceiptAck(NodeKey, PaymentId),
    /// A funding lock of this channel has changed, or is recovered.
    LockChanged(ChannelId, &'a FundingEvent),
    /// An outgoing funding lock was given up before it was signed.
    LockWithdrawn(Arc<FundingLock>, ReleaseCause),
    /// The ledger has answered a sync with the actions of [`VirtualChannels::list_ledger_actions`].
    LedgerView(&'a AccountView),
    /// [`VirtualChannels::get_next_deadline`] may have passed.
    Timeout,
}

/// What has changed in the channels, for [`VirtualChannels::reconcile`].
pub(super) enum Change<'a> {
    /// This channel has resumed, or a resume has replaced its copy.
    Resumed(ChannelId, &'a Peers),
    /// A channel has countersigned this boot's fence (S5).
    Fenced(&'a Peers),
    /// A closing channel has merged an update.
    ClosingUpdated,
    /// This channel is closing, and was touched since the last flush.
    Closing(ChannelId),
    /// Any channel may have changed, as at a boot or by the ledger's answer.
    Unknown(&'a Peers),
}

/// The channel peers for which it may now be decided whether a lock was forwarded to them (P8).
type Peers = BTreeSet<Address>;

impl VirtualChannels {
    /// Loads the virtual channels that this node funds, and asks each beneficiary for its position (V13).
    /// Call it before the payer loads, whose payments wait for those answers.
    pub fn load_outgoing(&mut self, scope: &mut Scope<'_>) -> Result<(), StoreError> {
        self.funder = Funder::load(scope)?;
        Ok(())
    }

    /// The same for those that pay this node. Call it before `payee` loads the invoices that they hold.
    pub fn load_incoming(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
    ) -> Result<(), StoreError> {
        self.beneficiary = Beneficiary::load(scope, payee)?;
        Ok(())
    }

    pub fn handle_event(
        &mut self,
        scope: &mut Scope<'_>,
        payer: &mut Payer,
        payee: &mut Payee,
        event: Event<'_>,
    ) -> Result<(), StoreError> {
        let Self { funder, beneficiary } = self;
        let mut outcomes = Vec::new();
        match event {
            Event::FunderMessage(sender, message) => {
                beneficiary.handle_message(scope, payee, sender, *message)?
            }
            Event::BeneficiaryMessage(sender, message) => {
                funder.handle_message(scope, payer, &mut outcomes, sender, *message)?
            }
            Event::ReturnedVoucher(sender, returned) => {
                beneficiary.handle_returned_voucher(scope, payee, sender, *returned)?
            }
            Event::ReceiptAck(sender, id) => funder.remove_receipt(scope.services, sender, id),
            Event::LockChanged(channel, event) if event.is_relayed(&scope.services.identity) => {
                relay::handle_lock_change(scope, channel, event)
            }
            Event::LockChanged(channel, FundingEvent { is_outgoing: true, entry, step, .. }) => {
                let reason = if let FundingStep::Ended(reason) = step { *reason } else { None };
                let first_hop = scope.channels[channel].peer_address;
                funder.handle_lock_change(scope, &mut outcomes, (first_hop, entry), reason)?
            }
            Event::LockChanged(channel, FundingEvent { index, entry, step, .. }) => {
                let location = LockReference { channel, index: *index };
                beneficiary.handle_lock_change(scope, payee, location, (entry, *step))?
            }
            Event::LockWithdrawn(lock, cause) => match lock.get_reference(&scope.services.identity)
            {
                Some(incoming) => relay::refuse_lock(scope, incoming, &lock, cause),
                None => funder.handle_withdrawal(scope, &mut outcomes, &lock.condition, cause),
            },
            Event::LedgerView(view) => {
                beneficiary.handle_filings(scope, payee, view)?;
                beneficiary.recover_filed_locks(scope, payee, view)?;
            }
            Event::Timeout => {
                funder.handle_timeout(scope, &mut outcomes);
                beneficiary.handle_timeout(scope, payee);
            }
        }
        payer.handle_voucher_outcomes(scope, outcomes);
        Ok(())
    }

    /// Draws the consequences of `change` for each role.
    pub fn reconcile(
        &mut self,
        scope: &mut Scope<'_>,
        payer: &mut Payer,
        payee: &mut Payee,
        change: Change<'_>,
    ) -> Result<(), StoreError> {
        use Change::{Closing, ClosingUpdated, Fenced, Resumed, Unknown};
        if let Resumed(_, peers) | Fenced(peers) | Unknown(peers) = change {
            relay::reconcile_locks(scope, peers);
        }
        if let Resumed(..) | Fenced(_) | ClosingUpdated | Unknown(_) = change {
            let mut outcomes = Vec::new();
            self.funder.reconcile(scope, &mut outcomes);
            payer.handle_voucher_outcomes(scope, outcomes);
        }
        match change {
            Resumed(id, _) | Closing(id) => self.beneficiary.reconcile(scope, payee, Some(id)),
            Unknown(_) => self.beneficiary.reconcile(scope, payee, None),
            Fenced(_) | ClosingUpdated => {}
        }
        if let Resumed(..) | Fenced(_) | Unknown(_) = change {
            self.beneficiary.handle_deferred_requests(scope, payee, None)?;
        }
        Ok(())
    }

    /// Draws the consequences of a change of the hub channel over `condition` for its reservation.
    pub fn follow_hub_channel(
        &mut self,
        scope: &mut Scope<'_>,
        payer: &mut Payer,
        payee: &mut Payee,
        condition: &OpenedCondition,
    ) {
        if condition.funder == scope.services.identity.key() {
            let mut outcomes = Vec::new();
            self.funder.reconcile_reservation(
                scope,
                &mut outcomes,
                ReservationKey::at_funder(condition),
            );
            // The first hop lags from now on, and the hub may lose its claim (V6).
            self.funder.schedule_upkeep(scope.now.monotonic);
            payer.handle_voucher_outcomes(scope, outcomes);
        } else {
            self.beneficiary.reconcile_reservation(
                scope,
                payee,
                ReservationKey::at_beneficiary(condition),
            );
            self.beneficiary.schedule_upkeep(scope.now.monotonic);
        }
    }

    /// Offers the vouchers that are next in turn. Call it before each commit.
    pub fn poll(&mut self, scope: &mut Scope<'_>, payer: &Payer) {
        self.funder.offer_vouchers(scope, payer);
    }

    /// Reviews the virtual channels soon, since the clock has stepped and they may have expired.
    pub fn handle_clock_step(&mut self, now: Instant) {
        self.funder.schedule_upkeep(now);
        self.beneficiary.schedule_upkeep(now);
    }

    /// When [`Event::Timeout`] is due.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.funder
            .get_next_deadline()
            .into_iter()
            .chain(self.beneficiary.get_next_deadline())
            .min()
    }

    /// Whether the other end of a reservation has answered the message of `topic`.
    pub fn is_answered(&self, topic: Topic) -> bool {
        match topic {
            Topic::Funder(key) => self.funder.is_answered(key),
            Topic::Beneficiary(key) => self.beneficiary.is_answered(key),
            _ => unreachable!("{topic:?} is no topic of a reservation"),
        }
    }

    /// Sends the message of `topic` again. Returns `false` if it has been answered.
    pub fn retransmit(&mut self, services: &mut Services, topic: Topic) -> bool {
        match topic {
            Topic::ReturnedReceipt(id) => self.funder.retransmit_receipt(services, id),
            Topic::Funder(key) => self.funder.retransmit(services, key),
            Topic::Beneficiary(key) => self.beneficiary.retransmit(services, key),
            _ => unreachable!("{topic:?} is no topic of a virtual channel"),
        }
    }

    /// Sends the `receipt` of a payment along `path` back to its payee at `locator`, with the claims of a
    /// voucher (V15).
    pub fn return_receipt(
        &self,
        scope: &mut Scope<'_>,
        locator: &[u8],
        receipt: &Receipt,
        path: Option<&Path>,
    ) -> Result<(), StoreError> {
        if let Some(message) = self.funder.make_receipt_message(scope, receipt, path)? {
            scope.services.send_to(receipt.terms.payee, locator, message, None);
        }
        Ok(())
    }

    /// The channels that L4 closes for a funding lock which their stored copy lacks (V14).
    pub fn list_expiring_last_hops(&self, scope: &Scope<'_>) -> BTreeSet<ChannelId> {
        self.beneficiary.list_expiring_last_hops(scope)
    }

    /// The filings and queries of all three roles for the next ledger sync (V14).
    pub fn list_ledger_actions(&self, services: &Services, channels: &ChannelSet) -> Vec<Action> {
        let mut actions = self.funder.list_filings(services, channels);
        actions.extend(self.beneficiary.list_ledger_queries(services, channels));
        actions.extend(channels.list_commit_queries(services.clock.get_signed_time()));
        actions
    }
}
