//! The limits of the ledger.

use std::time::Duration;

use meshpay_protocol::limits::CLOCK_TOLERANCE;

/// Actions of one sync that the ledger applies. It rejects the rest.
pub const MAX_ACTION_COUNT: usize = 16_384;
/// Unanswered proposals of one account. A further one is rejected.
pub const MAX_PROPOSAL_COUNT: usize = 64;
/// Proposals that one account view lists.
pub const MAX_LISTED_PROPOSAL_COUNT: usize = 1024;
/// Agreements in one provisioning command.
pub const MAX_AGREEMENT_COUNT: usize = 4096;
/// Bytes of one request.
pub const MAX_REQUEST_BYTES: usize = 16 << 20;
/// Bytes of one response. It covers an account with 1,024 channels whose lock slots are all in use.
pub const MAX_RESPONSE_BYTES: usize = 512 << 20;
/// Connections that the server handles at once. Further ones wait in the listen queue.
pub const MAX_CONNECTION_COUNT: usize = 512;
/// Bytes of requests and responses that the server holds at once, over all connections.
pub const MAX_BUFFERED_BYTES: usize = 8 * MAX_REQUEST_BYTES;
/// The unit in which requests are buffered. A message of one chunk needs no share of
/// [`MAX_BUFFERED_BYTES`], so large ones cannot starve it.
pub const CHUNK_BYTES: usize = 256 << 10;
/// The unit in which messages are transferred.
pub const TRANSFER_BYTES: usize = 4096;
/// The time to receive or send [`TRANSFER_BYTES`].
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a replica keeps a request while it knows no leader.
pub const LEADER_TIMEOUT: Duration = Duration::from_secs(5);
/// Replaces [`TRANSFER_TIMEOUT`] at [`MAX_CONNECTION_COUNT`] or [`MAX_BUFFERED_BYTES`].
pub const OVERLOAD_TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);
/// The largest step forward that the ledger's time takes without the operator.
pub const MAX_CLOCK_JUMP: Duration = Duration::from_secs(14 * 24 * 60 * 60);
// After a step to a wrong system clock, nodes that have synced still accept the dates of those that have not.
const _: () = assert!(MAX_CLOCK_JUMP.as_secs() < CLOCK_TOLERANCE.as_secs());
/// The longest gap between two entries that is no downtime. It is twice the interval of an idle server's ticks.
pub const MAX_IDLE_GAP: Duration = Duration::from_secs(2 * 60 * 60);
/// Accounts, or entries of a statement, in one response.
pub const PAGE_SIZE: usize = 4096;
/// Members in one response.
pub const MEMBER_PAGE_SIZE: usize = 512;
/// Bytes of UTF-8 in a member's name.
pub const MAX_NAME_BYTES: usize = 100;
/// The kiosks and vendors of a town together.
pub const MAX_DIRECTORY_SIZE: usize = 16_384;
/// Bytes of UTF-8 in the note of a withdrawal or a correction.
pub const MAX_NOTE_BYTES: usize = 256;
/// The period after which every quota is available again.
pub const QUOTA_PERIOD: Duration = Duration::from_secs(24 * 60 * 60);
/// New filings per period of an account that the operator has funded, before those for its channels.
pub const BASE_FILING_QUOTA: u64 = 256;
/// New filings per period for each lock that an account's channels can hold: a funding lock has several kinds.
pub const FILING_QUOTA_PER_LOCK: u64 = 3;
/// New channels per period, over the whole ledger, of which the operator has funded neither party.
pub const UNENROLLED_OPENING_QUOTA: u64 = 256;
/// The funding locks from filed states in one view (V14).
pub const MAX_FILED_LOCK_COUNT: usize = 1024;
