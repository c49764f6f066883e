//! Joining the town's roster, and the town's status.

use meshpay_node::api::{self, ApiError, MembershipView, PlannedChannelView, Request, Response};
use meshpay_protocol::Amount;
use meshpay_protocol::text::Contact;

use super::{Answer, Wallet, call_node};
use crate::model::{ErrorBody, ErrorCode, JoinRequest, Membership, SharingRequest, TownStatus};

impl Wallet {
    /// Returns what the roster said of this wallet at the last ledger sync, if it lists the wallet.
    pub async fn get_membership(&self) -> Answer<Option<Membership>> {
        let view = call_node!(self, Request::GetMembership, Response::Membership);
        Ok(view.map(|view| (*view).into()))
    }

    /// Accepts planned channels at the ledger. Each opens once its peer has accepted it too. A repeat
    /// accepts nothing twice.
    pub async fn join_town(&self, JoinRequest { channel_ids }: JoinRequest) -> Answer<Membership> {
        self.visit_ledger().await.map_err(ErrorBody::into_join_error)?;
        let view = self.request_membership(Request::GetMembership).await?;
        let offered = Vec::from_iter(view.channels.into_iter().filter(|channel| {
            matches!(channel.state, api::PlannedChannelState::Offered { .. })
                && channel_ids.contains(&channel.id)
        }));
        let (deposits, balance) =
            (offered.iter().map(|it| it.own_deposit).sum::<Amount>(), view.account_balance);
        if deposits > balance {
            let message = format!(
                "the channels take {deposits}, but the account holds {balance}. If the ledger has lost records, its \
                 operator must repeat the roster. Otherwise the account has spent these deposits, so close the \
                 channel that holds them, or pay the rest in at the ledger's operator"
            );
            return Err(ErrorBody::new(ErrorCode::Conflict, message));
        }
        self.request_membership(Request::AcceptPlannedChannels { ids: channel_ids }).await?;
        self.send_consents(offered).await.map_err(|cause| {
            let message =
                format!("some channels may not be accepted yet, so repeat the request: {cause}");
            ErrorBody::new(ErrorCode::Interrupted, message)
        })
    }

    async fn send_consents(&self, channels: Vec<PlannedChannelView>) -> Answer<Membership> {
        for PlannedChannelView { id, own_deposit: deposit, peer, is_private, state, .. } in channels
        {
            if state != (api::PlannedChannelState::Offered { is_proposer: true }) {
                continue;
            }
            let contact =
                Contact { key: peer.key, kind: peer.kind, locator: Vec::new(), hints: Vec::new() };
            let request = Request::OpenChannel {
                peer: contact.to_string(),
                deposit,
                peer_deposit: peer.deposit,
                is_private,
            };
            if let Err(error) = self.handle.call_node(request).await {
                // An earlier sync may have accepted the peer's proposal of the same channel.
                let channels = call_node!(self, Request::ListChannels, Response::Channels);
                channels.iter().find(|channel| channel.id == id).ok_or(error)?;
            }
        }
        self.visit_ledger().await?;
        Ok(self.request_membership(Request::GetMembership).await?.into())
    }

    /// Sets whether the town's kiosks and its operator learn how full this wallet's channels are.
    pub async fn set_fill_level_sharing(&self, request: SharingRequest) -> Answer<Membership> {
        let request = Request::SetFillLevelSharing { is_enabled: request.is_enabled };
        Ok(self.request_membership(request).await?.into())
    }

    /// Returns what this kiosk knows of the town's kiosks and vendors, and starts to ask them again.
    pub async fn get_town_status(&self) -> Answer<TownStatus> {
        Ok(call_node!(self, Request::GetTownStatus, Response::TownStatus).into())
    }

    async fn request_membership(&self, request: Request) -> Answer<MembershipView> {
        Ok(*call_node!(self, request, Response::Membership).ok_or(ApiError::NoMembership)?)
    }
}
