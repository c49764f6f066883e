//! The report of a released lock, which only its payer and its author can read.

use super::{OnionContext, Route};
use crate::keys::{Identity, MAC_BYTES, SharedSecret};
use crate::lock::ReleaseCause;
use crate::onion::{read_report, wrap_report, write_report};

pub(super) type ReportBytes = [u8; MAC_BYTES + ReleaseCause::MAX_ENCODED_BYTES];

/// Why a lock was released, and where. It guides the next attempt and is never evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReleaseReason {
    /// The report of a lock with a [`Route::Clear`].
    Clear { cause: ReleaseCause, hop_count: u8 },
    /// The cause and its author's MAC, encrypted once more by each node that it has passed.
    Sealed(ReportBytes),
}

/// Makes and reads the reports of one lock.
pub struct Reports<'a, C>(pub(super) &'a Route, pub(super) &'a C);

impl<C: OnionContext> Reports<'_, C> {
    /// The secret of the reports of `node`. An onion with an invalid key has no reader, so any will do.
    fn derive_report_secret(&self, node: &Identity) -> Option<SharedSecret> {
        let Self(Route::Sealed(sealed), condition) = self else { return None };
        Some(sealed.derive_secret(node, *condition).unwrap_or(SharedSecret([0; 32])))
    }

    /// The report that `node` refuses the lock for `cause`. `self` is of its incoming or outgoing lock.
    pub(crate) fn create_report(&self, node: &Identity, cause: ReleaseCause) -> ReleaseReason {
        let Some(secret) = self.derive_report_secret(node) else {
            return ReleaseReason::Clear { cause, hop_count: 0 };
        };
        let mut bytes = ReportBytes::default();
        write_report(&secret, &cause, &mut bytes);
        wrap_report(&secret, &mut bytes);
        ReleaseReason::Sealed(bytes)
    }

    /// Adds the layer of `offerer` to the `reason` for which its peer released this lock.
    pub(crate) fn wrap_report(&self, offerer: &Identity, reason: ReleaseReason) -> ReleaseReason {
        match (reason, self.derive_report_secret(offerer)) {
            (ReleaseReason::Sealed(mut bytes), Some(secret)) => {
                wrap_report(&secret, &mut bytes);
                ReleaseReason::Sealed(bytes)
            }
            (ReleaseReason::Clear { cause, hop_count }, None) => {
                ReleaseReason::Clear { cause, hop_count: hop_count.saturating_add(1) }
            }
            _ => self.create_report(offerer, ReleaseCause::Unreachable),
        }
    }

    /// The cause in `reason`, if `node` is its author or it is not encrypted.
    pub(crate) fn read_own_report(
        &self,
        node: &Identity,
        reason: ReleaseReason,
    ) -> Option<ReleaseCause> {
        self.find_author(node, &[], reason).map(|(_, cause)| cause)
    }

    /// The position of the author of `reason` on the route, where `payer` has 0, and its cause.
    /// `reason` has the payer's own layer. A report that a relay has damaged names no author, so it
    /// counts against a relay that its bytes select.
    pub(crate) fn open_report(
        &self,
        payer: &Identity,
        hop_secrets: &[SharedSecret],
        reason: ReleaseReason,
    ) -> (usize, ReleaseCause) {
        self.find_author(payer, hop_secrets, reason).unwrap_or_else(|| match reason {
            ReleaseReason::Sealed([byte, ..]) if hop_secrets.len() > 1 => {
                (1 + usize::from(byte) % (hop_secrets.len() - 1), ReleaseCause::Unreachable)
            }
            _ => (0, ReleaseCause::Unreachable),
        })
    }

    fn find_author(
        &self,
        reader: &Identity,
        hop_secrets: &[SharedSecret],
        reason: ReleaseReason,
    ) -> Option<(usize, ReleaseCause)> {
        let mut bytes = match reason {
            ReleaseReason::Clear { cause, hop_count } => return Some((hop_count.into(), cause)),
            ReleaseReason::Sealed(bytes) => bytes,
        };
        let own_secret = self.derive_report_secret(reader)?;
        [&own_secret].into_iter().chain(hop_secrets).enumerate().find_map(|(index, secret)| {
            wrap_report(secret, &mut bytes);
            Some((index, read_report(secret, &bytes)?))
        })
    }
}
