//! What the funder tells the beneficiary, directly and through the ledger (V4, V13 to V15).

use std::sync::Arc;

use super::{Funder, Phase, Reservation};
use crate::amount::Amount;
use crate::engine::channel_set::ChannelSet;
use crate::engine::virtual_channel::table::ReservationRecord;
use crate::engine::{Defect, Engine, Scope, Services, Topic};
use crate::funding::{FundingClaim, FundingClose};
use crate::ledger::Action;
use crate::limits::{CLOCK_TOLERANCE, MAX_EXPIRY_DISTANCE};
use crate::message::{
    CompactCondition, CompactReceipt, FunderMessage, FunderRequest, HighestClaim, Message,
    ReturnedVoucher,
};
use crate::records::{Activity, Path, PaymentStatus};
use crate::reservation::ReservationKey;
use crate::state::BootNonce;
use crate::store::{Key, StoreError};
use crate::terms::{Receipt, SecretHash, TermsBlinding};

/// The history entries that the funder reads at a time, when it looks for receipts that a beneficiary has lost.
const RECEIPT_PAGE_SIZE: usize = 256;

/// What a message takes from the beneficiary's message that it answers.
#[derive(Default)]
pub(super) struct Reply {
    /// The beneficiary's total is at least this.
    pub known_total: Amount,
    pub aborted: Vec<SecretHash>,
    pub echo: Option<BootNonce>,
}

impl Reservation {
    /// The commit that the beneficiary has to decide. A refused one is repeated in case the refusal
    /// came from an old disk, unless it would wait for another virtual channel that has ended (V16).
    fn get_presented_commit(&self) -> Option<&crate::message::VoucherCommit> {
        let commit = self.commit.as_ref();
        commit.filter(|commit| !self.is_commit_refused || commit.offer.other_draws.is_empty())
    }

    /// The highest claim, unless the first hop shows it.
    pub(super) fn find_unpaid_claim(&self, channels: &ChannelSet) -> Option<Arc<FundingClaim>> {
        let redeemed = self.find_lock(channels).map_or(Amount::ZERO, |it| it.get_total());
        self.claim.clone().filter(|claim| claim.get_total() > redeemed)
    }
}

impl Funder {
    /// Sends the receipts of the vouchers of `reservation` above `stored_total` back to the beneficiary (V15).
    pub(super) fn return_receipts(
        &mut self,
        scope: &mut Scope<'_>,
        reservation: &Reservation,
        stored_total: Amount,
    ) -> Result<(), StoreError> {
        let mut missing = reservation.get_total().saturating_sub(stored_total);
        let max_age = MAX_EXPIRY_DISTANCE + 2 * CLOCK_TOLERANCE;
        let mut before = None;
        while missing > Amount::ZERO {
            let page = Engine::list_history(scope.store, before, RECEIPT_PAGE_SIZE)?;
            let Some(last) = page.last() else { break };
            before = Some(last.sequence);
            for entry in page {
                let Activity::Sent(payment) = entry.activity else { continue };
                let PaymentStatus::Saved { receipt, path: Some(path) } = payment.status else {
                    continue;
                };
                // The deadline of a saved payment shows that it precedes the reservation.
                if receipt.terms.deadline + max_age < reservation.condition.expiry {
                    return Ok(());
                }
                if receipt.terms.payee == reservation.condition.beneficiary
                    && missing > Amount::ZERO
                    && let Some(part) = (path.list_parts(receipt.terms.amount).into_iter())
                        .find(|part| part.reservation == reservation.path.reservation)
                {
                    missing = missing.saturating_sub(part.amount);
                    if let Some(Message::ReturnedVoucher(returned)) =
                        self.make_receipt_message(scope, &receipt, Some(&path))?
                    {
                        self.queue_receipt(scope.services, reservation, returned);
                    }
                }
            }
        }
        Ok(())
    }

    /// The `receipt` of a voucher travels with its claims, and is withheld if a funding lock has ended
    /// without paying one.
    pub fn make_receipt_message(
        &self,
        scope: &Scope<'_>,
        receipt: &Receipt,
        path: Option<&Path>,
    ) -> Result<Option<Message>, StoreError> {
        let (terms, receipt) = (&receipt.terms, CompactReceipt::new(receipt));
        let parts = path.into_iter().flat_map(|path| path.list_parts(terms.amount));
        let mut claims = Vec::new();
        for id in parts.filter_map(|part| part.reservation) {
            if scope.load::<()>(Key::UnpaidReservation(id))?.is_some() {
                return Ok(None);
            }
            let open = (self.reservations.iter_with(terms.payee.to_address()))
                .filter(|it| it.path.reservation == Some(id) && !it.has_lock_ended);
            claims.extend(open.filter_map(|it| {
                Some((it.get_key().digest, it.find_unpaid_claim(scope.channels)?))
            }));
        }
        let message = match terms.blinding {
            Some(TermsBlinding::Voucher(_)) => {
                Message::ReturnedVoucher(Box::new(ReturnedVoucher { receipt, claims }))
            }
            _ => Message::ReturnedReceipt(receipt),
        };
        Ok(Some(message))
    }

