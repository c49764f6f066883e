//! The stored form of the queued requests and their rejections.

use meshpay_protocol::ledger::Proposal;
use meshpay_protocol::state::Opening;
use meshpay_protocol::{NodeKey, ProposalView};
use minicbor::{Decode, Encode};

use super::LedgerRequest;
use super::rejections::QueuedRejection;

/// A [`LedgerRequest`] with an action, or its rejection. The second field of a request is the node's sequence when the
/// request was made, which format 5 lacks.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(super) enum StoredRequest {
    #[n(0)]
    Open(#[n(0)] Opening, #[n(1)] Option<u64>),
    #[n(1)]
    Accept(#[n(0)] Opening, #[n(1)] Option<u64>),
    #[n(2)]
    Cancel(#[n(0)] Proposal, #[n(1)] Option<u64>),
    #[n(3)]
    Rejected(#[n(0)] QueuedRejection),
}

impl StoredRequest {
    /// Returns the stored form of `request`, which was made at `sequence`, unless it has no action.
    pub fn from_request(request: &LedgerRequest, sequence: u64) -> Option<Self> {
        Some(match request {
            LedgerRequest::Synchronize => return None,
            LedgerRequest::Open(opening) => Self::Open(opening.clone(), Some(sequence)),
            LedgerRequest::Accept(opening) => Self::Accept(opening.clone(), Some(sequence)),
            LedgerRequest::Cancel(view) => {
                let peer_side = view.opening.find_side(&view.peer.key)?;
                let proposer = if view.is_outgoing { peer_side.opposite() } else { peer_side };
                let (opening, refusal) = (view.opening.clone(), view.refusal);
                Self::Cancel(Proposal { opening, proposer, refusal }, Some(sequence))
            }
        })
    }

    /// Returns the undecided request of the node with `own_key`, and the sequence at which it was made.
    pub fn to_request(&self, own_key: NodeKey) -> Option<(LedgerRequest, u64)> {
        let (request, sequence) = match self {
            Self::Open(opening, sequence) => (LedgerRequest::Open(opening.clone()), sequence),
            Self::Accept(opening, sequence) => (LedgerRequest::Accept(opening.clone()), sequence),
            Self::Cancel(proposal, sequence) => {
                let view = ProposalView::describe(proposal, own_key)?;
                (LedgerRequest::Cancel(Box::new(view)), sequence)
            }
            Self::Rejected(_) => return None,
        };
        Some((request, sequence.unwrap_or_default()))
    }

    pub fn get_rejection(&self) -> Option<&QueuedRejection> {
        match self {
            Self::Rejected(rejection) => Some(rejection),
            Self::Open(..) | Self::Accept(..) | Self::Cancel(..) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use meshpay_base::NodeKind;
    use meshpay_protocol::state::Party;
    use meshpay_protocol::{Amount, Identity};

    use super::*;

    #[derive(Encode)]
    enum Format5Request {
        #[n(0)]
        Open(#[n(0)] Opening),
    }

    #[test]
    fn request_of_format_5_has_no_sequence() {
        let [own, peer] = [1, 2].map(|index| {
            let key = Identity::from_seed(&[index; 32]).key();
            Party { key, kind: NodeKind::Phone, deposit: Amount(100) }
        });
        let opening = Opening::new(own, peer, 0);
        let bytes = minicbor::to_vec([Format5Request::Open(opening.clone())]).unwrap();
        let record: Vec<StoredRequest> = minicbor::decode(&bytes).unwrap();
        assert_eq!(record, [StoredRequest::Open(opening, None)]);
    }
}
