//! Syncs to the ledger.

use meshpay_base::NodeKind;
use meshpay_ledger::wire::{Deposit, DepositId};
use meshpay_ledger::{Ledger, RequestError};
use meshpay_protocol::ledger::{
    AccountView, Action, Agreement, Certificate, Signed, SyncNonce, SyncRequest,
};
use meshpay_protocol::state::{Opening, Party};
use meshpay_protocol::{Amount, Identity, SyncMode, SyncTicket};

use super::{DEPOSIT, LEDGER_SYNC_INTERVAL, NodeIndex, World};
use crate::cache::Shared;
use crate::node::Input;

/// A signed sync, and what its sender keeps of it.
#[derive(Clone, PartialEq, Hash)]
pub(super) struct PreparedSync {
    pub request: Shared<Signed<SyncRequest>>,
    pub ticket: SyncTicket,
}

impl World {
    /// The ledger as of the last sync.
    pub fn get_ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Sets the ledger's clock `lead` ahead of the true time. The ledger never goes back.
    pub fn advance_ledger_time(&mut self, lead: std::time::Duration) {
        let time = self.get_time() + lead;
        self.ledger.edit(|ledger| ledger.advance_time(time));
    }

    /// Starts the ledger after a downtime since its last sync.
    pub fn resume_ledger(&mut self) {
        let time = self.get_time();
        self.ledger.edit(|ledger| ledger.resume_at(time));
    }

    /// Asks `node` to close its channel with `peer`: cooperatively, or with `force` unilaterally.
    pub fn close_channel(&mut self, node: NodeIndex, peer: NodeIndex, force: bool) {
        let channel = self.get_channel(node, peer).id;
        self.apply_input(node, Input::Close { channel, force });
    }

    /// Makes the operator credit the account of `node` with `cents`, which are no gain. Call it once for each node.
    pub fn add_funding(&mut self, node: NodeIndex, cents: u64) {
        self.fund_account(node, cents, u8::MAX);
        self.hosts[node].funding += cents;
    }

    /// Funds both nodes and opens their next channel.
    pub fn open_channel(&mut self, nodes: [NodeIndex; 2]) {
        let (peer, amount) =
            ((self.get_identity(nodes[1]).key(), NodeKind::Kiosk), Amount(DEPOSIT));
        let opening = self.get_engine(nodes[0]).make_opening(peer, amount, amount).unwrap();
        for node in nodes {
            let account = self.get_identity(node).key();
            let id = meshpay_protocol::codec::hash("test-deposit", &(&opening, account));
            let deposit = Deposit { id: DepositId(id.truncate()), account, amount };
            self.ledger.edit(|ledger| ledger.deposit(deposit)).unwrap();
            self.hosts[node].funding += DEPOSIT;
            self.sync_once(node, std::slice::from_ref(&opening));
        }
        self.sync_ledger(nodes[0]);
    }

    /// Makes `node` open a channel with `peer` and only its own `deposit`. Only `peer` gets the ledger's answer.
    pub fn open_without_answer(&mut self, node: NodeIndex, peer: NodeIndex, deposit: Amount) {
        let party = (self.get_identity(peer).key(), NodeKind::Kiosk);
        let opening = self.get_engine(node).make_opening(party, deposit, Amount::ZERO).unwrap();
        self.send_sync(&self.prepare_sync(node, std::slice::from_ref(&opening)).request);
        self.sync_once(peer, &[opening]);
    }

    /// Makes each of `strangers` propose a channel that costs `node` nothing, and `node` sync with the ledger.
    pub fn receive_proposals(&mut self, node: NodeIndex, strangers: &[Identity]) {
        let (engine, now, amount) = (self.get_engine(node).clone(), self.get_time(), Amount(1));
        self.ledger.edit(|ledger| {
            for stranger in strangers {
                let account = stranger.key();
                let id =
                    DepositId(meshpay_protocol::codec::hash("test-deposit", &account).truncate());
                ledger.deposit(Deposit { id, account, amount }).unwrap();
                let opening =
                    engine.make_opening((account, NodeKind::Phone), Amount::ZERO, amount).unwrap();
                let open = Action::Open { signature: stranger.sign(&opening.to_digest()), opening };
                ledger
                    .handle_sync_request(
                        now,
                        &Signed::sign(stranger, SyncRequest::new(SyncNonce([0; 16]), vec![open])),
                    )
                    .unwrap();
            }
        });
        self.sync_ledger(node);
    }

