//! One payment's timeline as text.

use std::fmt::Write;

use meshpay_checker::Run;
use meshpay_history::Time;

use crate::stages::list_waits;

/// Describes what happened to payment `index`, one line per answer, attempt and wait. Returns
/// `None` if the history does not mention the payment.
pub fn format_timeline(run: &Run, index: u32) -> Option<String> {
    let payment = run.payments.get(&index)?;
    let mut lines: Vec<(Time, String)> = Vec::new();
    let mut text = format!("Payment {index}");
    if let Some(request) = payment.request {
        let (amount, payer, payee) = (request.amount, request.payer, request.payee);
        let (time, deadline) = (request.time, request.deadline);
        write!(text, ": {amount} cents from {payer} to {payee} at {time}, deadline {deadline}")
            .ok()?;
    }
    for (number, attempt) in (1..).zip(run.iter_attempts(payment)) {
        let (route, hash) = (&attempt.route, attempt.hash);
        lines.push((attempt.start_time, format!("attempt {number}: route {route:?}, hash {hash}")));
        lines.extend(attempt.failure.iter().map(|(time, hop_index, cause)| {
            (
                *time,
                format!("attempt {number}: failed at hop {hop_index}: {}", cause.escape_debug()),
            )
        }));
    }
    for wait in list_waits(run, payment) {
        let attempt = wait.attempt_index.map(|index| format!("attempt {}: ", index + 1));
        let duration = wait.end.map_or("never ended".to_owned(), |end| {
            format!("took {}", Time::from_us(end.get_elapsed_us(wait.start)))
        });
        let failure = wait.failure.map(|cause| format!(" ({})", cause.escape_debug()));
        let [attempt, failure] = [attempt, failure].map(Option::unwrap_or_default);
        let (stage, [sender, receiver]) = (wait.stage, wait.nodes);
        lines.push((
            wait.start,
            format!("{attempt}{stage} {sender} -> {receiver} {duration}{failure}"),
        ));
    }
    lines.extend(payment.paid.map(|(time, _)| (time, "payee's client: Paid".to_owned())));
    lines.extend(payment.answers.iter().map(|answer| {
        let reason = answer.reason.as_deref().unwrap_or_default().escape_debug();
        (answer.time, format!("payer's client: {:?} {reason}", answer.status))
    }));
    lines.sort_by_key(|(time, _)| *time);
    let origin = payment.request.map_or(Time(0), |request| request.time);
    for (time, line) in lines {
        write!(text, "\n{:>+11.3} s  {}", time.to_seconds() - origin.to_seconds(), line.trim_end())
            .ok()?;
    }
    Some(text)
}
