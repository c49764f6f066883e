//! The rules by which a member of the roster is not ready for an outage.

use std::collections::HashMap;
use std::time::Duration;

use meshpay_base::{NodeKind, Timestamp};
use meshpay_ledger::wire::members::{Member, MemberSummary};
use meshpay_protocol::state::Party;
use meshpay_protocol::town::{Readiness, Role};
use meshpay_protocol::{Amount, NodeKey};
use meshpay_runtime::model::NO_EXPIRY;
use serde::Serialize;

use crate::wallet::output::{format_local_date, format_local_time};

const HOUR_S: u64 = 60 * 60;
const DAY_S: u64 = 24 * HOUR_S;

#[derive(Clone, Copy)]
pub struct Criteria {
    /// The ledger's time.
    pub now: Timestamp,
    pub day_count: u64,
    pub max_sync_age_hours: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Problem {
    AccountShort,
    NotJoined,
    UnusedDeposit,
    NoKiosk,
    SingleKiosk,
    CannotReceive,
    WillRunFull,
    NotPrepared,
    NoRecentSync,
}

impl Problem {
    pub fn get_remedy(self) -> &'static str {
        match self {
            Self::AccountShort => {
                "the roster has already credited these deposits, and `meshpay ledger statement` shows where they went. Run `meshpay ledger fund` only for money that the member pays in again."
            }
            Self::UnusedDeposit => "run `meshpay channel refill ID AMOUNT` on the device.",
            Self::NotJoined => "run `meshpay town join` on the device.",
            Self::NoKiosk | Self::SingleKiosk => {
                "add a row with another kiosk to the roster, or run `meshpay channel open KIOSK AMOUNT` on the device."
            }
            Self::CannotReceive | Self::WillRunFull => {
                "fund a peer with `meshpay ledger fund` and have it run `meshpay channel refill`, or add a channel with a peer_deposit to the roster."
            }
            Self::NotPrepared => {
                "run `meshpay prepare --purchases FILE` on the device, and then `meshpay channel sync`."
            }
            Self::NoRecentSync => "start the node, and run `meshpay channel sync` on the device.",
        }
    }
}

#[derive(Serialize)]
pub struct Finding {
    pub name: String,
    pub role: Role,
    pub key: NodeKey,
    pub problem: Problem,
    pub explanation: String,
}

/// Lists the problems of all `members`: those of kiosks first, then of vendors, each by name.
pub fn list_findings(members: &[MemberSummary], criteria: Criteria) -> Vec<Finding> {
    let names =
        HashMap::from_iter(members.iter().map(|it| (it.member.key, it.member.name.as_str())));
    let mut findings = Vec::new();
    for summary in members {
        let Member { key, name, role, .. } = &summary.member;
        let checks = MemberChecks { summary, criteria, names: &names };
        findings.extend(checks.iter_problems().map(|(problem, explanation)| Finding {
            name: name.clone(),
            role: *role,
            key: *key,
            problem,
            explanation,
        }));
    }
    findings.sort_by_cached_key(|it| (std::cmp::Reverse(it.role), it.name.to_lowercase()));
    findings
}

struct MemberChecks<'a> {
    summary: &'a MemberSummary,
    criteria: Criteria,
    names: &'a HashMap<NodeKey, &'a str>,
}

