//! Explains the report's terms to a reader who has only the page.

use crate::Cause;

/// Each term with its meaning.
pub(super) const TERMS: [(&str, &str); 9] = [
    ("Counter", "The payer scans the payee's invoice. On time if both show it paid within 5 s."),
    ("Remote", "The payer has only an address. On time if it holds the receipt by the deadline."),
    ("Bound", "The share that a router could finish if it knew every future radio contact."),
    ("Liquidity replay", "The share that the channel balances can fund over a perfect radio."),
    ("Ceiling", "The bound times the liquidity replay. Good use of liquidity can exceed it."),
    ("Roofline", "The least time to the receipt, on the best path over idle, lossless links."),
    (
        "Virtual channel",
        "Money that funding locks reserve for one payee. It pays without relays, beyond the bound.",
    ),
    ("Committed", "The payer has decided to pay. The payment is saved once it has the receipt."),
    ("Overhead", "Radio traffic other than payment messages and their acknowledgements."),
];

pub(super) fn explain_cause(cause: Cause) -> &'static str {
    match cause {
        Cause::OutsideBound => "No router could be on time: an end was off, or out of reach",
        Cause::NoRadioRoute => "Two nodes of the path had no radio route to each other",
        Cause::StaleAddress => "A phone had just lost its link to a kiosk",
        Cause::NoChannelPath => "No channel path exists, or the search for one took longest",
        Cause::Liquidity => "The channels on all paths, or on the known ones, lacked funds",
        Cause::Queueing => "A message came late over a live route, or no lock slot was free",
        Cause::Timeout => "A message never came, in spite of a live route",
        Cause::Other => "A refusal, a restart, a wrong clock or too high a fee",
    }
}
