//! Locks of formats 1 and 2, which show both ends' keys and the remaining hops. A node resolves those
//! that are open at its upgrade, and creates none.

use std::time::Duration;

use crate::codec::{decode, hash};
use crate::{Amount, Hop, Identity, Lock, LockDetails, NodeKey, Terms};

impl Lock {
    /// Opens the terms of a lock whose route is `hops`. `reader` is its payer or its payee.
    pub(crate) fn open_clear_offer(
        &self,
        reader: &Identity,
        hops: &[Hop],
    ) -> Option<(Terms, LockDetails)> {
        let (payer, sealed) = self.payload.split_first_chunk()?;
        let (payer, payee) = (NodeKey(*payer), self.condition.payee);
        let other = if reader.key() == payee { &payer } else { &payee };
        let plaintext =
            reader.derive_cipher(other, &hash("payload", &self.condition))?.decrypt(0, sealed)?;
        let ((payment_id, invoice_id, payer_locator), rest) =
            postcard::take_from_bytes(&plaintext).ok()?;
        let (hold_s, split): (u64, Option<[Amount; 2]>) =
            if rest.is_empty() { (u64::MAX, None) } else { decode(rest).ok()? };
        let delivered = self.amount.checked_sub(hops.iter().map(|hop| hop.fee).sum())?;
        let [part, amount] = split.unwrap_or([delivered; 2]);
        (part == delivered).then_some(())?;
        let (hash, deadline) = (self.condition.hash, self.deadline);
        let terms = Terms {
            payer,
            payee,
            payment_id,
            invoice_id,
            hash,
            amount,
            deadline,
            blinding: None,
            refund_token: None,
        };
        let details = LockDetails::default();
        let hold_duration = details.hold_duration.min(Duration::from_secs(hold_s));
        let details =
            LockDetails { payer_locator, hold_duration, part: split.map(|_| part), ..details };
        (amount <= Amount::MAX && terms.to_condition() == Some(self.condition))
            .then_some((terms, details))
    }
}
