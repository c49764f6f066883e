//! What a wallet owns, what it can pay now and to whom, and what the rest waits for.

use std::cmp::Reverse;

use meshpay_base::{Address, NodeKind};
use meshpay_node::api;
use meshpay_protocol::NodeKey;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Failure, Info, Message, Text, format_amount};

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
    /// reach and can forward, with `releasable_cents` and the hubs in reach, after those peers' fees. Further relays may charge more.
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
    /// The most that one peer can add to `max_receivable_cents` over its private channel, in reach or not.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default = 0))]
    pub max_private_receivable_cents: u64,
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
    fn list_unconfirmed_sources(&self) -> Vec<Message> {
        let texts = [
            match self.unconfirmed_channel_count as u64 {
                0 => None,
                1 => Some(Text::UnconfirmedChannel),
                channel_count => Some(Text::UnconfirmedChannels { channel_count }),
            },
            self.has_unconfirmed_reservation.then_some(Text::UnconfirmedReservation),
            (self.undecided_cents > 0)
                .then_some(Text::UndecidedLocks { amount_cents: self.undecided_cents }),
            (self.later_payout_cents > 0)
                .then_some(Text::LaterPayouts { amount_cents: self.later_payout_cents }),
            (!self.is_account_current).then_some(Text::AccountNotCurrent),
        ];
        texts.into_iter().flatten().map(Message::from).collect()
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
            max_private_receivable_cents: funds.max_private_receivable.0,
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
    /// `unconfirmed_sources` with their codes.
    pub coded_unconfirmed_sources: Vec<Message>,
    /// The channel peers, the hubs and the payees of reservations, those with the most money first.
    pub peers: Vec<Peer>,
    /// The channel peers that must answer once after this node's start. Until then, customers cannot
    /// pay from the reservations that lead through them.
    #[schema(value_type = Vec<String>)]
    pub voucher_waits: Vec<Address>,
    /// The warnings of the node's info, and one if a vendor's channels are filling.
    pub warnings: Vec<String>,
    /// `warnings` with their codes.
    pub coded_warnings: Vec<Message>,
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
    /// In refills that the channel peers have not verified yet.
    Withheld,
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
    /// `label` with its code.
    pub coded_label: Message,
    /// What the money waits for, for display.
    pub explanation: String,
    /// `explanation` with its code.
    pub coded_explanation: Message,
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
    /// `contact` with its code.
    pub coded_contact: Message,
    /// This wallet's balance in the channel.
    pub balance_cents: u64,
    /// The most that one payment to this peer can take from reservations, with no relay in reach.
    pub reserved_cents: u64,
    /// What this wallet can send through this peer as its hub, with the fees.
    #[serde(default)]
    pub hub_cents: u64,
    /// The part of `balance_cents` that pays only this peer, in reach or not: that of an open private channel.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default = 0))]
    pub private_cents: u64,
    /// The most that one payment to this peer can deliver now without routes: from its channel, or from reservations.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default = 0))]
    pub payable_cents: u64,
    /// The part of the wallet's `releasable_cents` that is reserved at this peer.
    pub releasable_cents: u64,
    /// Whether the reservations pay now: the peer is in reach, and is not waiting for its own
    /// channel peer after a restart.
    pub takes_vouchers: bool,
}

impl Peer {
    fn describe(peer: &api::PeerFunds, time: u64) -> Self {
        let silence_s = peer.silence.map(|silence| silence.as_secs());
        let contact = Message::from(match (peer.is_in_reach, silence_s) {
            (true, _) if peer.is_suspended => Text::ContactRestarted,
            (true, Some(..60) | None) => Text::ContactInReach,
            (true, Some(age_s)) => Text::ContactLastHeard { age_s: age_s.max(90) },
            (false, None) => Text::ContactNotHeard,
            (false, Some(..90)) => Text::ContactJustLost,
            (false, Some(age_s)) => Text::ContactLost { age_s },
        });
        Self {
            short_address: peer.key.to_address(),
            key: peer.key,
            kind: peer.kind,
            is_in_reach: peer.is_in_reach,
            last_heard_at: silence_s.map(|silence_s| time.saturating_sub(silence_s)),
            contact: contact.text.clone(),
            coded_contact: contact,
            balance_cents: peer.balance.0,
            reserved_cents: peer.reserved.0,
            hub_cents: peer.hub_balance.0,
            private_cents: if peer.is_private { peer.direct_limit.0 } else { 0 },
            payable_cents: peer.compute_payable().0,
            releasable_cents: peer.releasable.0,
            takes_vouchers: peer.is_in_reach && !peer.is_suspended,
        }
    }
}

fn list_parts(funds: &api::Funds) -> Vec<FundsPart> {
    use FundsState::*;
    let api::ReservedFunds { own, opening, unredeemed, relayed, .. } = funds.reserved;
    let account = funds.holdings.sum_owned().map(|_| funds.holdings.account).unwrap_or_default();
    let account_text = match funds.proposed.0 {
        0 => Text::PartAccount,
        amount_cents => Text::PartAccountProposed { amount_cents },
    };
    let has_hub = funds.peers.iter().any(|peer| peer.hub_balance.0 > 0);
    let reserved_text = if has_hub { Text::PartReservedAtHub } else { Text::PartReserved };
    let parts = [
        (Available, funds.compute_available(), Text::LabelAvailable, Text::PartAvailable),
        (OutOfReach, funds.out_of_reach, Text::LabelOutOfReach, Text::PartOutOfReach),
        (Withheld, funds.withheld, Text::LabelWithheld, Text::PartWithheld),
        (Private, funds.private, Text::LabelPrivate, Text::PartPrivate),
        (Reserved, own.saturating_sub(opening), Text::LabelReserved, reserved_text),
        (Reserving, opening, Text::LabelReserving, Text::PartReserving),
        (Locked, funds.unsettled, Text::LabelLocked, Text::PartLocked),
        (Unredeemed, unredeemed, Text::LabelUnredeemed, Text::PartUnredeemed),
        (Relayed, relayed, Text::LabelRelayed, Text::PartRelayed),
        (Closing, funds.closing, Text::LabelClosing, Text::PartClosing),
        (Account, account, Text::LabelAccount, account_text),
    ];
    let parts = parts.into_iter().filter(|(_, amount, ..)| amount.0 > 0);
    Vec::from_iter(parts.map(|(state, amount, label, explanation)| {
        let [coded_label, coded_explanation] = [label, explanation].map(Message::from);
        FundsPart {
            state,
            amount_cents: amount.0,
            label: coded_label.text.clone(),
            coded_label,
            explanation: coded_explanation.text.clone(),
            coded_explanation,
        }
    }))
}

