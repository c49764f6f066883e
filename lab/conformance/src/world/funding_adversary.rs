//! What a dishonest node can sign and say about virtual channels.

use std::sync::Arc;

use meshpay_protocol::funding::{
    Draw, FundingClaim, FundingCondition, FundingEntry, FundingLock, HubVoucher, OpenedCondition,
};
use meshpay_protocol::message::{
    BeneficiaryMessage, BeneficiaryStatus, CompactCondition, FunderMessage, FunderRequest,
    HighestClaim, VoucherCommit, VoucherDecision,
};
use meshpay_protocol::state::Operation;
use meshpay_protocol::{Amount, HistoryState, Message, PaymentStatus, Receipt, RoutedLock};

use super::{DAY, NodeIndex, World};

impl World {
    /// The condition of the first funding lock on the first hop of `path`.
    #[track_caller]
    pub fn get_condition(&self, path: &[NodeIndex]) -> OpenedCondition {
        self.open_condition(&self.list_funding_locks(path[0], path[1])[0].lock).unwrap()
    }

    /// The condition of `lock` as its funder knows it, unless another node has changed it.
    pub fn open_condition(&self, lock: &FundingLock) -> Option<OpenedCondition> {
        let open = || {
            (0..self.hosts.len()).map(|node| self.get_identity(node)).find_map(|funder| {
                let (condition, _) = lock.open_own_route(funder, funder.address())?;
                let key =
                    condition.blinding?.blind_key(meshpay_protocol::End::Payer, &funder.key())?;
                (key == lock.condition.funder).then_some(condition)
            })
        };
        self.environment.0.conditions.get_or_compute(lock, open)
    }

    /// A commit of `cents` by the funder of `condition`, whose voucher states `total`. Equal values
    /// of `seed` give equal secrets and payment ids.
    pub fn forge_commit(
        &self,
        condition: &OpenedCondition,
        [cents, total]: [u64; 2],
        seed: u8,
    ) -> VoucherCommit {
        let ends = [condition.funder, condition.beneficiary].map(|key| self.find_node(&key));
        let (_, terms, proof) = self.forge_lock(&ends, cents, seed);
        let draws = vec![Draw::new(condition, Amount(total))];
        VoucherCommit::sign(self.get_identity(ends[0]), condition, draws, (terms, proof.secret))
    }

    /// A claim of `total` that both ends of `condition` sign together.
    pub fn forge_claim(&self, condition: &OpenedCondition, total: u64) -> Arc<FundingClaim> {
        let commit = self.forge_commit(condition, [total, total], 200);
        let beneficiary = self.get_identity(self.find_node(&condition.beneficiary));
        let receipt = Receipt::sign(beneficiary, commit.offer.to_terms(condition));
        Arc::new(commit.to_claim(condition, receipt.signature))
    }

    /// The message with `request` of a funder whose lock arrives from `last_hop`, and that shows no
    /// claim.
    pub fn forge_request(
        &self,
        condition: &OpenedCondition,
        last_hop: NodeIndex,
        request: FunderRequest,
    ) -> Message {
        Message::Funder(Box::new(FunderMessage {
            condition: CompactCondition::new(condition),
            last_hop: Some(self.get_identity(last_hop).address()),
            claim: HighestClaim::Total(Amount::ZERO),
            aborted: Vec::new(),
            request: Some(request),
            echo: None,
            has_query: false,
            may_lack_vouchers: false,
        }))
    }

    /// What the dishonest beneficiary of `condition` can answer, whatever it has redeemed: each
    /// status, alone and with the refusal of each commit.
    pub fn forge_answers(&self, condition: &OpenedCondition) -> Vec<Message> {
        let payments = self.get_engine(self.find_node(&condition.funder)).iter_active_payments();
        let refusals = payments.filter_map(|payment| match payment.status {
            PaymentStatus::Committed { secret, .. } => {
                Some(Some((secret.to_hash(), VoucherDecision::Refused)))
            }
            _ => None,
        });
        let answers = refusals.chain([None]).flat_map(|decision| {
            [BeneficiaryStatus::Open, BeneficiaryStatus::Closed, BeneficiaryStatus::Absent].map(
                |status| BeneficiaryMessage {
                    condition: CompactCondition::new(condition),
                    status,
                    claim: HighestClaim::Total(Amount::ZERO),
                    accepted: Vec::new(),
                    decision: decision.clone(),
                    query: None,
                    echo: None,
                    history: HistoryState::Complete,
                },
            )
        });
        answers.map(|answer| Message::Beneficiary(Box::new(answer))).collect()
    }

