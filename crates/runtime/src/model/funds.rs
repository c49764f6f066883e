//! What a wallet owns, what it can pay now and to whom, and what the rest waits for.

use std::cmp::Reverse;

use meshpay_base::{Address, NodeKind};
use meshpay_node::api;
use meshpay_protocol::NodeKey;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Info, format_amount, format_duration, get_variant_name};

/// A node's money in figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Balance {
    /// Everything that the wallet owns: `channel_funds_cents` and `account_cents`. It is null unless the
    /// ledger, every channel peer and the other end of each reservation have confirmed their part since
    /// the node started. Show `channel_funds_cents` then.
    pub owned_cents: Option<u64>,
    /// The wallet's money in the channels that it knows, with its reservations, its locks and what
    /// reservations owe it. Payments, fees, deposits and payouts change it.
    pub channel_funds_cents: u64,
    /// The wallet's locks for payments whose outcome it has lost. They may be paid or return, and are
    /// not in `channel_funds_cents`.
    pub undecided_cents: u64,
    /// The channels whose peer has not answered since the node started, or has since served another
    /// device with this key. Their stored balances may be old.
    pub unconfirmed_channel_count: usize,
    /// Whether the other end of a reservation has not shown its total since the node started.
    pub has_unconfirmed_reservation: bool,
    /// The most that one payment along routes can deliver now: over the channels whose peers are in
    /// reach, with `releasable_cents` and the hubs in reach, after those peers' fees. Further relays may charge more.
    pub payable_cents: u64,
    /// The part of `payable_cents` that goes through hubs, and so pays only the nodes that those reach.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default = 0))]
    pub payable_through_hubs_cents: u64,
    /// The node's balances in channels that are not closed, without open locks.
    pub balance_cents: u64,
    /// The part of `balance_cents` in channels that are closing or disputed. The ledger will pay it out.
    pub closing_cents: u64,
    /// The part of `balance_cents` in channels whose peer has not answered since the node started.
    pub unconfirmed_cents: u64,
    /// The part of `account_cents` that the node's proposals would move into channels.
    pub proposed_cents: u64,
    /// The open locks that the node offered, also those that are pending at the ledger after a close.
    pub locked_cents: u64,
    /// What is left in this node's reservations, with the fees for it. Not in `balance_cents`.
    pub reserved_cents: u64,
    /// The part of `reserved_cents` that the wallet can take back now when a payment needs it.
    pub releasable_cents: u64,
    /// This node's money that it holds as a relay for others' reservations. Not in `balance_cents`.
    pub relayed_cents: u64,
    /// What reservations owe this node as a payee or a relay, and `balance_cents` does not show yet.
    pub unredeemed_cents: u64,
    /// What payers can still pay from their reservations at this node.
    pub reserved_by_payers_cents: u64,
    /// The part of `reserved_by_payers_cents` that they cannot pay until a channel peer of this node has
    /// answered since the node started.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default = 0))]
    pub suspended_by_restart_cents: u64,
    /// Like `payable_cents`, without `releasable_cents` and hubs.
    pub max_sendable_cents: u64,
    /// The most that one payment can bring now, over the channels whose peers are in reach.
    pub max_receivable_cents: u64,
    /// The ledger account's balance at `account_time`, as the ledger signed it.
    pub account_cents: u64,
    /// The ledger's time at the last ledger sync. Null if the wallet has never read its account.
    pub account_time: Option<u64>,
    /// What closed channels have paid into the account after that sync, as far as peers have shown it.
    pub later_payout_cents: u64,
    /// Whether that sync was since the node started, and no peer has reported a later deposit or payout.
    pub is_account_current: bool,
}

impl Balance {
    /// The figure to show first: `owned_cents`, or without it `channel_funds_cents`.
    pub fn get_headline_cents(&self) -> u64 {
        self.owned_cents.unwrap_or(self.channel_funds_cents)
    }

    /// Returns a sentence on each source that has yet to confirm its part of the money.
    fn list_unconfirmed_sources(&self) -> Vec<String> {
        let channels = match self.unconfirmed_channel_count {
            0 => None,
            1 => Some("The peer of 1 channel has".to_owned()),
            count => Some(format!("The peers of {count} channels have")),
        };
        let sentences = [
            channels.map(|subject| format!("{subject} yet to confirm the balance.")),
            self.has_unconfirmed_reservation.then(|| {
                "The other end of a reservation has not confirmed its payments since this device started.".into()
            }),
            (self.undecided_cents > 0).then(|| {
                format!(
                    "A further {} is locked for payments whose outcome this wallet does not know yet.",
                    format_amount(self.undecided_cents)
                )
            }),
            (self.later_payout_cents > 0).then(|| {
                format!(
                    "Closed channels have paid {} into your account, which these figures do not include yet.",
                    format_amount(self.later_payout_cents)
                )
            }),
            (!self.is_account_current).then(|| {
                "Your total needs a ledger sync: a deposit or a payout may have changed your account.".into()
            }),
        ];
        sentences.into_iter().flatten().collect()
    }
}