    /// An opening that both `nodes` signed and no ledger funded, certified by the second node.
    pub fn forge_certificate(&self, nodes: [NodeIndex; 2]) -> Certificate {
        let (peer, amount) =
            ((self.get_identity(nodes[1]).key(), NodeKind::Kiosk), Amount(DEPOSIT));
        let opening = self.get_engine(nodes[0]).make_opening(peer, amount, amount).unwrap();
        let sign =
            |party: Party| self.get_identity(self.find_node(&party.key)).sign(&opening.to_digest());
        let signatures = opening.parties.map(sign);
        Signed::sign(self.get_identity(nodes[1]), Agreement { opening, signatures })
    }

    /// Closes the idle channel of `nodes` cooperatively, and opens and resumes their next one.
    pub fn reopen_channel(&mut self, nodes: [NodeIndex; 2]) {
        self.close_channel(nodes[0], nodes[1], false);
        self.deliver_all();
        self.sync_with_honest_nodes();
        self.open_channel(nodes);
        self.deliver_all();
    }

    /// Makes `node` sync with the ledger until a sync changes nothing, as a node that is online does.
    pub fn sync_ledger(&mut self, node: NodeIndex) {
        assert!(!self.is_stalled(node), "a visit waits for the node's commit");
        // A sync can restore an expiry entry that the next one prunes, so the states may form a cycle.
        let (mut states, mut undecidable_requests) = (Vec::new(), Vec::new());
        loop {
            let state = (self.ledger.clone(), self.hosts[node].node.clone());
            if states.contains(&state) {
                return;
            }
            states.push(state);
            if let Some(request) = self.find_undecidable_refill(node) {
                if undecidable_requests.contains(&request) {
                    return;
                }
                undecidable_requests.push(request);
            }
            self.sync_once(node, &[]);
        }
    }

    /// Returns the next sync of `node` without its nonce and sequence, if it has a refill for a recovering ledger.
    /// Each such sync advances the node's sequence, so the states never repeat.
    fn find_undecidable_refill(&self, node: NodeIndex) -> Option<SyncRequest> {
        let request = self.ledger.is_recovering().then(|| self.prepare_sync(node, &[]).request)?;
        let has_refill = request.body.actions.iter().any(|it| matches!(it, Action::Refill { .. }));
        let nonce = SyncNonce([0; 16]);
        has_refill.then(|| SyncRequest { nonce, sequence: None, ..request.body.clone() })
    }

    /// Makes `node` send one sync. With `is_answered` it also receives the answer.
    pub fn send_one_sync(&mut self, node: NodeIndex, is_answered: bool) {
        if is_answered {
            self.sync_once(node, &[]);
        } else {
            self.send_sync(&self.prepare_sync(node, &[]).request);
            self.skip_sync(node);
        }
    }

    /// Makes `node` send one sync that the ledger of `other` answers, as if a gateway had diverted it.
    pub fn divert_sync(&mut self, node: NodeIndex, other: &mut Self) {
        let PreparedSync { request, ticket } = self.prepare_sync(node, &[]);
        let view = other.send_sync(&request).expect("the sync changes no proposal");
        self.apply_input(node, Input::View { ticket, view, is_trusted: true });
    }

    /// Makes `node` send a sync that stays in flight until [`deliver_sync`](Self::deliver_sync).
    pub fn delay_sync(&mut self, node: NodeIndex) {
        self.delayed_syncs.push(self.prepare_sync(node, &[]).request);
        self.skip_sync(node);
    }

    /// Advances the sequence of `node` past a sync with a refill that gets no answer. Any other sync can repeat.
    fn skip_sync(&mut self, node: NodeIndex) {
        if self.get_engine(node).iter_channels().any(|channel| channel.deposits.queued.is_some()) {
            self.apply_input(node, Input::PrepareSync);
        }
    }

