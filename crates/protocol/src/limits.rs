//! The limits and time spans of the protocol.

use std::time::Duration;

pub use crate::channel::exceeds_share;

const DAY_S: u64 = 24 * 60 * 60;

/// Locks per direction of a channel, open or settled and not yet dropped.
pub const MAX_LOCK_COUNT: usize = 256;
/// The slots that a node fills on a channel over the radio, for each class of lock (C6). A resume sends the whole
/// state, and a larger one may not cross a short contact.
pub const RADIO_SLOT_COUNT: usize = 48;
/// Locks of one class that wait unsigned on one channel, for a slot or for the pending list's countersignature.
pub const MAX_QUEUED_LOCK_COUNT: usize = 2 * MAX_LOCK_COUNT;
/// Funding locks per direction of a channel, open or ended and not yet dropped.
pub const MAX_FUNDING_LOCK_COUNT: usize = 8192;
/// The open funding locks that a node offers on one channel. The other slots are for ended ones.
pub const FUNDING_SLOT_COUNT: usize = MAX_FUNDING_LOCK_COUNT - 1024;
/// The funding locks that a node adds, redeems or ends in one list, and those that it drops there.
pub const FUNDING_BATCH_SIZE: usize = 32;
/// Operations in one list: a drop and an add per own slot, a resolution per peer slot, two batches
/// for funding locks, a refill, a fence and a close.
pub const MAX_OPERATION_COUNT: usize = 3 * MAX_LOCK_COUNT + 2 * FUNDING_BATCH_SIZE + 3;
/// Refills of one channel by one end in a day. Each leaves an entry in the account's statement.
pub const MAX_DAILY_REFILL_COUNT: u64 = 256;
/// Channel hops in one route.
pub const MAX_HOP_COUNT: usize = 12;
/// Bytes of a lock's sealed payload.
pub const MAX_PAYLOAD_BYTES: usize = 192;
/// Bytes of the opaque value that tells the transport where a node is.
pub const MAX_LOCATOR_BYTES: usize = 32;
/// Bytes of UTF-8 in a memo: 40 characters of most scripts. An invoice then keeps room for hints.
pub const MAX_MEMO_BYTES: usize = 120;
/// Channels of one node, open or closed.
pub const MAX_CHANNEL_COUNT: usize = 4096;
/// The number of unclosed channels from which on a node agrees to no proposal by itself. It bounds
/// what strangers can add to the node's channel list.
pub const MAX_AUTOMATIC_CHANNEL_COUNT: usize = 256;
/// Bytes of evidence and proofs in one ledger sync, unless a single action is larger.
pub const MAX_SYNC_REQUEST_BYTES: usize = 192 << 10;
/// Payments of one payer that are not final.
pub const MAX_ACTIVE_PAYMENT_COUNT: usize = 4096;
/// Attempts of one payment that run in parallel.
pub const MAX_PARALLEL_ATTEMPT_COUNT: usize = 8;
/// Virtual channels of one funder that are not finished.
pub const MAX_RESERVATION_COUNT: usize = 256;
/// Virtual channels that one voucher draws on (V16).
pub const MAX_DRAW_COUNT: usize = 8;
/// Open and pending locks of a hub channel, which one voucher lists (H1).
pub const MAX_HUB_LOCK_COUNT: usize = 8;
/// At a kiosk, a lock of a lower rank is not held to the share of the funds that its incoming channel gets,
/// which other payers' locks may have used. See [`exceeds_share`].
pub const MIN_LIMITED_RANK: u8 = 4;
/// Bytes of the voucher backup in a lock (H6a).
pub const MAX_BACKUP_BYTES: usize = 896;
/// The voucher backups on one channel from which on a hub forwards there for no further hub channel (H6b).
pub const MAX_BACKUP_COUNT: usize = MAX_LOCK_COUNT / 2;
/// Parts of one split payment (M1).
pub const MAX_PART_COUNT: usize = 12;
/// Invoices of one payee that are neither paid nor expired.
pub const MAX_OPEN_INVOICE_COUNT: usize = 16_384;

/// An invoice that expired or was cancelled is deleted once this many later ones exist.
pub const RETAINED_INVOICE_COUNT: u64 = MAX_OPEN_INVOICE_COUNT as u64;

