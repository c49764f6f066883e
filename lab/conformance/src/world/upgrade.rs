//! The answers of a ledger whose records are of format version 2.

use meshpay_protocol::Identity;
use meshpay_protocol::ledger::Signed;

use super::{NodeIndex, World};
use crate::cache::Shared;
use crate::node::Input;

impl World {
    /// Gives `node` a view without the ranks of its closed channels.
    pub fn deliver_view_without_ranks(&mut self, node: NodeIndex) {
        let mut view = self.submit_actions(node, Vec::new());
        view.submitted_ranks.clear();
        self.apply_input(
            node,
            Input::View(Shared::new(Signed::sign(&Identity::from_seed(&[255; 32]), view))),
        );
    }
}