    /// The actions of the sync that `node` would sign now.
    pub fn list_sync_actions(&self, node: NodeIndex) -> Vec<Action> {
        self.prepare_sync(node, &[]).request.body.actions.clone()
    }

    /// The number of syncs in flight.
    pub fn count_delayed_syncs(&self) -> usize {
        self.delayed_syncs.len()
    }

    /// The delayed sync at `index`, as the ledger would receive it.
    pub fn get_delayed_sync(&self, index: usize) -> &Signed<SyncRequest> {
        &self.delayed_syncs[index]
    }

    /// Gives the ledger the delayed sync at `index`, and drops the answer.
    pub fn deliver_sync(&mut self, index: usize) {
        let sync_request = self.delayed_syncs.remove(index);
        self.send_sync(&sync_request);
    }

    /// Makes a sync of `node` fail to reach the ledger.
    pub fn fail_sync(&mut self, node: NodeIndex) {
        self.apply_input(node, Input::SyncFailure);
    }

    /// Makes every honest node sync with the ledger.
    pub fn sync_with_honest_nodes(&mut self) {
        for node in self.iter_nodes() {
            if self.is_honest(node) {
                self.sync_ledger(node);
            }
        }
    }

    /// Makes every honest node sync with the ledger, lets 29 days pass, and makes them sync again.
    pub fn pass_sync_interval(&mut self) {
        self.sync_with_honest_nodes();
        self.advance_time(LEDGER_SYNC_INTERVAL);
        self.sync_with_honest_nodes();
    }

    /// Sends the ledger `actions` in the name of `node`, without its engine.
    pub fn submit_actions(&mut self, node: NodeIndex, actions: Vec<Action>) -> AccountView {
        let sync_request = SyncRequest::new(SyncNonce([0; 16]), actions);
        let sign = || Shared::new(Signed::sign(self.get_identity(node), sync_request.clone()));
        let signed = self.environment.0.syncs.get_or_compute(&(node, &sync_request), sign);
        self.send_sync(&signed).expect("a request without a sequence is answered").body.clone()
    }

    fn sync_once(&mut self, node: NodeIndex, openings: &[Opening]) {
        let PreparedSync { request, ticket } = self.prepare_sync(node, openings);
        let Some(view) = self.send_sync(&request) else {
            // The engine's copy has signed the same request again, where a node draws another nonce.
            self.apply_input(node, Input::PrepareSync);
            return self.sync_once(node, openings);
        };
        self.apply_input(node, Input::View { ticket, view, is_trusted: true });
    }

    /// Returns the sync that `node` would sign now. The node does not change.
    pub(super) fn prepare_sync(&self, node: NodeIndex, openings: &[Opening]) -> PreparedSync {
        let (current, now) = (&self.hosts[node].node, self.read_clocks(node).monotonic);
        // The copy keeps the sync's nonce out of the engine's state.
        let prepare = || {
            let actions =
                openings.iter().map(|it| current.engine.sign_opening(it.clone())).collect();
            let (request, ticket) =
                current.engine.clone().prepare_sync(now, actions, SyncMode::Normal);
            PreparedSync { request: Shared::new(request), ticket }
        };
        self.environment.0.prepared_syncs.get_or_compute(&(current, now, openings), prepare)
    }

    /// Returns the answer, which a repeated request that changes a proposal does not get.
    pub(super) fn send_sync(
        &mut self,
        sync_request: &Shared<Signed<SyncRequest>>,
    ) -> Option<Shared<Signed<AccountView>>> {
        let (environment, now) = (&self.environment.0, self.get_time());
        let (ledger, view) =
            environment.views.get_or_compute(&(&self.ledger, now, sync_request), || {
                let mut ledger = Ledger::clone(&self.ledger);
                let view = match ledger.handle_sync_request(now, sync_request) {
                    Err(RequestError::RepeatedSync) => None,
                    result => Some(Shared::new(result.unwrap())),
                };
                (environment.ledgers.intern(ledger), view)
            });
        self.ledger = ledger;
        view
    }
}
