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
    /// Everything that the wallet owns, wherever it is. It falls by the amount and the fee when a
    /// payment is saved, and rises by what is received or earned. Nothing else changes it, unless
    /// `is_owned_estimated`.
    pub owned_cents: u64,
    /// The most that one payment along routes can deliver now: over the channels whose peers are in
    /// reach, with `releasable_cents`, after those peers' fees. Further relays may charge more.
    pub payable_cents: u64,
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
    /// Like `payable_cents`, without `releasable_cents`.
    pub max_sendable_cents: u64,
    /// The most that one payment can bring now, over the channels whose peers are in reach.
    pub max_receivable_cents: u64,
    /// The ledger account's balance at the last ledger sync.
    pub account_cents: u64,
    /// Whether `owned_cents` rests on data that may be old: a channel peer or the other end of a
    /// reservation has not answered since the node started, or the ledger has not since a restore, a
    /// payout or a deposit.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default = false))]
    pub is_owned_estimated: bool,
}

impl From<&api::Funds> for Balance {
    fn from(funds: &api::Funds) -> Self {
        Self {
            owned_cents: funds.sum_owned().0,
            payable_cents: funds.max_payable.0,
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
            account_cents: funds.account.0,
            is_owned_estimated: funds.is_owned_estimated,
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
    /// Where the money is. The amounts add up to `owned_cents`, and none is 0.
    pub parts: Vec<FundsPart>,
    /// The channel peers and the payees of reservations, those with the most money first.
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
    /// In the ledger account.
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
            releasable_cents: peer.releasable.0,
            takes_vouchers: peer.is_in_reach && !peer.is_suspended,
        }
    }
}

fn list_parts(funds: &api::Funds) -> Vec<FundsPart> {
    use FundsState::*;
    let available = funds.balance.saturating_sub(funds.closing).saturating_sub(funds.out_of_reach);
    let api::ReservedFunds { own, opening, unredeemed, relayed, .. } = funds.reserved;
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
            Reserved,
            own.saturating_sub(opening),
            "Reserved",
            "It pays its payee with no relay in reach, and returns when you close the reservation.",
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
        (Account, funds.account, "At the ledger", &account_text),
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
        peers.sort_by_key(|peer| Reverse(peer.balance_cents + peer.reserved_cents));
        Self {
            balance,
            time,
            has_automatic_reservations,
            parts: list_parts(funds),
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
        self.get_part_cents(FundsState::Available) + self.balance.releasable_cents
    }

    /// The most that one payment to `payee` can deliver now, from reservations or along routes.
    pub fn find_payable_cents(&self, payee: NodeKey) -> u64 {
        let peer = self.peers.iter().find(|peer| peer.key == payee && peer.takes_vouchers);
        self.balance.payable_cents.max(peer.map_or(0, |peer| peer.reserved_cents))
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
                format_amount(self.balance.owned_cents),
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
