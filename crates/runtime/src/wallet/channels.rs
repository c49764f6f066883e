//! Channels and proposals.

use meshpay_node::api::{Request, Response};
use meshpay_protocol::{Amount, ChannelId};

use super::{Answer, Wallet, call_node};
use crate::model::{
    Channel, CloseChannelRequest, OpenChannelRequest, OpenChannelResponse, PlannedChannelState,
    RefillChannelRequest,
};

impl Wallet {
    /// Returns all channels with their open locks, and then the proposals as of the last ledger sync.
    pub async fn list_channels(&self) -> Answer<Vec<Channel>> {
        let channels = call_node!(self, Request::ListChannels, Response::Channels);
        let mut proposals = call_node!(self, Request::ListProposals, Response::Proposals);
        proposals.retain(|proposal| channels.iter().all(|channel| channel.id != proposal.id));
        let proposals = proposals.into_iter().map(Channel::from);
        Ok(channels.into_iter().map(Channel::from).chain(proposals).collect())
    }

    /// Agrees to a channel at the ledger. It opens when both ends have agreed.
    pub async fn open_channel(&self, request: OpenChannelRequest) -> Answer<OpenChannelResponse> {
        Ok(describe_opening(self.handle.call_node(request.into()).await?))
    }

    /// Agrees to a peer's proposal at the ledger, which opens the channel.
    pub async fn accept_proposal(&self, id: ChannelId) -> Answer<OpenChannelResponse> {
        Ok(describe_opening(self.handle.call_node(Request::AcceptProposal { id }).await?))
    }

    /// Queues a refill of an open channel from the ledger account, and starts a ledger sync. The channel's `refill`
    /// shows it until the ledger has certified it.
    pub async fn refill_channel(
        &self,
        id: ChannelId,
        request: RefillChannelRequest,
    ) -> Answer<Channel> {
        let request = Request::RefillChannel { id, deposit: Amount(request.deposit_cents) };
        Ok((*call_node!(self, request, Response::Channel)).into())
    }

    /// Starts to close a channel. The node submits the close when it reaches the ledger.
    ///
    /// For a proposal, withdraws or declines it, which needs the ledger or a gateway.
    pub async fn close_channel(
        &self,
        id: ChannelId,
        request: CloseChannelRequest,
    ) -> Answer<Channel> {
        Ok(
            match self.handle.call_node(Request::CloseChannel { id, mode: request.into() }).await? {
                Response::Channel(view) => (*view).into(),
                Response::Withdrawn(proposal) => {
                    Channel::describe_withdrawn(*proposal, self.is_channel_offered(id).await)
                }
                other => unreachable!("expected a channel or a proposal, got {other:?}"),
            },
        )
    }

    /// Whether the roster plans channel `id`, and it waits for this wallet's consent.
    async fn is_channel_offered(&self, id: ChannelId) -> bool {
        let membership = self.get_membership().await.ok().flatten();
        let mut planned = membership.into_iter().flat_map(|it| it.channels);
        planned.any(|it| it.id == id && it.state == PlannedChannelState::Offered)
    }
}

fn describe_opening(response: Response) -> OpenChannelResponse {
    match response {
        Response::Channel(view) => {
            OpenChannelResponse { id: view.id, channel: Some((*view).into()) }
        }
        Response::Proposed(id) => OpenChannelResponse { id, channel: None },
        other => unreachable!("expected a channel or a proposal, got {other:?}"),
    }
}