    /// Sends the request of the reservation `key` again. Returns `false` if it has been answered.
    pub fn retransmit(&self, services: &mut Services, key: ReservationKey) -> bool {
        let unanswered = self.reservations.get(key).filter(|it| self.expects_answer(it));
        if let Some(reservation) = unanswered {
            // A beneficiary that answers a bare query with a lower total draws the claim.
            let known_total =
                if self.has_request(reservation) { Amount::ZERO } else { reservation.get_total() };
            self.send(services, reservation, Reply { known_total, ..Reply::default() });
        }
        unanswered.is_some()
    }

    /// Whether the other end of the reservation `key` owes no answer.
    pub fn is_answered(&self, key: ReservationKey) -> bool {
        !self.reservations.get(key).is_some_and(|it| self.expects_answer(it))
    }

    fn expects_answer(&self, reservation: &Reservation) -> bool {
        self.has_request(reservation) || self.queries.contains(&reservation.get_key())
    }

    pub(super) fn has_request(&self, reservation: &Reservation) -> bool {
        // The close flag of a hub channel replaces the close request (H7).
        reservation.phase == Phase::Closing && !reservation.condition.is_routable()
            || reservation.commit.is_some() && !reservation.is_commit_refused
            || self.offers.contains_key(&reservation.get_key())
    }

    /// Sends this end's position.
    pub(super) fn send(&self, services: &mut Services, reservation: &Reservation, reply: Reply) {
        let key = reservation.get_key();
        let request = match (reservation.phase, reservation.get_presented_commit().cloned()) {
            (Phase::Closing | Phase::Closed, commit) => Some(FunderRequest::Close(commit)),
            (_, Some(commit)) => Some(FunderRequest::Commit(commit)),
            (_, None) => {
                self.offers.get(&key).map(|live| FunderRequest::Offer(live.get_offer().clone()))
            }
        };
        let last_hop = reservation.path.nodes.iter().nth_back(1).copied();
        let message = FunderMessage {
            condition: CompactCondition::new(&reservation.condition),
            last_hop: last_hop.or(Some(services.identity.address())),
            claim: HighestClaim::new(reservation.claim.as_ref(), reply.known_total),
            aborted: reply.aborted,
            request,
            echo: reply.echo,
            has_query: self.queries.contains(&key),
            may_lack_vouchers: services.history_verifier.get_rollback_boot()
                > reservation.opening_boot,
        };
        services.send_to(
            reservation.condition.beneficiary,
            &reservation.beneficiary_locator,
            Message::Funder(Box::new(message)),
            self.expects_answer(reservation).then_some(Topic::Funder(key)),
        );
    }

    /// The filings of each claim that its first hop does not show, of each undecided commit, and of the
    /// close of each expired reservation whose lock has not ended (V14).
    pub fn list_filings(&self, services: &Services, channels: &ChannelSet) -> Vec<Action> {
        let mut actions = Vec::new();
        if services.config.has_defect(Defect::NoFunderFiling) {
            return actions;
        }
        for reservation in self.reservations.iter() {
            let condition = reservation.condition;
            let claim = reservation.find_unpaid_claim(channels);
            actions.extend(claim.map(|claim| Action::FileClaim { condition: *condition, claim }));
            let commit = reservation.get_presented_commit().cloned().map(Box::new);
            actions.extend(commit.map(|commit| Action::FileCommit { condition, commit }));
            // A funder that has signed a voucher on its hub channel files that instead (H8).
            let hub_channel = reservation.find_hub_channel(channels);
            if !reservation.has_lock_ended
                && condition.expiry <= services.clock.get_signed_time()
                && hub_channel.is_none_or(|it| it.copy.get_signed_rank() == (0, false))
            {
                let close =
                    FundingClose::sign(&services.identity, &condition, reservation.get_total());
                actions.push(Action::FileClose { condition: *condition, close });
            }
        }
        actions
    }
}
