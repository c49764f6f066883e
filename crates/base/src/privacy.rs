//! The mark of a private channel.

/// The deposit by which the payee's end marks a channel as private.
///
/// Both ends sign the deposits and the ledger certifies them, so the mark survives every restore. A
/// separate field would change the signed bytes of released openings.
pub const PRIVATE_CHANNEL_MARK_CENTS: u64 = 1;

/// Returns whether a channel that opens with `deposits_cents` carries only payments between its ends.
pub fn is_private_channel(deposits_cents: [u64; 2]) -> bool {
    let [first, second] = deposits_cents;
    first.min(second) == PRIVATE_CHANNEL_MARK_CENTS && first != second
}