impl MemberChecks<'_> {
    /// While a member has channels to accept, its other problems with channels would only repeat that.
    fn iter_problems(&self) -> impl Iterator<Item = (Problem, String)> + use<> {
        let problems = match self.check_joining() {
            Some(problem) => vec![self.check_account(), Some(problem), self.check_sync()],
            None => vec![
                self.check_account(),
                self.check_replaced_channels(),
                self.check_kiosks(),
                self.check_room(),
                self.check_preparation(),
                self.check_sync(),
            ],
        };
        problems.into_iter().flatten()
    }

    /// The member's own end and its peer's, for each open channel.
    fn iter_channels(&self) -> impl Iterator<Item = [Party; 2]> {
        let order =
            |&[a, b]: &[Party; 2]| if a.key == self.summary.member.key { [a, b] } else { [b, a] };
        self.summary.open_channels.iter().map(order)
    }

    fn get_readiness(&self) -> Option<Readiness> {
        self.summary.last_report.map(|report| report.readiness)
    }

    fn format_name(&self, key: NodeKey) -> String {
        self.names.get(&key).map_or_else(|| key.to_address().to_string(), |name| (*name).to_owned())
    }

    fn sum_pending_deposits(&self) -> Amount {
        self.summary.pending_channels.iter().map(|it| it.own_deposit).sum()
    }

    fn check_account(&self) -> Option<(Problem, String)> {
        let (balance, deposits) = (self.summary.account_balance, self.sum_pending_deposits());
        (balance < deposits).then(|| {
            let explanation =
                format!("Its planned channels take {deposits}, but its account holds {balance}.");
            (Problem::AccountShort, explanation)
        })
    }

    fn check_replaced_channels(&self) -> Option<(Problem, String)> {
        let unused = self.summary.account_balance.saturating_sub(self.sum_pending_deposits());
        let mut replaced = self.summary.replaced_channels.iter().filter(|_| unused > Amount::ZERO);
        let channel = replaced.find(|it| it.own_deposit < it.planned_deposit)?;
        let explanation = format!(
            "Has deposited {} of the planned {} with {}, and {unused} is unused in its account.",
            channel.own_deposit,
            channel.planned_deposit,
            self.format_name(channel.peer)
        );
        Some((Problem::UnusedDeposit, explanation))
    }

    fn check_joining(&self) -> Option<(Problem, String)> {
        let count = self.summary.pending_channels.iter().filter(|it| it.is_awaiting_member).count();
        (count > 0)
            .then(|| (Problem::NotJoined, format!("{count} of its planned channels wait for it.")))
    }

    fn check_kiosks(&self) -> Option<(Problem, String)> {
        let peers = self.iter_channels().map(|[_, peer]| peer);
        let kiosks = Vec::from_iter(peers.filter(|peer| peer.kind == NodeKind::Kiosk));
        let waiting = match self.summary.pending_channels.len() {
            0 => String::new(),
            count => format!(" {count} of its planned channels wait for their peers."),
        };
        match kiosks[..] {
            [] => Some((Problem::NoKiosk, format!("Has no open channel with a kiosk.{waiting}"))),
            [kiosk] if self.summary.member.role != Role::Kiosk => Some((
                Problem::SingleKiosk,
                format!("Its only kiosk is {}.{waiting}", self.format_name(kiosk.key)),
            )),
            _ => None,
        }
    }

    fn check_room(&self) -> Option<(Problem, String)> {
        self.iter_channels().next()?;
        let deposits: Amount = self.iter_channels().map(|[_, peer]| peer.deposit).sum();
        let readiness = self.get_readiness();
        if !readiness.map_or(deposits > Amount::ZERO, |it| it.can_receive) {
            return Some((
                Problem::CannotReceive,
                "No peer has money on its side of a channel.".into(),
            ));
        }
        // A shared level is rounded down, so it gives an upper bound of the room.
        let total: Amount = self.iter_channels().flatten().map(|party| party.deposit).sum();
        let free_percent = 100 - readiness.and_then(|it| it.fill_percent).unwrap_or(0).min(100);
        let room =
            deposits.min(Amount((u128::from(total.0) * u128::from(free_percent) / 100) as u64));
        let Member { daily_takings: takings, max_takings, .. } = self.summary.member;
        let full_day_count = room.0.checked_div(takings.0)?;
        let can_fill = max_takings.is_none_or(|max_takings| room < max_takings);
        (can_fill && full_day_count < self.criteria.day_count).then(|| {
            let day = full_day_count + 1;
            (
                Problem::WillRunFull,
                format!("Can receive {room}, and takes {takings} a day: full on day {day}."),
            )
        })
    }

    fn check_preparation(&self) -> Option<(Problem, String)> {
        let has_money = self.iter_channels().any(|[own, _]| own.deposit > Amount::ZERO);
        if self.summary.member.role != Role::Resident || !has_money {
            return None;
        }
        let end = self.criteria.now + Duration::from_secs(self.criteria.day_count * DAY_S);
        let explanation = match self.get_readiness().and_then(|it| it.reserved_until) {
            None => "Has reported no money in a reservation, a private channel or a channel with a vendor.".to_owned(),
            Some(NO_EXPIRY) if !self.summary.has_direct_channel => {
                "The channels in which it has reported money are closed or disputed.".to_owned()
            }
            // The report is rounded down to a day.
            Some(day) if day + Duration::from_secs(DAY_S) <= end => {
                format!("Its reservations end around {}.", format_local_date(day.0))
            }
            Some(_) => return None,
        };
        Some((Problem::NotPrepared, explanation))
    }

    fn check_sync(&self) -> Option<(Problem, String)> {
        let max_age = Duration::from_secs(self.criteria.max_sync_age_hours * HOUR_S);
        let explanation = match self.summary.last_report {
            None => "Has not synced with the ledger since the roster listed it.".to_owned(),
            Some(report) if report.time + max_age < self.criteria.now => {
                format!("Last synced with the ledger at {}.", format_local_time(report.time.0))
            }
            Some(_) if !self.summary.has_current_membership => {
                "Has not synced with the ledger since the roster has changed.".to_owned()
            }
            Some(_) => return None,
        };
        Some((Problem::NoRecentSync, explanation))
    }
}
