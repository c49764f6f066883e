//! The stored form of the channel list: a record, and a checksum of all but its first byte.

use super::migration::convert_channel_list;
use crate::codec::{DecodeError, Digest, decode_stored, encode_stored, hash_encoding};
use crate::ledger::ChannelList;

fn compute_checksum(content: &[u8]) -> Digest {
    hash_encoding("channel-list", content.get(1..).unwrap_or_default())
}

impl ChannelList {
    /// Encodes the list without a copy marker.
    pub fn encode(&self) -> Vec<u8> {
        self.encode_with_copy_marker(None)
    }

    /// Encodes the list with a `copy_marker`, by which the host tells its own file from a copy (S9).
    pub fn encode_with_copy_marker(&self, copy_marker: Option<Digest>) -> Vec<u8> {
        let mut bytes = encode_stored(&(self, copy_marker));
        bytes.extend(compute_checksum(&bytes).0);
        bytes
    }

    /// The inverse of [`encode`](Self::encode). It also reads formats 1 to 4.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(Self::decode_with_copy_marker(bytes)?.0)
    }

    /// The inverse of [`encode_with_copy_marker`](Self::encode_with_copy_marker).
    pub fn decode_with_copy_marker(bytes: &[u8]) -> Result<(Self, Option<Digest>), DecodeError> {
        let Some((content, checksum)) = bytes.split_last_chunk() else {
            return Err(DecodeError::Malformed(
                "the input is shorter than its checksum".to_owned(),
            ));
        };
        // Decoding comes first, so that the error for a later format names its version.
        let converted = convert_channel_list(content).transpose()?;
        let list = decode_stored(converted.as_deref().unwrap_or(content))?;
        if compute_checksum(content) != Digest(*checksum) {
            return Err(DecodeError::Malformed("the checksum does not match".to_owned()));
        }
        Ok(list)
    }
}