impl From<&api::Funds> for Balance {
    fn from(funds: &api::Funds) -> Self {
        let holdings = &funds.holdings;
        Self {
            owned_cents: holdings.sum_owned().map(|amount| amount.0),
            channel_funds_cents: holdings.sum_channel_funds().0,
            undecided_cents: holdings.undecided.0,
            unconfirmed_channel_count: holdings.unverified_channel_count,
            has_unconfirmed_reservation: holdings.has_unverified_reservation,
            payable_cents: funds.max_payable.0,
            payable_through_hubs_cents: funds.payable_through_hubs.0,
            balance_cents: funds.balance.0,
            closing_cents: funds.closing.0,
            unconfirmed_cents: funds.unconfirmed.0,
            proposed_cents: funds.proposed.0,
            locked_cents: funds.locked.0,
            reserved_cents: funds.reserved.own.0,
            releasable_cents: funds.releasable.0,
            relayed_cents: funds.reserved.relayed.0,
            unredeemed_cents: funds.reserved.unredeemed.0,
            reserved_by_payers_cents: funds.reserved.receivable.0,
            suspended_by_restart_cents: funds.reserved.suspended.0,
            max_sendable_cents: funds.max_sendable.0,
            max_receivable_cents: funds.max_receivable.0,
            account_cents: holdings.account.0,
            account_time: holdings.account_time.map(|time| time.0),
            later_payout_cents: holdings.later_payouts.0,
            is_account_current: holdings.is_account_current,
        }
    }
}

/// A wallet's money, explained.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Funds {
    #[serde(flatten)]
    pub balance: Balance,
    /// The node's wall clock.
    pub time: u64,
    /// Whether the wallet opens reservations by itself.
    pub has_automatic_reservations: bool,
    /// When the node relays; null at a kiosk, which always does.
    pub power_mode: Option<super::PowerMode>,
    /// Where the money is. The amounts add up to `owned_cents`, or without it to
    /// `channel_funds_cents`. None is 0.
    pub parts: Vec<FundsPart>,
    /// Why `owned_cents` is null, for display.
    pub unconfirmed_sources: Vec<String>,
    /// The channel peers, the hubs and the payees of reservations, those with the most money first.
    pub peers: Vec<Peer>,
    /// The channel peers that must answer once after this node's start. Until then, customers cannot
    /// pay from the reservations that lead through them.
    #[schema(value_type = Vec<String>)]
    pub voucher_waits: Vec<Address>,
    /// The warnings of the node's info, and one if a vendor's channels are filling.
    pub warnings: Vec<String>,
}

/// Where a part of a wallet's money is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum FundsState {
    /// In open channels whose peers are in reach.
    Available,
    /// In open channels whose peers are not.
    OutOfReach,
    /// In private channels, in reach or not.
    Private,
    /// In this wallet's reservations that have opened.
    Reserved,
    /// In this wallet's reservations that their payees have not accepted yet.
    Reserving,
    /// In the locks of payments that are not saved.
    Locked,
    /// Paid to this wallet from reservations, and not yet in a channel.
    Unredeemed,
    /// In the reservations that this node relays.
    Relayed,
    /// In closing or disputed channels.
    Closing,
    /// In the ledger account. It is a part only of `owned_cents`.
    Account,
}

/// The money in one state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct FundsPart {
    pub state: FundsState,
    pub amount_cents: u64,
    /// The state, for display.
    pub label: String,
    /// What the money waits for, for display.
    pub explanation: String,
}

/// A node on which some of the wallet's money depends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Peer {
    #[schema(value_type = String)]
    pub short_address: Address,
    #[schema(value_type = String)]
    pub key: NodeKey,
    /// `phone` or `kiosk`. Null if the wallet has no channel with it.
    #[schema(value_type = Option<String>)]
    pub kind: Option<NodeKind>,
    /// False if the mesh knows of no live path, or the peer has not resumed its channel.
    pub is_in_reach: bool,
    /// When the node last heard of the peer. Null if it has not since its start.
    pub last_heard_at: Option<u64>,
    /// The state of the contact, for display.
    pub contact: String,
    /// This wallet's balance in the channel.
    pub balance_cents: u64,
    /// The most that one payment to this peer can take from reservations, with no relay in reach.
    pub reserved_cents: u64,
    /// What this wallet can send through this peer as its hub, with the fees.
    #[serde(default)]
    pub hub_cents: u64,
    /// The part of the wallet's `releasable_cents` that is reserved at this peer.
    pub releasable_cents: u64,
    /// Whether the reservations pay now: the peer is in reach, and is not waiting for its own
    /// channel peer after a restart.
    pub takes_vouchers: bool,
}

