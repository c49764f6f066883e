//! The claims of one voucher that its beneficiary shows only to the ledger. They count together, and
//! only if the beneficiary's own locks pay them (V14).

use std::sync::Arc;

use meshpay_protocol::codec::embedded;
use meshpay_protocol::funding::{FundingClaim, FundingCondition, get_claim_total};
use meshpay_protocol::ledger::ExpectedLock;
use meshpay_protocol::limits::MAX_DRAW_COUNT;
use meshpay_protocol::state::Side;
use meshpay_protocol::{Amount, ChannelId, NodeKey};
use minicbor::{Decode, Encode};

use crate::error::ActionError;
use crate::filings::quotas::FilingSubject;
use crate::records::{RecordKey, Stage};
use crate::state::LedgerState;

type Claims = [(FundingCondition, Arc<FundingClaim>)];

/// Claims that wait for the payout of their last hops. No answer shows them, since each is a receipt.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct HeldClaims {
    #[cbor(n(0), with = "embedded")]
    claims: Vec<(FundingCondition, Arc<FundingClaim>)>,
    /// For each claim, the lock that it is for and that lock's offerer.
    #[n(1)]
    last_hops: Vec<(ExpectedLock, Side)>,
}

impl HeldClaims {
    fn get_first_total(&self) -> Amount {
        self.claims[0].1.get_total()
    }
}

impl LedgerState {
    /// Files all `claims`, unless one may have expired or exceeds the quota of `requester`. With
    /// `last_hops`, one for each claim, it first waits for the payout of those channels.
    pub(crate) fn file_all_claims(
        &mut self,
        requester: NodeKey,
        claims: &Claims,
        last_hops: &[ExpectedLock],
    ) -> Result<(), ActionError> {
        if claims.len() > MAX_DRAW_COUNT || ![0, claims.len()].contains(&last_hops.len()) {
            return Err(ActionError::InvalidClaim);
        }
        self.check_claims(&Vec::from_iter(claims.iter().map(|it| (&it.0, &it.1))))?;
        let last_hops = last_hops.iter().map(|lock| {
            Ok((*lock, self.find_own_channel(&requester, lock.location.channel)?.1.opposite()))
        });
        let held = HeldClaims {
            claims: claims.to_vec(),
            last_hops: last_hops.collect::<Result<_, ActionError>>()?,
        };
        if self.has_any_claim_expired(claims) {
            return Ok(());
        }
        let is_held =
            self.find_held_key(&held).is_some_and(|it| self.get_held_claims(it).is_some());
        for (condition, _) in claims {
            if !is_held && !self.claims.contains_key(condition) {
                self.charge_filing(requester, FilingSubject::FundingLock(condition))?;
            }
        }
        self.decide_held_claims(held);
        Ok(())
    }

    /// Decides the claims that have waited for the payout of channel `id`.
    pub(crate) fn release_held_claims(&mut self, id: ChannelId) {
        for held in self.held_claims.get(&id).cloned().unwrap_or_default().into_values() {
            self.decide_held_claims(held);
        }
    }

    fn get_held_claims(
        &self,
        (id, condition): (ChannelId, FundingCondition),
    ) -> Option<&HeldClaims> {
        self.held_claims.get(&id)?.get(&condition)
    }

    /// The first last hop of `held` that is not paid out, and its first condition.
    fn find_held_key(&self, held: &HeldClaims) -> Option<(ChannelId, FundingCondition)> {
        let mut ids = held.last_hops.iter().map(|(lock, _)| lock.location.channel);
        let id = ids.find(|id| !matches!(self.channels[id].stage, Stage::Closed(_)))?;
        Some((id, held.claims[0].0))
    }

    /// Stores `held` until the next payout that it waits for, or else files or discards it.
    fn decide_held_claims(&mut self, held: HeldClaims) {
        if let Some(key) = self.find_held_key(&held) {
            let old_total = self.get_held_claims(key).map(HeldClaims::get_first_total);
            if old_total < Some(held.get_first_total()) {
                self.held_claims.entry(key.0).or_default().insert(key.1, held);
                self.mark_changed(RecordKey::HeldClaims(key));
            }
            return;
        }
        let mut draws = held.claims.iter().zip(&held.last_hops);
        if self.has_any_claim_expired(&held.claims)
            || !draws.all(|((condition, _), last_hop)| self.has_expected_lock(condition, *last_hop))
        {
            return;
        }
        for (condition, claim) in &held.claims {
            if claim.get_total() > get_claim_total(self.claims.get(condition)) {
                self.insert_claim(condition, claim);
            }
        }
    }

    fn has_any_claim_expired(&self, claims: &Claims) -> bool {
        claims.iter().any(|(it, _)| self.has_claim_expired(it))
    }

    /// Whether the outcome of a paid-out channel has the lock `expected` of `offerer` pending.
    fn has_expected_lock(
        &self,
        condition: &FundingCondition,
        (expected, offerer): (ExpectedLock, Side),
    ) -> bool {
        let ExpectedLock { location, total } = expected;
        let Stage::Closed(outcome) = &self.channels[&location.channel].stage else { return false };
        outcome.funding[offerer]
            .get_open(location.index)
            .is_some_and(|entry| entry.lock.condition == *condition && entry.get_total() <= total)
    }
}
