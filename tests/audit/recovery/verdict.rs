//! The one rule: no answer contradicts the money or an earlier final answer, and none stays open
//! once those who know are in contact.

use super::town::{NAMES, Reply, VENDOR};

/// What an answer says of one transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    Paid,
    /// `failed`, `expired` or `cancelled`.
    NeverPaid,
    /// `not_found`, a failed run that may be repeated, or a complete history without the transfer.
    NotPaidYet,
    /// The node says that it has lost the record.
    Unknown,
    Open,
    /// The command was refused for a cause that says nothing of earlier runs, such as missing funds.
    Refused,
}

impl Claim {
    pub fn from_reply(reply: &Reply) -> Self {
        let has_text = |text| reply.text.contains(text);
        match reply.json["status"].as_str() {
            Some("saved" | "paid") => Self::Paid,
            Some("failed" | "expired" | "cancelled") => Self::NeverPaid,
            Some("unknown") => Self::Unknown,
            Some(_) => Self::Open,
            None if reply.exit_code == 0 => Self::Paid,
            None if reply.exit_code == 3 || has_text("\"not_found\"") => Self::NotPaidYet,
            None if has_text("--force") || has_text("\"unrecorded\"") => Self::Unknown,
            None if reply.exit_code == 1 => Self::Refused,
            None => Self::Open,
        }
    }
}

#[derive(Debug)]
pub struct Answer {
    pub step_index: usize,
    pub node: usize,
    pub source: &'static str,
    pub claim: Claim,
}

/// One intent to move money, however often it is asked for.
#[derive(Default)]
pub struct Transfer {
    pub payer: usize,
    /// Unique, except that a refund has that of its payment.
    pub amount_cents: i64,
    /// Empty for an invoice that nobody has tried to pay.
    pub command: Vec<String>,
    pub payment_id: Option<String>,
    /// The id and the text.
    pub invoice: Option<[String; 2]>,
    pub answers: Vec<Answer>,
}

impl Transfer {
    pub fn has_claim(&self, claim: Claim) -> bool {
        self.answers.iter().any(|answer| answer.claim == claim)
    }

    pub fn describe(&self) -> String {
        let mut answers = Vec::from_iter(&self.answers);
        answers.sort_by_key(|it| (it.node, it.source));
        answers.dedup_by_key(|it| (it.node, it.source, it.claim));
        answers.sort_by_key(|it| it.step_index);
        let lines = answers.iter().map(|Answer { step_index, node, source, claim }| {
            format!("\n    step {step_index}: {source} at the {}: {claim:?}", NAMES[*node])
        });
        format!(
            "{:?} of {} cents{}",
            self.command.first(),
            self.amount_cents,
            String::from_iter(lines)
        )
    }

    /// Answers from `settled_index` on were given after every message had arrived. Before that, a
    /// node contradicts only itself by lacking a payment.
    pub fn has_contradiction(&self, settled_index: usize) -> bool {
        let is_wrong = |(index, answer): (usize, &Answer)| match answer.claim {
            Claim::NeverPaid => true,
            Claim::NotPaidYet => {
                let mut earlier = self.answers[..index].iter();
                answer.step_index >= settled_index
                    || earlier.any(|it| it.node == answer.node && it.claim == Claim::Paid)
            }
            Claim::Paid | Claim::Unknown | Claim::Open | Claim::Refused => false,
        };
        self.has_claim(Claim::Paid) && self.answers.iter().enumerate().any(is_wrong)
    }

    /// Whether an answer from `step_index` on is undecided although a node in contact knows better.
    /// The payee knows of a payment id that its payer repeats.
    pub fn is_open(&self, step_index: usize, victims: &[usize]) -> bool {
        self.answers.iter().filter(|it| it.step_index >= step_index).any(|it| match it.claim {
            Claim::Open => true,
            Claim::Unknown if it.source == "pay --repeat" => victims.len() < 2,
            Claim::Unknown => !victims.contains(&it.node),
            Claim::Paid | Claim::NeverPaid | Claim::NotPaidYet | Claim::Refused => false,
        })
    }
}

/// What the answers say that the vendor has gained, with each transfer counted once.
pub fn sum_vendor_gain_cents(transfers: &[Transfer]) -> i64 {
    let paid = transfers.iter().filter(|it| it.has_claim(Claim::Paid));
    paid.map(|it| if it.payer == VENDOR { -it.amount_cents } else { it.amount_cents }).sum()
}