impl Peer {
    fn describe(peer: &api::PeerFunds, time: u64) -> Self {
        let silence_s = peer.silence.map(|silence| silence.as_secs());
        let contact = match (peer.is_in_reach, silence_s) {
            (true, _) if peer.is_suspended => {
                "in reach, but restarted and waiting for its channel peer".into()
            }
            (true, Some(..60) | None) => "in reach".into(),
            (true, Some(age_s)) => format!("last heard {} ago", format_duration(age_s.max(90))),
            (false, None) => "out of reach, not heard lately".into(),
            (false, Some(..90)) => "out of reach, last heard a moment ago".into(),
            (false, Some(age_s)) => {
                format!("out of reach, last heard {} ago", format_duration(age_s))
            }
        };
        Self {
            short_address: peer.key.to_address(),
            key: peer.key,
            kind: peer.kind,
            is_in_reach: peer.is_in_reach,
            last_heard_at: silence_s.map(|silence_s| time.saturating_sub(silence_s)),
            contact,
            balance_cents: peer.balance.0,
            reserved_cents: peer.reserved.0,
            hub_cents: peer.hub_balance.0,
            releasable_cents: peer.releasable.0,
            takes_vouchers: peer.is_in_reach && !peer.is_suspended,
        }
    }
}

fn list_parts(funds: &api::Funds) -> Vec<FundsPart> {
    use FundsState::*;
    let unavailable = [funds.closing, funds.out_of_reach, funds.private].into_iter().sum();
    let available = funds.balance.saturating_sub(unavailable);
    let api::ReservedFunds { own, opening, unredeemed, relayed, .. } = funds.reserved;
    let account = funds.holdings.sum_owned().map(|_| funds.holdings.account).unwrap_or_default();
    let account_text = match funds.proposed.0 {
        0 => "It can be paid once you put it into a channel.".to_owned(),
        cents => {
            format!("Of that, {} waits for peers to accept your channels.", format_amount(cents))
        }
    };
    let parts = [
        (Available, available, "Ready to pay", "It pays anyone whom your channel peers can reach."),
        (
            OutOfReach,
            funds.out_of_reach,
            "Out of reach",
            "It can be paid again when its channel peer is in reach.",
        ),
        (
            Private,
            funds.private,
            "In private channels",
            "Each pays only its own peer, with no kiosk in reach.",
        ),
        (
            Reserved,
            own.saturating_sub(opening),
            "Reserved",
            match funds.peers.iter().any(|peer| peer.hub_balance.0 > 0) {
                true => {
                    "It pays its payee, or anyone whom its hub can reach, and returns when you close the reservation."
                }
                false => {
                    "It pays its payee with no relay in reach, and returns when you close the reservation."
                }
            },
        ),
        (
            Reserving,
            opening,
            "Being reserved",
            "It pays nothing until its payee accepts the reservation, and returns if that fails.",
        ),
        (
            Locked,
            funds.unsettled,
            "Locked",
            "It waits for channel peers to confirm how its payments ended.",
        ),
        (
            Unredeemed,
            unredeemed,
            "Incoming",
            "It was paid to you from reservations. You can spend it after the next contact with your channel peer.",
        ),
        (
            Relayed,
            relayed,
            "Held for others",
            "It backs reservations through this device until they are spent or closed.",
        ),
        (
            Closing,
            funds.closing,
            "Closing",
            "The ledger pays it into your account when its channel has closed.",
        ),
        (Account, account, "At the ledger", &account_text),
    ];
    let parts = parts.into_iter().filter(|(_, amount, ..)| amount.0 > 0);
    Vec::from_iter(parts.map(|(state, amount, label, explanation)| FundsPart {
        state,
        amount_cents: amount.0,
        label: label.into(),
        explanation: explanation.into(),
    }))
}

/// Warns if no kiosk among the channel peers is in reach, or without kiosks no peer at all.
pub(super) fn describe_lost_contact(peers: &[api::PeerFunds]) -> Option<String> {
    let kind = [NodeKind::Kiosk, NodeKind::Phone]
        .into_iter()
        .find(|kind| peers.iter().any(|peer| peer.kind == Some(*kind)))?;
    let relays = peers.iter().filter(|peer| peer.kind == Some(kind));
    let peer = relays.max_by_key(|peer| (peer.is_in_reach, peer.balance))?;
    (!peer.is_in_reach).then(|| {
        let Peer { short_address, contact, .. } = Peer::describe(peer, 0);
        format!(
            "Your channel peer, {} {short_address}, is {contact}. Only reservations and other channels can pay now.",
            get_variant_name(kind)
        )
    })
}