    /// Every funding lock in the channels of `node`.
    pub fn list_known_funding_locks(&self, node: NodeIndex) -> Vec<FundingEntry> {
        let engine = self.get_engine(node);
        let states = engine.iter_channels().filter_map(|it| engine.get_channel_state(it.id));
        let entries = states.flat_map(|state| &state.sides).flat_map(|side| side.funding.iter());
        entries.map(|(_, entry)| entry.clone()).collect()
    }

    /// The claims in the channels of the dishonest `node`. Where both ends of a virtual channel are
    /// dishonest, they also sign one of its whole capacity.
    pub fn list_known_claims(&self, node: NodeIndex) -> Vec<(FundingCondition, Arc<FundingClaim>)> {
        let mut claims = Vec::new();
        for entry in self.list_known_funding_locks(node) {
            let condition = entry.lock.condition;
            let is_collusion = |it: &OpenedCondition| {
                [it.funder, it.beneficiary].iter().all(|key| !self.is_honest(self.find_node(key)))
            };
            let opened = self.open_condition(&entry.lock);
            let hub_claims = opened.iter().flat_map(|it| self.list_hub_claims(node, it));
            let forged =
                opened.filter(|it| !it.is_routable()).filter(is_collusion).map(|condition| {
                    let forge = || self.forge_claim(&condition, condition.capacity.0);
                    self.environment.0.claims.get_or_compute(&condition, forge)
                });
            for claim in entry.claim.into_iter().chain(forged).chain(hub_claims) {
                if !claims.contains(&(condition, claim.clone())) {
                    claims.push((condition, claim));
                }
            }
        }
        claims
    }

    /// The claim of each voucher that the dishonest hub `node` ever got on `condition`, with every proof that it knows.
    fn list_hub_claims(
        &self,
        node: NodeIndex,
        condition: &OpenedCondition,
    ) -> Vec<Arc<FundingClaim>> {
        if !condition.is_routable() || self.find_node(&condition.beneficiary) != node {
            return Vec::new();
        }
        let (funder, proofs) = (self.find_node(&condition.funder), self.list_known_proofs(node));
        let find_proof =
            |lock: &_| proofs.iter().find(|(it, _)| it == lock).map(|(_, proof)| proof.clone());
        let claims = self.list_evidence(node, funder).into_iter().filter_map(|evidence| {
            let side = self.get_side(funder, node);
            HubVoucher::from_evidence(&condition.to_digest(), side, evidence)?.to_claim(find_proof)
        });
        claims.collect()
    }

    /// The operations on funding locks that the dishonest `node` may sign for `peer`.
    pub(crate) fn list_funding_forgeries(&self, [node, peer]: [NodeIndex; 2]) -> Vec<Operation> {
        let (state, peer_side) = self.get_state(peer, node);
        let (claims, mut operations) = (self.list_known_claims(node), Vec::new());
        for (index, _) in state.sides[peer_side].funding.iter() {
            operations.push(Operation::End { index, claim: None, reason: None });
            for (_, claim) in claims.iter().cloned() {
                operations.push(Operation::End { index, claim: Some(claim.clone()), reason: None });
                operations.push(Operation::Redeem { index, claim });
            }
        }
        let offered = &state.sides[peer_side.opposite()].funding;
        operations.extend(offered.iter().map(|(index, _)| Operation::Drop { index }));
        // A copy makes two locks with one condition.
        let copies = offered.iter().map(|(_, entry)| FundingLock::clone(&entry.lock));
        let known = self.list_known_funding_locks(node);
        let address = self.get_identity(peer).address();
        let forwards =
            known.iter().filter_map(|it| it.lock.to_forward(self.get_identity(node), None));
        let toward_peer = forwards.filter(|(hop, _)| hop.node == address);
        let locks = copies.chain(toward_peer.flat_map(|(_, forward)| list_variants(&forward)));
        operations.extend(locks.map(|lock| Operation::AddFunding(Arc::new(lock))));
        operations
    }
}

/// The correct `forward` with a smaller amount, a smaller capacity or a later expiry.
fn list_variants(forward: &FundingLock) -> [FundingLock; 3] {
    let [mut smaller, mut narrower, mut later] = [(); 3].map(|()| forward.clone());
    smaller.amount.0 -= 1;
    narrower.amount.0 -= 1;
    narrower.condition.capacity.0 -= 1;
    later.condition.expiry = later.condition.expiry + DAY;
    [smaller, narrower, later]
}
