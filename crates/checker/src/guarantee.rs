//! Separates the findings that a fault outside the guarantee touched.

use std::collections::HashMap;

use meshpay_history::NodeId;

use crate::verdict::Subject;
use crate::{Finding, Lock, Run};

/// Sets `payment_index` and `fault` of each finding.
pub(crate) fn attribute_findings(run: &Run, findings: &mut [Finding]) {
    // A node's balance is excused by its own channels, and by its payments that went wrong.
    let mut node_faults = HashMap::<NodeId, String>::new();
    for finding in findings.iter_mut() {
        (finding.payment_index, finding.fault) = match finding.subject {
            Subject::Run | Subject::Node(_) => continue,
            Subject::Channel(index) => (None, run.channels[index].exclusion.clone()),
            Subject::Payment(index) => (Some(index), find_payment_fault(run, index)),
            Subject::Lock(index) => {
                let lock = &run.locks[index];
                (run.find_attempt(lock).and_then(|a| a.payment_index), find_lock_fault(run, lock))
            }
        };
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
            let channel_fault = channels.find_map(|&index| run.channels[index].exclusion.as_ref());
            finding.fault = channel_fault.or(node_faults.get(&node)).cloned();
        }
    }
}

/// Returns the fault outside the guarantee that touched `lock`, its attempt or its payment.
fn find_lock_fault(run: &Run, lock: &Lock) -> Option<String> {
    let payment_index = run.find_attempt(lock).and_then(|attempt| attempt.payment_index);
    (run.iter_locks(lock.hash))
        .find_map(|lock| run.channels[lock.channel_index].exclusion.clone())
        .or_else(|| find_payment_fault(run, payment_index?))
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
                run.find_channel(sender, receiver)?.exclusion.clone()
            })
        }),
    }
}