impl Funds {
    pub(crate) fn describe(funds: &api::Funds, info: Info) -> Self {
        let Info { balance, time, has_automatic_reservations, warnings, .. } = info;
        let mut peers = Vec::from_iter(funds.peers.iter().map(|peer| Peer::describe(peer, time)));
        peers
            .sort_by_key(|peer| Reverse(peer.balance_cents + peer.reserved_cents + peer.hub_cents));
        Self {
            balance,
            time,
            has_automatic_reservations,
            power_mode: (info.kind == NodeKind::Phone).then_some(info.power_mode),
            parts: list_parts(funds),
            unconfirmed_sources: balance.list_unconfirmed_sources(),
            peers,
            voucher_waits: funds.voucher_waits.clone(),
            warnings,
        }
    }

    /// The money in `state`.
    pub fn get_part_cents(&self, state: FundsState) -> u64 {
        self.parts.iter().find(|part| part.state == state).map_or(0, |part| part.amount_cents)
    }

    /// What payments along routes can spend together now, their fees included.
    pub fn sum_spendable_cents(&self) -> u64 {
        let hubs = self.peers.iter().filter(|peer| peer.is_in_reach).map(|peer| peer.hub_cents);
        self.get_part_cents(FundsState::Available)
            + self.balance.releasable_cents
            + hubs.sum::<u64>()
    }

    /// The most that one payment to `payee` can deliver now, from reservations or along routes.
    pub fn find_payable_cents(&self, payee: NodeKey) -> u64 {
        let peer = self.peers.iter().find(|peer| peer.key == payee && peer.is_in_reach);
        // A channel peer takes no fee of a payment to itself.
        let direct_cents = peer.map_or(0, |peer| {
            let parts =
                [FundsState::Available, FundsState::Private].map(|it| self.get_part_cents(it));
            let balance_cents = peer.balance_cents.min(parts[0].saturating_add(parts[1]));
            balance_cents.max(if peer.takes_vouchers { peer.reserved_cents } else { 0 })
        });
        self.balance.payable_cents.max(direct_cents)
    }

    /// Returns a sentence on each part of the money that routes cannot spend now, to append to a
    /// message on a shortage.
    pub fn describe_held_funds(&self) -> String {
        let absent = self.peers.iter().filter(|peer| !peer.is_in_reach && peer.balance_cents > 0);
        let describe_part = |part: &FundsPart| {
            let state = match (part.state, &Vec::from_iter(absent.clone().take(2))[..]) {
                (FundsState::Available, _) => return None,
                (FundsState::OutOfReach, [peer]) => {
                    &format!("waits for channel peer {} ({})", peer.short_address, peer.contact)
                }
                (FundsState::OutOfReach, _) => "waits for channel peers that are out of reach",
                (FundsState::Private, _) => "is in private channels, which pay only their peers",
                (FundsState::Reserved, _) => "is in your reservations",
                (FundsState::Reserving, _) => "is in reservations that have not opened",
                (FundsState::Locked, _) => "is locked for payments that have not ended",
                (FundsState::Unredeemed, _) => {
                    "joins the balance when your channel peers are in contact"
                }
                (FundsState::Relayed, _) => "is held for the reservations of others",
                (FundsState::Closing, _) => "is in closing channels",
                (FundsState::Account, _) => "is at the ledger",
            };
            Some(format!("{} {state}", format_amount(part.amount_cents)))
        };
        match &Vec::from_iter(self.parts.iter().filter_map(describe_part))[..] {
            [] => String::new(),
            held => format!(
                " Of your {}, {}.",
                format_amount(self.balance.get_headline_cents()),
                held.join("; ")
            ),
        }
    }

    /// Explains why less than `amount_cents` can be paid to `payee` now, if the wallet owns more.
    pub(crate) fn explain_shortage(&self, payee: NodeKey, amount_cents: u64) -> Option<String> {
        let (payable_cents, held) = (self.find_payable_cents(payee), self.describe_held_funds());
        let is_suspended = |it: &Peer| it.key == payee && it.is_in_reach && !it.takes_vouchers;
        let cause = match self.peers.iter().any(is_suspended) {
            true => {
                " The payee has restarted, and takes no payment from a reservation until it has \
                     been in contact with its channel peer."
            }
            false => "",
        };
        (payable_cents < amount_cents && !held.is_empty())
            .then(|| format!("{cause} {} can be paid now.{held}", format_amount(payable_cents)))
    }
}
