//! The rules and the result of applying them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use meshpay_history::{NodeId, Time};
use serde::Serialize;

/// The most findings of one rule that a verdict lists. Counts are exact.
const MAX_LISTED_FINDING_COUNT: usize = 50;

const PROMISES: [&str; 5] = [
    "A saved payment is never reversed",
    "Every payment settles or refunds on every hop, within the lock bound",
    "The two ends of a channel agree, and its total is constant",
    "No payment call outlasts its deadline",
    "A restarted node signs no old state and forgets no lock",
];

/// A condition that every history must meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// A `saved` answer carries the payee's signature of the requested terms.
    ValidReceipt,
    /// `saved` and `failed` are final, and `committed` leads to `saved`.
    FinalStatus,
    /// An invoice that was shown as paid, expired or cancelled stays so, and is paid only if shown so.
    FinalInvoice,
    /// A payment that a client saw saved or paid is settled from payer to payee, in full.
    SavedIsSettled,
    /// The claim of a funding lock never falls or exceeds the capacity, and an ended lock is final.
    RisingClaim,
    /// A failed payment costs nothing, and no payment is paid twice.
    PaidAtMostOnce,
    /// The locks of an attempt share one outcome, at both ends and for good.
    AtomicOutcome,
    /// A relay's settled outgoing locks are covered by its settled incoming lock.
    RelayCovered,
    /// A node's payouts cover its opening balances and the payments that its clients saw.
    NodeBalance,
    /// Each lock resolves within the path-order bound.
    LockBound,
    /// Balances and open locks add up to the opening total, and so do the payouts.
    ConstantTotal,
    /// The ends are at most one version apart, and equal versions are equal states.
    OnePendingState,
    /// After a direct contact of one exchange, both ends hold the state that was pending.
    ExchangeAgreement,
    /// After the drain the ends agree with each other, with the settled locks and with the ledger.
    FinalAgreement,
    /// A running payer answers by the deadline, and says `recovering` only after a power loss.
    AnswerByDeadline,
    /// The history has a drain, after which every payment is saved or failed.
    FinishedAfterDrain,
    /// A node signs nothing before it resumes, no old state, and no second list for a version.
    NoOldState,
    /// A node loads what it reported, and a lock leaves its state only by a resolution.
    NothingForgotten,
}

impl Rule {
    /// Returns the number of the promise that the rule belongs to.
    pub fn get_promise(self) -> u8 {
        match self {
            Self::ValidReceipt
            | Self::FinalStatus
            | Self::FinalInvoice
            | Self::SavedIsSettled
            | Self::RisingClaim => 1,
            Self::PaidAtMostOnce
            | Self::AtomicOutcome
            | Self::RelayCovered
            | Self::NodeBalance
            | Self::LockBound => 2,
            Self::ConstantTotal
            | Self::OnePendingState
            | Self::ExchangeAgreement
            | Self::FinalAgreement => 3,
            Self::AnswerByDeadline | Self::FinishedAfterDrain => 4,
            Self::NoOldState | Self::NothingForgotten => 5,
        }
    }
}

/// What a finding is about. It decides whether a fault outside the guarantee touched it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Subject {
    Run,
    /// A node ends with `cents` less than it should.
    Shortfall {
        node: NodeId,
        cents: u128,
    },
    Channel(usize),
    Lock(usize),
    FundingLock(usize),
    Reservation(usize),
    Payment(u32),
}

/// One breach of a rule.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Finding {
    /// The broken rule.
    pub rule: Rule,
    /// When it was broken, or when what broke it started.
    #[serde(rename = "time_s")]
    pub time: Time,
    /// The index of the affected payment.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payment_index: Option<u32>,
    /// What happened.
    pub message: String,
    /// The fault outside the guarantee that touched it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fault: Option<String>,
    #[serde(skip)]
    pub(crate) subject: Subject,
}

impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} at {}: ", self.rule, self.time)?;
        if let Some(index) = self.payment_index {
            write!(formatter, "payment {index}: ")?;
        }
        formatter.write_str(&self.message)?;
        self.fault.iter().try_for_each(|fault| write!(formatter, " [{fault}]"))
    }
}

/// Collects findings, and counts the cases that each rule examined.
#[derive(Default)]
pub(crate) struct Findings {
    pub list: Vec<Finding>,
    check_counts: BTreeMap<Rule, u64>,
}

/// The subject and time of the checks on one thing.
#[derive(Clone, Copy)]
pub(crate) struct Context {
    pub subject: Subject,
    pub time: Time,
}

impl Findings {
    /// Counts one check of `rule`, and records a finding unless `is_met`.
    pub fn check_rule(
        &mut self,
        rule: Rule,
        context: Context,
        is_met: bool,
        build_message: impl FnOnce() -> String,
    ) {
        *self.check_counts.entry(rule).or_default() += 1;
        if !is_met {
            let Context { subject, time } = context;
            let message = build_message();
            self.list.push(Finding {
                rule,
                time,
                payment_index: None,
                message,
                fault: None,
                subject,
            });
        }
    }

