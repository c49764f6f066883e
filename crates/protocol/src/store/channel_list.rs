//! The stored form of the channel list: a record, and a checksum of all but its first byte.

use super::CopyMarkerId;
use super::migration::convert_channel_list;
use crate::codec::{
    DecodeError, Digest, STORED_VERSION, decode_stored, encode_stored, hash_encoding,
};
use crate::ledger::{ChannelList, LedgerStatus};

/// The format of a home, which the first byte of its channel list states. Format 6 encodes records as format 5
/// does, but has copy markers and fields that a release of format 5 would not maintain.
const HOME_VERSION: u8 = 6;

fn compute_checksum(content: &[u8]) -> Digest {
    hash_encoding("channel-list", content.get(1..).unwrap_or_default())
}

impl ChannelList {
    /// Encodes the list without a copy marker.
    pub fn encode(&self) -> Vec<u8> {
        self.encode_with_copy_marker(None)
    }

    /// Encodes the list with a `copy_marker`, by which the host tells its own file from a copy (S9).
    pub fn encode_with_copy_marker(&self, copy_marker: Option<CopyMarkerId>) -> Vec<u8> {
        let mut bytes = encode_stored(&(self, copy_marker));
        bytes[0] = HOME_VERSION;
        bytes.extend(compute_checksum(&bytes).0);
        bytes
    }

    /// Returns whether `bytes` are in the format that [`encode`](Self::encode) writes.
    pub fn is_current_format(bytes: &[u8]) -> bool {
        bytes.first() == Some(&HOME_VERSION)
    }

    /// The inverse of [`encode`](Self::encode). It also reads formats 1 to 5.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(Self::decode_with_copy_marker(bytes)?.0)
    }

    /// The inverse of [`encode_with_copy_marker`](Self::encode_with_copy_marker).
    pub fn decode_with_copy_marker(
        bytes: &[u8],
    ) -> Result<(Self, Option<CopyMarkerId>), DecodeError> {
        let Some((content, checksum)) = bytes.split_last_chunk() else {
            return Err(DecodeError::Malformed(
                "the input is shorter than its checksum".to_owned(),
            ));
        };
        // Decoding comes first, so that the error for a later format names its version.
        let converted = convert_channel_list(content).transpose()?;
        let (mut list, copy_marker): (Self, _) = match converted.as_deref().unwrap_or(content) {
            [HOME_VERSION, body @ ..] => decode_stored(&[&[STORED_VERSION], body].concat())?,
            &[found, ..] if found != STORED_VERSION => {
                return Err(DecodeError::UnsupportedVersion { found, supported: HOME_VERSION });
            }
            record => {
                let (list, digest): (_, Option<Digest>) = decode_stored(record)?;
                let number = CopyMarkerId::UNNUMBERED;
                (list, digest.map(|digest| CopyMarkerId { number, digest }))
            }
        };
        if compute_checksum(content) != Digest(*checksum) {
            return Err(DecodeError::Malformed("the checksum does not match".to_owned()));
        }
        if converted.is_some() {
            list.restore_void_channels();
        }
        Ok((list, copy_marker))
    }

    /// Lists as open each channel that a node of format 4 had marked as void until its ledger would fund it
    /// again. The node then returns its certificate (X3). A void channel of format 5 is final.
    fn restore_void_channels(&mut self) {
        let funded = self.channels.iter().filter(|listing| !listing.status.is_void());
        let funded = Vec::from_iter(funded.map(|listing| listing.certificate.body.opening.clone()));
        for listing in self.channels.iter_mut().filter(|listing| listing.status.is_void()) {
            let opening = &listing.certificate.body.opening;
            let is_replaced = funded.iter().any(|other| {
                other.parties.map(|it| it.key) == opening.parties.map(|it| it.key)
                    && other.generation >= opening.generation
            });
            if Some(listing.certificate.signer) == self.ledger_key && !is_replaced {
                listing.status = LedgerStatus::Open;
            }
        }
    }
}
