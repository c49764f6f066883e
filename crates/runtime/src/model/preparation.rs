//! Preparing for an outage: where the wallet reserves, and whether a vendor's channels have room.

use meshpay_base::Address;
use meshpay_node::api;
use meshpay_protocol::{Amount, NodeKey, ReservationId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Message, Text};

/// A request to reserve money where the wallet is likely to pay. A repeat adds only what is missing.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(default, deny_unknown_fields)]
pub struct PrepareRequest {
    /// At most 10,000 purchases that were not paid with this wallet. The wallet adds its own.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub purchases: Vec<PastPurchase>,
    /// Whether to return the plan and reserve nothing.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub is_dry_run: bool,
}

/// A purchase that was paid by other means.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct PastPurchase {
    /// The payee's address (`mpa1...`), or one of its invoices (`mpi1...`).
    pub payee: String,
    pub amount_cents: u64,
}

impl From<PrepareRequest> for api::Request {
    fn from(PrepareRequest { purchases, is_dry_run }: PrepareRequest) -> Self {
        let purchases = (purchases.into_iter())
            .map(|it| api::PastPurchase { payee: it.payee, amount: Amount(it.amount_cents) });
        Self::Prepare { purchases: purchases.collect(), is_dry_run }
    }
}

/// How a wallet is prepared for an outage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Preparation {
    /// The most important payee first.
    pub reservations: Vec<PlannedReservation>,
    /// The most that the wallet reserves in all.
    pub budget_cents: u64,
    /// The most that it adds in the next 15 minutes, at vendors and hubs that channel peers name meanwhile.
    pub vendor_budget_cents: u64,
    /// The past payees that `reservations` omits because the budget, or the limit on the number of
    /// reservations, has no room for them.
    #[serde(default)]
    pub unfunded_payee_count: u32,
    pub room: ReceivingRoom,
}

/// What a preparation reserves at one payee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct PlannedReservation {
    /// The payee's short address.
    #[schema(value_type = String)]
    pub payee: Address,
    #[schema(value_type = String)]
    pub payee_key: NodeKey,
    /// Whether the node is a hub, whose reservations pay the vendors in its reach.
    #[serde(default)]
    pub is_hub: bool,
    /// The invoices that the wallet has paid there, and the `purchases` of the request.
    pub purchase_count: u32,
    /// What the open reservations there hold already.
    pub existing_cents: u64,
    /// What the preparation adds; 0 if `existing_cents` is enough.
    pub amount_cents: u64,
    /// The reservation of `amount_cents` that is opening, possibly since an earlier request. Follow
    /// it in the list of reservations.
    #[schema(value_type = Option<String>)]
    pub id: Option<ReservationId>,
}

/// What this node's channels can take of its customers' reservations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct ReceivingRoom {
    /// Whether the node has at least ten recent sales or reservations.
    pub is_vendor: bool,
    /// Whether one more reservation fits, and one for each recent sale beyond `reservation_count`.
    pub has_room: bool,
    pub reservation_count: usize,
    /// What reservations hold of the peers' sides of the channels.
    pub reserved_cents: u64,
    /// What further reservations may hold there.
    pub free_cents: u64,
    /// How many typical reservations fit into `free_cents`.
    pub free_reservation_count: u64,
    /// The verdict and its remedy, for display.
    pub explanation: String,
    /// `explanation` with its code.
    pub coded_explanation: Message,
}

impl From<api::ReceivingRoom> for ReceivingRoom {
    fn from(room: api::ReceivingRoom) -> Self {
        let (reserved_cents, free_cents) = (room.reserved.0, room.free.0);
        let coded_explanation = Message::from(match (room.is_vendor, room.has_room) {
            (true, true) => Text::RoomEnough { reserved_cents, free_cents },
            (false, true) => Text::Room { reserved_cents, free_cents },
            (false, false) => Text::RoomSmall { reserved_cents, free_cents },
            (true, false) => Text::RoomTooSmall { reserved_cents, free_cents },
        });
        Self {
            is_vendor: room.is_vendor,
            has_room: room.has_room,
            reservation_count: room.reservation_count,
            reserved_cents,
            free_cents,
            free_reservation_count: room.free_reservation_count,
            explanation: coded_explanation.text.clone(),
            coded_explanation,
        }
    }
}

impl Preparation {
    /// `count_purchases` returns the number of purchases at a payee.
    pub(crate) fn describe(
        preparation: api::Preparation,
        count_purchases: impl Fn(NodeKey) -> u32,
    ) -> Self {
        let (funded, unfunded): (Vec<api::PlannedReservation>, _) =
            preparation.reservations.iter().partition(|it| it.amount.max(it.existing).0 > 0);
        let reservations = funded.iter().map(|it| PlannedReservation {
            payee: it.payee.to_address(),
            payee_key: it.payee,
            is_hub: it.is_hub,
            purchase_count: count_purchases(it.payee),
            existing_cents: it.existing.0,
            amount_cents: it.amount.0,
            id: it.id,
        });
        Self {
            reservations: reservations.collect(),
            budget_cents: preparation.budget.0,
            vendor_budget_cents: preparation.vendor_budget.0,
            unfunded_payee_count: unfunded.len() as u32,
            room: preparation.room.into(),
        }
    }
}

/// The switch of automatic reservations.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct AutomaticReservationsRequest {
    /// Whether the wallet opens reservations by itself. It is stored, and overrides `config.toml`.
    pub is_enabled: bool,
}