    /// Sums up the findings, whose `fault` fields must be set.
    pub fn build_verdict(mut self) -> Verdict {
        self.list.sort_by_key(|finding| finding.time);
        let (excluded, violations): (Vec<_>, Vec<_>) =
            self.list.into_iter().partition(|finding| finding.fault.is_some());
        let promises = (1..).zip(PROMISES).map(|(number, text)| {
            let is_own = |rule: Rule| rule.get_promise() == number;
            let counts = self.check_counts.iter().filter(|(rule, _)| is_own(**rule));
            let violation_count = violations.iter().filter(|finding| is_own(finding.rule)).count();
            PromiseVerdict {
                number,
                text,
                is_kept: violation_count == 0,
                check_count: counts.map(|(_, count)| count).sum(),
                violation_count,
            }
        });
        Verdict {
            promises: promises.collect(),
            violation_count: violations.len(),
            violations: truncate_findings(violations),
            outside_guarantee_count: excluded.len(),
            outside_guarantee: truncate_findings(excluded),
            check_counts: self.check_counts,
            ..Verdict::default()
        }
    }
}

fn truncate_findings(mut findings: Vec<Finding>) -> Vec<Finding> {
    let mut counts = BTreeMap::<Rule, usize>::new();
    findings.retain(|finding| {
        let count = counts.entry(finding.rule).or_default();
        *count += 1;
        *count <= MAX_LISTED_FINDING_COUNT
    });
    findings
}

/// The verdict on one promise.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PromiseVerdict {
    /// 1 to 5.
    pub number: u8,
    /// The promise in one line.
    pub text: &'static str,
    /// Whether `violation_count` is 0.
    pub is_kept: bool,
    /// The cases that the promise's rules examined.
    pub check_count: u64,
    /// The cases that broke a rule inside the guarantee.
    pub violation_count: usize,
}

/// How the locks fared against the two readings of the lock bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct LockFigures {
    /// The locks of requested payments that only honest nodes handled.
    pub judged_count: usize,
    /// The other locks.
    pub exempt_count: usize,
    /// The judged locks that were open after their payment's deadline.
    pub open_past_deadline_count: usize,
    /// The judged locks that met the path-order bound.
    pub path_order_met_count: usize,
    /// The judged locks that met the any-order bound, with a direct link as the contact.
    pub any_order_direct_met_count: usize,
}

/// The result of checking a history.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Verdict {
    /// One element per promise.
    pub promises: Vec<PromiseVerdict>,
    /// The breaches inside the guarantee.
    pub violation_count: usize,
    /// The first of them for each rule, in time order.
    pub violations: Vec<Finding>,
    /// The breaches that a fault outside the guarantee touched.
    pub outside_guarantee_count: usize,
    /// The first of them for each rule, in time order.
    pub outside_guarantee: Vec<Finding>,
    /// The cases that each rule examined.
    pub check_counts: BTreeMap<Rule, u64>,
    /// The lock bound's figures.
    pub locks: LockFigures,
    /// The payments whose answer at the deadline was `committed`.
    pub committed_at_deadline_count: usize,
    /// The payments whose answer at the deadline was `recovering`.
    pub recovering_at_deadline_count: usize,
    /// The ends of the funding locks that stayed open under a hub channel whose first hop had ended or was lost.
    pub abandoned_nodes: BTreeSet<NodeId>,
}

impl Verdict {
    /// Returns whether a promise was broken inside the guarantee.
    pub fn has_violation(&self) -> bool {
        self.violation_count > 0
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for PromiseVerdict { number, text, check_count, violation_count, .. } in &self.promises {
            let result = match violation_count {
                0 => "kept".to_owned(),
                count => format!("BROKEN {count} times"),
            };
            writeln!(formatter, "Promise {number} {result} ({check_count} checks): {text}")?;
        }
        let locks = &self.locks;
        writeln!(
            formatter,
            "Locks: {} judged, {} exempt, {} open past the deadline; {} met the path-order bound, \
             {} the any-order bound over direct links",
            locks.judged_count,
            locks.exempt_count,
            locks.open_past_deadline_count,
            locks.path_order_met_count,
            locks.any_order_direct_met_count
        )?;
        write!(
            formatter,
            "Answers at the deadline: {} committed, {} recovering",
            self.committed_at_deadline_count, self.recovering_at_deadline_count
        )?;
        let lists = [
            ("Violations", self.violation_count, &self.violations),
            ("Outside the guarantee", self.outside_guarantee_count, &self.outside_guarantee),
        ];
        for (title, count, findings) in lists.into_iter().filter(|(_, count, _)| *count > 0) {
            write!(formatter, "\n{title}: {count}")?;
            for finding in findings.iter().take(10) {
                write!(formatter, "\n  {finding}")?;
            }
        }
        Ok(())
    }
}
