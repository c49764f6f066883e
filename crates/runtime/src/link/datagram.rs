//! The datagrams of links over UDP. Each is `"MP"`, the version, and the encoding of a [`Datagram`].

use meshpay_base::NodeKind;
use meshpay_protocol::codec::{Digest, decode, encode, hash};
use meshpay_protocol::{Credential, NodeKey, Signature};
use serde::{Deserialize, Serialize};

/// Covers every format that crosses a link: nodes of different versions get no link.
pub(super) const VERSION: u8 = 6;
const PREFIX: [u8; 3] = [b'M', b'P', VERSION];
/// Keeps a datagram within the minimum MTU of IPv6.
pub(super) const MTU_BYTES: usize = 1200;
/// The prefix, the variant, two sessions and the frame's length.
pub(super) const HEADER_BYTES: usize = PREFIX.len() + 1 + 16 + 2;

/// A random value that names one end of one link. Only the two ends learn it.
pub(super) type Session = [u8; 8];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Datagram {
    /// A frame, or without one a keep-alive. `echo` is the receiver's session.
    Frame {
        session: Session,
        echo: Session,
        bytes: Vec<u8>,
    },
    /// Asks for a [`Hello`]. `port` is that of the sender's links, if it differs from the source's.
    Beacon {
        sender: Sender,
        port: Option<u16>,
    },
    Hello(Hello),
    /// Answers a keep-alive of a link that the sender does not have, with both of its sessions.
    Reset {
        session: Session,
        echo: Session,
    },
    /// Asks a phone that has ignored a hello for one of its reserved links.
    LinkRequest(Sender),
}

/// What a node says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Sender {
    pub key: NodeKey,
    pub kind: NodeKind,
    /// Whether the link crosses the internet, and so carries only the messages of its two ends.
    pub is_internet: bool,
    /// Matters only to a receiver that is at its limit of links.
    pub credential: Option<Credential>,
}

/// A step of a link's set-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Hello {
    pub sender: Sender,
    pub session: Session,
    /// The receiver's session and the sender's signature of [`hash_hello`], once it knows that session.
    pub proof: Option<(Session, Signature)>,
    /// Whether the sender has the receiver's proof for `session`.
    pub is_confirmed: bool,
}

/// What `sender` signs to show `receiver` that it holds its key now.
pub(super) fn hash_hello(sender: &Sender, receiver: &NodeKey, sessions: [Session; 2]) -> Digest {
    hash("link-hello", &(sender, receiver, sessions))
}

/// Why bytes are no [`Datagram`].
#[derive(Debug, PartialEq, Eq)]
pub(super) enum DatagramError {
    OtherVersion(u8),
    Malformed,
}

impl Datagram {
    pub fn encode(&self) -> Vec<u8> {
        [&PREFIX[..], &encode(self)].concat()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DatagramError> {
        match bytes {
            [b'M', b'P', VERSION, body @ ..] => match decode(body) {
                Ok(Self::Frame { bytes, .. }) if bytes.len() > MTU_BYTES => {
                    Err(DatagramError::Malformed)
                }
                result => result.map_err(|_| DatagramError::Malformed),
            },
            [b'M', b'P', version, ..] => Err(DatagramError::OtherVersion(*version)),
            _ => Err(DatagramError::Malformed),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn frame_of_the_mtu_is_the_largest_datagram() {
        let encode = |length| {
            Datagram::Frame { session: [1; 8], echo: [2; 8], bytes: vec![3; length] }.encode()
        };
        assert_eq!(encode(MTU_BYTES).len(), HEADER_BYTES + MTU_BYTES);
        assert!(Datagram::decode(&encode(MTU_BYTES)).is_ok());
        assert_eq!(Datagram::decode(&encode(MTU_BYTES + 1)), Err(DatagramError::Malformed));
    }

    proptest! {
        #![proptest_config(crate::get_proptest_config())]

        #[test]
        fn decoded_datagram_survives_encoding(variant in 0..5_u8, tail in prop::collection::vec(0..3_u8, 0..130)) {
            if let Ok(datagram) = Datagram::decode(&[&PREFIX[..], &[variant], &tail].concat()) {
                prop_assert_eq!(Datagram::decode(&datagram.encode()), Ok(datagram));
            }
        }
    }
}