/// The longest timeout of a payment and lifetime of an invoice.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(DAY_S);
/// The shortest and the longest time after a payment's timeout for which its payee keeps a lock (P11).
pub const GRACE_PERIOD_RANGE: [Duration; 2] = [Duration::from_secs(600), MAX_TIMEOUT];
/// By how much two nodes' estimates of the ledger's time may differ (L5): 7 days each, and one for
/// the ledger itself.
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(15 * DAY_S);
/// How far ahead a node admits a deadline, before [`CLOCK_TOLERANCE`] (L5).
pub const MAX_DEADLINE_DISTANCE: Duration = Duration::from_secs(2 * DAY_S);
/// How far after its own clock a relay admits the expiry of a funding lock (V1).
pub const MAX_EXPIRY_DISTANCE: Duration = Duration::from_secs(14 * DAY_S);
/// How long after the expiry a beneficiary ends a funding lock without its funder's request. The
/// funder has synced with the ledger by then (V14).
pub const UNREQUESTED_END_DELAY: Duration = Duration::from_secs(31 * DAY_S);
/// What a beneficiary adds to that while its store may be old: two ends whose clocks are a week behind
/// still pay for that long after the expiry.
pub const UNVERIFIED_END_DELAY: Duration = Duration::from_secs(7 * DAY_S);
/// How long a party has to answer a unilateral close (L2).
pub const DISPUTE_WINDOW: Duration = Duration::from_secs(30 * DAY_S);
/// What the dispute window is longer by if it starts while its submitter resolves locks (L8).
pub const DRAIN_PERIOD: Duration = Duration::from_secs(DAY_S);
/// From a lock's deadline to its claim expiry (L1).
pub const CLAIM_PERIOD: Duration = Duration::from_secs(90 * DAY_S);
/// How long before a lock's claim expiry its channel is closed (L4).
pub const OFF_LEDGER_MARGIN: Duration = Duration::from_secs(30 * DAY_S);
/// How long a payer keeps parts open that fall short of the payment's amount (M1).
pub const INCOMPLETE_SET_TIMEOUT: Duration = Duration::from_secs(45);

/// The longest time between two ledger syncs of a node that the fault model allows.
const MAX_SYNC_GAP: Duration = Duration::from_secs(30 * DAY_S);

const _: () = {
    // A node syncs within every dispute window, and within the margin before a claim expiry (L2).
    assert!(DISPUTE_WINDOW.as_secs() >= MAX_SYNC_GAP.as_secs());
    assert!(OFF_LEDGER_MARGIN.as_secs() >= MAX_SYNC_GAP.as_secs());
    // A payer's filing, a relay's close and the receiver's claim each take one sync gap (L3).
    assert!(CLAIM_PERIOD.as_secs() >= 2 * OFF_LEDGER_MARGIN.as_secs() + MAX_SYNC_GAP.as_secs());
    // The oldest deadline that a node admits is not yet within the margin, which forces a close (L4, L5).
    assert!(CLOCK_TOLERANCE.as_secs() + OFF_LEDGER_MARGIN.as_secs() < CLAIM_PERIOD.as_secs());
    // A relay admits the longest timeout (L5).
    assert!(MAX_TIMEOUT.as_secs() <= MAX_DEADLINE_DISTANCE.as_secs());
    assert!(GRACE_PERIOD_RANGE[0].as_secs() <= GRACE_PERIOD_RANGE[1].as_secs());
    // The funder has synced before a beneficiary ends a funding lock unasked, and the end precedes the
    // margin of the claim expiry (V14).
    assert!(UNREQUESTED_END_DELAY.as_secs() > MAX_SYNC_GAP.as_secs());
    let end_delay_s = UNREQUESTED_END_DELAY.as_secs() + UNVERIFIED_END_DELAY.as_secs();
    assert!(end_delay_s + OFF_LEDGER_MARGIN.as_secs() < CLAIM_PERIOD.as_secs());
    // All parts of a payment can share one channel, and a node offers no more than a state holds.
    assert!(MAX_PART_COUNT <= RADIO_SLOT_COUNT && RADIO_SLOT_COUNT <= MAX_LOCK_COUNT);
    assert!(FUNDING_SLOT_COUNT + FUNDING_BATCH_SIZE <= MAX_FUNDING_LOCK_COUNT);
    assert!(MAX_DRAW_COUNT <= MAX_RESERVATION_COUNT);
    assert!(MAX_AUTOMATIC_CHANNEL_COUNT <= MAX_CHANNEL_COUNT);
    // A path stores its number of parts in one byte, and a clear route's hop count precedes the tag 0x7d.
    assert!(MAX_PART_COUNT <= u8::MAX as usize && MAX_HOP_COUNT < 0x7d);
};
