//! The steps before and after the worker. They need no state, so they run on the connections' threads.

use std::sync::Arc;

use meshpay_ledger::wire::{CommandResponse, Reply, Request, Response, WIRE_VERSION};
use meshpay_ledger::{RequestError, UnsignedView};
use meshpay_protocol::codec::{decode_versioned, encode_versioned};
use meshpay_protocol::ledger::{KnownListingIds, SealedAnswer, Signed};
use meshpay_protocol::{Identity, NodeKey};
use tokio::sync::oneshot;

/// A request for the worker, and where its answer goes after the commit.
pub(crate) struct Job {
    pub request: AuthenticRequest,
    pub responder: oneshot::Sender<Answer>,
}

/// A sync that its account has signed, or a command that the operator has signed.
pub(crate) struct AuthenticRequest {
    signer: NodeKey,
    /// Encoded, so that only a few requests at a time occupy the memory of their decoded form.
    bytes: Arc<Vec<u8>>,
    /// Present if a gateway has forwarded the request.
    pub known_ids: Option<KnownListingIds>,
}

impl AuthenticRequest {
    pub fn verify(mut bytes: Arc<Vec<u8>>, ledger: &Identity) -> Result<Self, RequestError> {
        let decode = |bytes: &[u8]| {
            decode_versioned(WIRE_VERSION, bytes)
                .map_err(|error| RequestError::Malformed(error.to_string()))
        };
        let mut request = decode(&bytes)?;
        let mut known_ids = None;
        if let Request::Encrypted(encrypted) = &request {
            bytes = Arc::new(encrypted.decrypt(ledger).ok_or(RequestError::OtherLedger)?);
            request = decode(&bytes)?;
        } else if let Request::Sealed(sealed) = &request {
            let (sync_request, ids) = sealed.open(ledger).ok_or(RequestError::OtherLedger)?;
            (request, known_ids) = (Request::SyncRequest(sync_request), Some(ids));
            bytes = Arc::new(encode_versioned(WIRE_VERSION, &request));
        }
        let (signer, is_valid) = match &request {
            Request::SyncRequest(sync_request) => (sync_request.signer, sync_request.verify()),
            Request::Command(command) if command.signer == ledger.key() => {
                (command.signer, command.verify())
            }
            Request::Command(_) => return Err(RequestError::NotOperator),
            Request::Encrypted(_) | Request::Sealed(_) => {
                return Err(RequestError::Malformed("it is encrypted twice".into()));
            }
        };
        is_valid.then_some(Self { signer, bytes, known_ids }).ok_or(RequestError::InvalidSignature)
    }

    pub fn get_signer(&self) -> NodeKey {
        self.signer
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn decode(&self) -> Request {
        decode_versioned(WIRE_VERSION, &self.bytes).expect("`verify` has decoded these bytes")
    }
}

/// The worker's result for one request.
pub(crate) enum Answer {
    View(NodeKey, Box<UnsignedView>),
    /// For a gateway, without the listings that the requester has.
    ForwardedView(KnownListingIds, Box<UnsignedView>),
    Command(CommandResponse),
    /// The bytes of the response.
    Sealed(Vec<u8>),
}

impl Answer {
    /// About the size of the response.
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::View(_, view) | Self::ForwardedView(_, view) => view.count_bytes(),
            Self::Command(response) => response.encoded_response.len(),
            Self::Sealed(bytes) => bytes.len(),
        }
    }

    /// Signs the answer, encrypts it for the requester, and returns the bytes of the response.
    pub fn seal(self, ledger: &Identity) -> Vec<u8> {
        let (recipient, reply) = match self {
            Self::View(account, view) => (account, Reply::View(Box::new(view.sign(ledger)))),
            Self::Command(response) => {
                (ledger.key(), Reply::Signed(Box::new(Signed::sign(ledger, response))))
            }
            Self::ForwardedView(known_ids, view) => {
                let answer = SealedAnswer::seal(ledger, view.sign(ledger), &known_ids);
                let response = answer.map(Reply::Sealed).ok_or(RequestError::InvalidSignature);
                return encode_response(&response);
            }
            Self::Sealed(bytes) => return bytes,
        };
        encode_response(&reply.encrypt(ledger, &recipient).ok_or(RequestError::InvalidSignature))
    }
}

pub(crate) fn encode_response(response: &Response) -> Vec<u8> {
    encode_versioned(WIRE_VERSION, response)
}
