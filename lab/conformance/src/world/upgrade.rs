//! The answers of a ledger whose records are of format version 2.

use meshpay_protocol::Identity;
use meshpay_protocol::ledger::Signed;

use super::{NodeIndex, World};
use crate::cache::Shared;
use crate::node::Input;

impl World {
    /// Gives `node` a view without the ranks of its closed channels.
    pub fn deliver_view_without_ranks(&mut self, node: NodeIndex) {
        let sync = self.prepare_sync(node, &[]);
        let mut view = self.submit_actions(node, Vec::new());
        view.nonce = sync.request.body.nonce;
        view.submitted_ranks.clear();
        let view = Shared::new(Signed::sign(&Identity::from_seed(&[255; 32]), view));
        self.apply_input(node, Input::View { ticket: sync.ticket, view, is_trusted: true });
    }
}
