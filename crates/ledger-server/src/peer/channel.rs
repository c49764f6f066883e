//! An encrypted, authenticated TCP connection between two holders of the ledger's key.
//!
//! The initiator sends [`MARKER`], a version, its replica id and a nonce, and the responder a nonce.
//! Both derive one key for each direction from those bytes and the ledger's private key. Frames are
//! numbered, so none can be replayed, and a reply was always written after its request.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use meshpay_ledger::limits::MAX_RESPONSE_BYTES;
use meshpay_platform::resolver::{AttemptError, Failover, get_resolver};
use meshpay_protocol::Identity;
use meshpay_protocol::codec::{encode, hash};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::raft_types::{ReplicaId, decode_trusted};

/// The first byte of a connection. A client's request starts with its wire version instead.
pub(crate) const MARKER: u8 = 0xfe;
/// The source id of the operator's tools.
pub(crate) const OPERATOR_ID: ReplicaId = 0;
const VERSION: u8 = 1;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// The delay between two addresses of one name is that of RFC 8305.
const FAILOVER: Failover =
    Failover { delay: Duration::from_millis(250), lookup_timeout: HANDSHAKE_TIMEOUT };
/// The limit of the first frame, which arrives before the other end is authenticated.
const MAX_FIRST_FRAME_BYTES: usize = 16 << 10;
const MAX_FRAME_BYTES: usize = 2 * MAX_RESPONSE_BYTES;

type Nonce = [u8; 32];

pub(crate) struct Channel {
    stream: BufReader<TcpStream>,
    outgoing: FrameCipher,
    incoming: FrameCipher,
}

struct FrameCipher {
    cipher: ChaCha20Poly1305,
    frame_count: u64,
}

impl FrameCipher {
    fn take_nonce(&mut self) -> [u8; 12] {
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&self.frame_count.to_le_bytes());
        self.frame_count += 1;
        nonce
    }
}

impl Channel {
    /// Connects to `endpoint` as replica `source_id`, and sends `hello`.
    pub async fn connect(
        endpoint: &str,
        identity: &Identity,
        source_id: ReplicaId,
        hello: &impl Serialize,
    ) -> io::Result<Self> {
        let attempt = |_, address| Self::connect_to_address(address, identity, source_id, hello);
        match get_resolver().try_addresses(&[endpoint], FAILOVER, attempt).await {
            Ok((_, channel)) => Ok(channel),
            Err(mut errors) => match errors.pop().expect("a failure has a cause") {
                AttemptError::Lookup { cause, .. } | AttemptError::Address(cause) => Err(cause),
            },
        }
    }

    async fn connect_to_address(
        address: SocketAddr,
        identity: &Identity,
        source_id: ReplicaId,
        hello: &impl Serialize,
    ) -> io::Result<Self> {
        let connect = async {
            let mut stream = TcpStream::connect(address).await?;
            stream.set_nodelay(true)?;
            let mut nonces = [rand::random::<Nonce>(); 2];
            let preamble = [&[MARKER, VERSION][..], &source_id.to_be_bytes(), &nonces[0]].concat();
            stream.write_all(&preamble).await?;
            stream.read_exact(&mut nonces[1]).await?;
            let [outgoing, incoming] = derive_ciphers(identity, source_id, &nonces);
            let mut channel = Self { stream: BufReader::new(stream), outgoing, incoming };
            channel.send(hello).await?;
            channel.receive::<()>().await.map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => {
                    io::Error::other("it does not hold this ledger's key")
                }
                _ => error,
            })?;
            Ok(channel)
        };
        timeout(HANDSHAKE_TIMEOUT, connect).await?
    }

    /// Authenticates the initiator of `stream`. Returns its replica id and its hello.
    pub async fn accept<T: DeserializeOwned>(
        mut stream: TcpStream,
        identity: &Identity,
    ) -> io::Result<(Self, ReplicaId, T)> {
        stream.set_nodelay(true)?;
        if stream.read_u16().await?.to_be_bytes() != [MARKER, VERSION] {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let source_id = stream.read_u64().await?;
        let mut nonces = [rand::random::<Nonce>(); 2];
        stream.read_exact(&mut nonces[0]).await?;
        stream.write_all(&nonces[1]).await?;
        let [incoming, outgoing] = derive_ciphers(identity, source_id, &nonces);
        let mut channel = Self { stream: BufReader::new(stream), outgoing, incoming };
        let hello = channel.receive().await?;
        channel.send(&()).await?;
        Ok((channel, source_id, hello))
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let nonce = self.outgoing.take_nonce();
        let ciphertext = self.outgoing.cipher.encrypt(&nonce.into(), &encode(message)[..]);
        let ciphertext = ciphertext.map_err(|_| io::ErrorKind::InvalidInput)?;
        let length = u32::try_from(ciphertext.len()).map_err(io::Error::other)?;
        self.stream.write_all(&[&length.to_be_bytes()[..], &ciphertext].concat()).await
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let length = self.stream.read_u32().await? as usize;
        let is_first = self.incoming.frame_count == 0;
        if length > if is_first { MAX_FIRST_FRAME_BYTES } else { MAX_FRAME_BYTES } {
            return Err(io::Error::other(format!("a frame of {length} bytes is too long")));
        }
        let mut ciphertext = vec![0; length];
        self.stream.read_exact(&mut ciphertext).await?;
        let nonce = self.incoming.take_nonce();
        match self.incoming.cipher.decrypt(&nonce.into(), &ciphertext[..]) {
            Ok(plaintext) => decode_trusted(&plaintext),
            Err(_) => Err(io::Error::other("a frame is not encrypted with this ledger's key")),
        }
    }
}

/// The ciphers of the initiator's frames and of the responder's.
fn derive_ciphers(
    identity: &Identity,
    source_id: ReplicaId,
    nonces: &[Nonce; 2],
) -> [FrameCipher; 2] {
    [0u8, 1].map(|direction| {
        let context = hash("ledger-replica-channel", &(VERSION, source_id, nonces, direction));
        let key = identity.derive_pair_secret(&identity.key(), &context);
        let key = key.expect("an identity's own key is valid");
        FrameCipher { cipher: ChaCha20Poly1305::new(&(*key).into()), frame_count: 0 }
    })
}
