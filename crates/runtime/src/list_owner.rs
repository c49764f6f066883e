//! Tells whose wallet a channel list describes.

use meshpay_protocol::ledger::ChannelList;
use meshpay_protocol::{Amount, Credential, NodeKey};

/// Whether the ledger issued a certificate or the credential in `list` to another key than `key`.
pub fn has_other_owner(list: &ChannelList, key: NodeKey) -> bool {
    list.channels.iter().any(|it| it.certificate.body.opening.find_side(&key).is_none())
        || list.ledger_key.zip(list.credential).is_some_and(|(ledger_key, it)| {
            !ledger_key.verify(&Credential::hash_subject(key, it.kind), &it.signature)
        })
}

/// Whether a certificate or a credential ties `list` to a key.
pub(crate) fn names_owner(list: &ChannelList) -> bool {
    !list.channels.is_empty() || list.ledger_key.zip(list.credential).is_some()
}

/// Clears the account balance of a restored `list` that no certificate or credential ties to a key.
pub(crate) fn clear_unverified_balance(list: &mut ChannelList) {
    if list.is_restored && !names_owner(list) {
        list.account_balance = Amount::ZERO;
    }
}
