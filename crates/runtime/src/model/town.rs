//! The wallet's part of the roster, and the town as a kiosk sees it. Every name is text from the roster.

use meshpay_base::Address;
use meshpay_node::api;
use meshpay_protocol::town::Role;
use meshpay_protocol::{ChannelId, NodeKey};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{ErrorBody, ErrorCode, Message, Text, format_duration};

/// From this fill level on, a vendor is running full.
const MIN_FULL_PERCENT: u8 = 80;
/// Below this charge, a kiosk that is not charging needs attention.
const MIN_BATTERY_PERCENT: u8 = 30;
/// So does a kiosk that has refused at least this many locks, if those are a quarter of all.
const MIN_REFUSED_LOCK_COUNT: u64 = 10;

/// What the ledger's roster says of this wallet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Membership {
    pub name: String,
    /// `resident`, `vendor` or `kiosk`.
    #[schema(value_type = String)]
    pub role: Role,
    /// The account's balance at the last ledger sync.
    pub account_cents: u64,
    /// What accepting all `offered` channels takes from the account.
    pub offered_deposit_cents: u64,
    pub channels: Vec<PlannedChannel>,
    /// Whether the town's kiosks and its operator learn how full the channels are.
    pub is_fill_level_shared: bool,
}

/// A channel that the roster plans.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct PlannedChannel {
    /// It covers both keys and both deposits.
    #[schema(value_type = String)]
    pub id: ChannelId,
    #[schema(value_type = String)]
    pub peer: Address,
    /// A kiosk does not learn a resident's name.
    pub peer_name: Option<String>,
    #[schema(value_type = String)]
    pub peer_role: Role,
    pub own_deposit_cents: u64,
    pub peer_deposit_cents: u64,
    /// Whether the deposit can pay only this peer.
    pub is_private: bool,
    pub state: PlannedChannelState,
}

/// What a planned channel waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "lowercase")]
pub enum PlannedChannelState {
    /// This wallet's user.
    Offered,
    /// The peer.
    Accepted,
    /// Nothing: the channel is open.
    Opened,
    /// Nothing: the two have an open channel with other deposits.
    Replaced,
    /// Nothing: the channel of the two is closing or closed.
    Closed,
}

impl From<api::PlannedChannelView> for PlannedChannel {
    fn from(view: api::PlannedChannelView) -> Self {
        Self {
            id: view.id,
            peer: view.peer.key.to_address(),
            peer_name: view.peer_name,
            peer_role: view.peer_role,
            own_deposit_cents: view.own_deposit.0,
            peer_deposit_cents: view.peer.deposit.0,
            is_private: view.is_private,
            state: match view.state {
                api::PlannedChannelState::Offered { .. } => PlannedChannelState::Offered,
                api::PlannedChannelState::Accepted => PlannedChannelState::Accepted,
                api::PlannedChannelState::Opened => PlannedChannelState::Opened,
                api::PlannedChannelState::Replaced => PlannedChannelState::Replaced,
                api::PlannedChannelState::Closed => PlannedChannelState::Closed,
            },
        }
    }
}

impl From<api::MembershipView> for Membership {
    fn from(view: api::MembershipView) -> Self {
        let channels = Vec::from_iter(view.channels.into_iter().map(PlannedChannel::from));
        let offered = channels.iter().filter(|it| it.state == PlannedChannelState::Offered);
        Self {
            name: view.name,
            role: view.role,
            account_cents: view.account_balance.0,
            offered_deposit_cents: offered
                .map(|it| it.own_deposit_cents)
                .fold(0, u64::saturating_add),
            channels,
            is_fill_level_shared: view.is_fill_level_shared,
        }
    }
}

/// The user's consent to planned channels.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct JoinRequest {
    /// The channels that the user has seen. No other is accepted.
    #[schema(value_type = Vec<String>)]
    pub channel_ids: Vec<ChannelId>,
}

impl ErrorBody {
    /// Converts the error of the ledger sync that precedes a [`JoinRequest`]. A gateway would repeat only that sync,
    /// which holds no consent, so it must not count as queued.
    pub fn into_join_error(self) -> Self {
        if self.code != ErrorCode::Queued {
            return self;
        }
        let message = "nothing was accepted, since no gateway reaches the ledger now; repeat the request while one does";
        Self::new(ErrorCode::LedgerUnreachable, message)
    }
}

/// The switch that shares the fill level, in steps of 10%.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct SharingRequest {
    pub is_enabled: bool,
}

/// The town's kiosks and vendors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct TownStatus {
    /// Those with a problem first, and then the kiosks, each by name.
    pub members: Vec<MemberStatus>,
    /// The members that the running round of queries has not finished. Zero after its end.
    pub remaining_query_count: usize,
}

/// One kiosk or vendor. The optional fields are those of its newest signed record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct MemberStatus {
    pub name: String,
    #[schema(value_type = String)]
    pub role: Role,
    #[schema(value_type = String)]
    pub key: NodeKey,
    pub state: QueryState,
    pub problems: Vec<MemberProblem>,
    pub record_age_s: Option<u64>,
    /// Only a kiosk reports this and the next four fields.
    pub uptime_s: Option<u64>,
    /// The recent locks that it was asked to forward, at most 80.
    pub relay_count: Option<u64>,
    /// Those among them that it refused at once.
    pub refused_relay_count: Option<u64>,
    pub battery_percent: Option<u8>,
    pub is_charging: bool,
    /// The member's own share of its channels, rounded down to 10%. Null unless it shares that.
    pub fill_percent: Option<u8>,
    /// The state and the record, for display.
    pub explanation: String,
    /// The first sentence of `explanation`, with its code.
    pub coded_state: Message,
    /// The facts of the record that `explanation` lists, with their codes.
    pub coded_facts: Vec<Message>,
}

