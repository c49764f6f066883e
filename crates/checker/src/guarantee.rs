//! Separates the findings that a fault outside the guarantee can explain.

use std::collections::HashMap;

use meshpay_history::{NodeId, Time};

use crate::verdict::Subject;
use crate::{Channel, Finding, Lock, Rule, Run};

/// The rules that hold whichever disks are lost.
const UNCONDITIONAL_RULES: [Rule; 3] =
    [Rule::ValidReceipt, Rule::ConstantTotal, Rule::AnswerByDeadline];

/// The fault that put a channel outside the guarantee.
pub(crate) struct Exclusion {
    pub time: Time,
    pub description: String,
}

impl Channel {
    /// Returns the fault that had put the channel outside the guarantee by `time`.
    fn find_fault(&self, time: Time) -> Option<String> {
        let exclusion = self.exclusion.as_ref().filter(|exclusion| exclusion.time <= time);
        exclusion.map(|exclusion| exclusion.description.clone())
    }
}

/// Sets `payment_index` and `fault` of each finding.
pub(crate) fn attribute_findings(run: &Run, findings: &mut [Finding]) {
    // A node's balance is excused by its own channels, and by its payments that went wrong.
    let mut node_faults = HashMap::<NodeId, String>::new();
    for finding in findings.iter_mut() {
        (finding.payment_index, finding.fault) = match finding.subject {
            Subject::Run | Subject::Node(_) => continue,
            Subject::Channel(index) => (None, run.channels[index].find_fault(finding.time)),
            Subject::Payment(index) => (Some(index), find_payment_fault(run, index)),
            Subject::Lock(index) => {
                let lock = &run.locks[index];
                (run.find_attempt(lock).and_then(|a| a.payment_index), find_lock_fault(run, lock))
            }
        };
        finding.fault.take_if(|_| UNCONDITIONAL_RULES.contains(&finding.rule));
        let request = finding.payment_index.and_then(|index| run.payments[&index].request);
        if let (Some(request), Some(fault)) = (request, &finding.fault) {
            for node in [request.payer, request.payee] {
                node_faults.entry(node).or_insert_with(|| fault.clone());
            }
        }
    }
    for finding in findings {
        if let Subject::Node(node) = finding.subject {
            let mut channels = run.get_node(node).channel_indices.iter();
            let channel_fault =
                channels.find_map(|&index| run.channels[index].find_fault(Time::MAX));
            finding.fault = channel_fault.or_else(|| node_faults.get(&node).cloned());
        }
    }
}

/// Returns the fault of a channel that has a lock with the hash of `lock`, or that such a lock
/// names as its next hop, for whose resume it waits (S4). What payer and payee lose excuses no
/// lock: each channel that keeps one copy keeps its locks.
fn find_lock_fault(run: &Run, lock: &Lock) -> Option<String> {
    let route = run.find_attempt(lock).map_or(&[][..], |attempt| &attempt.route);
    let mut channels = run.iter_locks(lock.hash).flat_map(|lock| {
        let next_node = route.iter().skip_while(|&&node| node != lock.receiver).nth(1);
        let next_channel = next_node.and_then(|&node| run.find_channel(lock.receiver, node));
        [&run.channels[lock.channel_index]].into_iter().chain(next_channel)
    });
    channels.find_map(|channel| channel.find_fault(Time::MAX))
}

fn find_payment_fault(run: &Run, index: u32) -> Option<String> {
    let payment = &run.payments[&index];
    let request = payment.request?;
    let (payer, payee) = (request.payer, request.payee);
    let find_loss = |node| run.get_node(node).find_disk_loss(request.time);
    match (find_loss(payer), find_loss(payee)) {
        (Some(payer_time), Some(payee_time)) => Some(format!(
            "payer {payer} and payee {payee} lost their disks at {payer_time} and {payee_time}"
        )),
        (Some(time), None) if !run.is_honest(payee) => {
            Some(format!("payer {payer} lost its disk at {time} and payee {payee} is dishonest"))
        }
        _ => run.iter_attempts(payment).find_map(|attempt| {
            let senders = [payer].into_iter().chain(attempt.route.iter().copied());
            let mut hops = senders.zip(&attempt.route);
            hops.find_map(|(sender, &receiver)| {
                run.find_channel(sender, receiver)?.find_fault(Time::MAX)
            })
        }),
    }
}