/// Warns if no kiosk among the channel peers is in reach, or without kiosks no peer at all.
pub(super) fn describe_lost_contact(peers: &[api::PeerFunds]) -> Option<Text> {
    let kind = [NodeKind::Kiosk, NodeKind::Phone]
        .into_iter()
        .find(|kind| peers.iter().any(|peer| peer.kind == Some(*kind)))?;
    let relays = peers.iter().filter(|peer| peer.kind == Some(kind));
    let peer = relays.max_by_key(|peer| (peer.is_in_reach, peer.balance))?;
    (!peer.is_in_reach).then(|| Text::PeerOutOfReach {
        peer_kind: kind,
        peer_address: peer.key.to_address(),
        detail: Peer::describe(peer, 0).contact,
    })
}

impl Funds {
    pub(crate) fn describe(funds: &api::Funds, info: Info) -> Self {
        let Info { balance, time, has_automatic_reservations, warnings, coded_warnings, .. } = info;
        let coded_unconfirmed_sources = balance.list_unconfirmed_sources();
        let mut peers = Vec::from_iter(funds.peers.iter().map(|peer| Peer::describe(peer, time)));
        peers
            .sort_by_key(|peer| Reverse(peer.balance_cents + peer.reserved_cents + peer.hub_cents));
        Self {
            balance,
            time,
            has_automatic_reservations,
            power_mode: (info.kind == NodeKind::Phone).then_some(info.power_mode),
            parts: list_parts(funds),
            unconfirmed_sources: Message::list_texts(&coded_unconfirmed_sources),
            coded_unconfirmed_sources,
            peers,
            voucher_waits: funds.voucher_waits.clone(),
            warnings,
            coded_warnings,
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
        let peer = self.peers.iter().find(|peer| peer.key == payee);
        self.balance.payable_cents.max(peer.map_or(0, |peer| peer.payable_cents))
    }

    /// Returns the remedy for a shortage of `missing_cents`, if the wallet's reservations or its account cover that.
    fn find_own_remedy(&self, missing_cents: u64) -> Option<Text> {
        let Balance { reserved_cents, account_cents, proposed_cents, .. } = self.balance;
        let spendable_cents =
            self.sum_spendable_cents() - self.get_part_cents(FundsState::Available);
        if reserved_cents.saturating_sub(spendable_cents) >= missing_cents {
            return Some(Text::PayLessOrCloseReservation);
        }
        (account_cents.saturating_sub(proposed_cents) >= missing_cents)
            .then_some(Text::PayLessOrAddMoney)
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
                (FundsState::Withheld, _) => "is in refills that channel peers have not verified",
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

    /// Adds to `failure` why less than `amount_cents` can be paid to `payee` now, if the wallet owns more.
    pub(crate) fn explain_shortage(
        &self,
        failure: &mut Failure,
        payee: NodeKey,
        amount_cents: u64,
    ) {
        let (payable_cents, held) = (self.find_payable_cents(payee), self.describe_held_funds());
        if payable_cents >= amount_cents {
            return;
        }
        if failure.next_step == Text::PayLessOrReceive.into()
            && let Some(remedy) = self.find_own_remedy(amount_cents - payable_cents)
        {
            failure.cause = Message::from(match payable_cents {
                0 => Text::NothingPayable,
                _ => Text::PayableLimit { payable_cents },
            });
            failure.set_next_step(remedy);
        }
        if held.is_empty() {
            return;
        }
        let peer = self.peers.iter().find(|peer| peer.key == payee && peer.is_in_reach);
        let is_absent_kiosk = |it: &Peer| {
            it.kind == Some(NodeKind::Kiosk)
                && !it.is_in_reach
                && it.key != payee
                && it.balance_cents > 0
        };
        if peer.is_some_and(|peer| !peer.takes_vouchers) {
            failure.message += " The payee has restarted, and takes no payment from a reservation \
                                until it has been in contact with its channel peer.";
            failure.cause = Text::PayeeRestarted.into();
            failure.set_next_step(Text::PayeeMustReachKiosk);
        } else if self.peers.iter().any(is_absent_kiosk) {
            failure.cause = Message::from(match payable_cents {
                0 => Text::NothingPayable,
                _ if peer.is_some_and(|peer| peer.reserved_cents == payable_cents) => {
                    Text::ReservationShort { missing_cents: amount_cents - payable_cents }
                }
                _ => Text::PayableLimit { payable_cents },
            });
            failure.set_next_step(match payable_cents {
                0 => Text::PayWhenKioskInReach,
                _ => Text::PayLessOrReachKiosk,
            });
        }
        failure.message += &format!(" {} can be paid now.{held}", format_amount(payable_cents));
    }
}