/// The result of the last query to a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "lowercase")]
pub enum QueryState {
    /// Not asked yet.
    Pending,
    Answered,
    /// It has not answered. A vendor's phone may only be asleep.
    Unanswered,
    /// No radio route leads to this kiosk: it is off, or cut off from the one that asks.
    Unreachable,
    /// The kiosk that asks has just started, and knows no radio route to this one yet.
    Unknown,
}

/// Why a member needs attention.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum MemberProblem {
    /// A kiosk is unreachable, or does not answer.
    Down,
    LowBattery,
    /// A kiosk has refused a quarter of the locks, or more.
    RefusingPayments,
    RunningFull,
}

impl From<api::MemberStatus> for MemberStatus {
    fn from(api::MemberStatus { entry, state, record }: api::MemberStatus) -> Self {
        let (record, age) = record.unzip();
        let kiosk_record = record.filter(|_| entry.role == Role::Kiosk);
        let mut status = Self {
            name: entry.name,
            role: entry.role,
            key: entry.key,
            state: match state {
                api::QueryState::Pending => QueryState::Pending,
                api::QueryState::Answered => QueryState::Answered,
                api::QueryState::Unanswered => QueryState::Unanswered,
                api::QueryState::Unreachable => QueryState::Unreachable,
                api::QueryState::Unknown => QueryState::Unknown,
            },
            problems: Vec::new(),
            record_age_s: age.map(|age| age.as_secs()),
            uptime_s: kiosk_record.map(|it| it.uptime_s),
            relay_count: kiosk_record.map(|it| it.relay_counts.received),
            refused_relay_count: kiosk_record.map(|it| it.relay_counts.refused),
            battery_percent: kiosk_record.and_then(|it| it.battery_percent),
            is_charging: kiosk_record.is_some_and(|it| it.is_charging),
            fill_percent: record.and_then(|it| it.fill_percent),
            explanation: String::new(),
            coded_state: Message::default(),
            coded_facts: Vec::new(),
        };
        status.problems = status.list_problems();
        status.coded_state = status.describe_state().into();
        status.coded_facts = status.list_facts();
        status.explanation = status.explain_status();
        status
    }
}

impl MemberStatus {
    fn list_problems(&self) -> Vec<MemberProblem> {
        let is_silent = matches!(self.state, QueryState::Unanswered | QueryState::Unreachable);
        let is_low = self.battery_percent.is_some_and(|percent| percent < MIN_BATTERY_PERCENT);
        let min_refused_count =
            MIN_REFUSED_LOCK_COUNT.max(self.relay_count.unwrap_or(0).div_ceil(4));
        let checks = [
            (MemberProblem::Down, is_silent && self.role == Role::Kiosk),
            (MemberProblem::LowBattery, is_low && !self.is_charging),
            (MemberProblem::RefusingPayments, self.refused_relay_count >= Some(min_refused_count)),
            (MemberProblem::RunningFull, self.fill_percent >= Some(MIN_FULL_PERCENT)),
        ];
        checks
            .into_iter()
            .filter_map(|(problem, is_present)| is_present.then_some(problem))
            .collect()
    }

    fn describe_state(&self) -> Text {
        match (self.state, self.role) {
            (QueryState::Pending, Role::Kiosk) => Text::KioskPending,
            (QueryState::Pending, _) => Text::MemberPending,
            (QueryState::Answered, _) => Text::MemberAnswers,
            (QueryState::Unanswered, Role::Kiosk) => Text::KioskSilent,
            (QueryState::Unanswered, _) => Text::MemberSilent,
            (QueryState::Unreachable, _) => Text::KioskUnreachable,
            (QueryState::Unknown, _) => Text::KioskUnknown,
        }
    }

    fn list_facts(&self) -> Vec<Message> {
        let is_unshared =
            self.record_age_s.is_some() && self.role == Role::Vendor && self.fill_percent.is_none();
        let facts = [
            self.battery_percent.map(|percent| match self.is_charging {
                true => Text::FactCharging { percent },
                false => Text::FactBattery { percent },
            }),
            (self.refused_relay_count.zip(self.relay_count)).map(|(refused_count, relay_count)| {
                Text::FactRefusals { refused_count, relay_count }
            }),
            // A member may sign any number.
            self.uptime_s.map(|it| Text::FactUptime { uptime_s: it.min(u32::MAX.into()) }),
            self.fill_percent.map(|percent| Text::FactFill { percent }),
            is_unshared.then_some(Text::FactFillUnshared),
        ];
        facts.into_iter().flatten().map(Message::from).collect()
    }

    fn explain_status(&self) -> String {
        let state = &self.coded_state.text;
        let Some(age_s) = self.record_age_s else { return state.clone() };
        let facts = Message::list_texts(&self.coded_facts).join(", ");
        format!("{state} As of {} ago: {facts}.", format_duration(age_s))
    }
}

impl From<api::TownStatus> for TownStatus {
    fn from(api::TownStatus { members, remaining_query_count }: api::TownStatus) -> Self {
        let mut members = Vec::from_iter(members.into_iter().map(MemberStatus::from));
        members.sort_by_cached_key(|member| {
            (member.problems.is_empty(), member.role != Role::Kiosk, member.name.to_lowercase())
        });
        Self { members, remaining_query_count }
    }
}
