//! The stored form of the requests that a gateway may hold.

use meshpay_protocol::ledger::Proposal;
use meshpay_protocol::state::Opening;
use meshpay_protocol::{NodeKey, ProposalView};
use minicbor::{Decode, Encode};

use super::LedgerRequest;

/// A [`LedgerRequest`] with an action.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(super) enum StoredRequest {
    #[n(0)]
    Open(#[n(0)] Opening),
    #[n(1)]
    Accept(#[n(0)] Opening),
    #[n(2)]
    Cancel(#[n(0)] Proposal),
}

impl StoredRequest {
    /// Returns the stored form of `request`, unless it has no action.
    pub fn from_request(request: &LedgerRequest) -> Option<Self> {
        Some(match request {
            LedgerRequest::Synchronize => return None,
            LedgerRequest::Open(opening) => Self::Open(opening.clone()),
            LedgerRequest::Accept(opening) => Self::Accept(opening.clone()),
            LedgerRequest::Cancel(view) => {
                let peer_side = view.opening.find_side(&view.peer.key)?;
                let proposer = if view.is_outgoing { peer_side.opposite() } else { peer_side };
                let (opening, refusal) = (view.opening.clone(), view.refusal);
                Self::Cancel(Proposal { opening, proposer, refusal })
            }
        })
    }

    /// Returns the request of the node with `own_key`.
    pub fn to_request(&self, own_key: NodeKey) -> Option<LedgerRequest> {
        Some(match self {
            Self::Open(opening) => LedgerRequest::Open(opening.clone()),
            Self::Accept(opening) => LedgerRequest::Accept(opening.clone()),
            Self::Cancel(proposal) => {
                LedgerRequest::Cancel(Box::new(ProposalView::describe(proposal, own_key)?))
            }
        })
    }
}
