//! The asynchronous client of a ledger's replicas.

mod revision_file;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_platform::resolver::{AttemptError, Failover, get_resolver};
use meshpay_protocol::codec::{DecodeError, decode, decode_versioned, encode_versioned};
use meshpay_protocol::ledger::{
    AccountView, Agreement, ChannelList, Revision, SealedAnswer, SealedRequest, Signed, SyncNonce,
    SyncRequest,
};
use meshpay_protocol::{Amount, Identity, NodeKey};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use self::revision_file::RevisionFile;
use crate::limits::{
    MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, MEMBER_PAGE_SIZE, PAGE_SIZE, TRANSFER_BYTES,
};
use crate::wire::members::{Member, MemberSummary};
use crate::wire::{
    AccountSummary, Adjustment, Command, CommandNonce, CommandRequest, Deposit, Provisioned, Reply,
    Request, Response, Statement, WIRE_VERSION,
};
use crate::{Audit, RequestError};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// The slowest uplink for which a request does not time out.
const MIN_UPLINK_BYTES_PER_S: usize = 2000;
/// How long a replica may be silent before the request also goes to the next one.
const FAILOVER_DELAY: Duration = Duration::from_secs(1);
/// A request adds a second to [`FAILOVER_DELAY`] for each so many bytes, which must be sent again.
const FAILOVER_BYTES_PER_S: usize = 50_000;

/// Why a call failed. Every request is idempotent, so the caller may repeat it.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// No connection was made, so the request was not sent.
    #[error("cannot reach the ledger at {address}: {cause}")]
    Connection { address: String, cause: io::Error },
    /// The connection broke before the response.
    #[error("the connection to the ledger at {address} broke: {cause}")]
    Disconnected { address: String, cause: io::Error },
    /// No response arrived within the timeout.
    #[error("the ledger did not answer within {0:?}")]
    Timeout(Duration),
    /// The response does not decode.
    #[error("the ledger's response is unreadable: {0}")]
    Malformed(DecodeError),
    /// The ledger runs a release with another wire format.
    #[error(
        "the ledger uses wire format version {0} and this release version {WIRE_VERSION}; upgrade \
         the one with the lower version"
    )]
    OtherVersion(u8),
    /// The response is of another type than the request expects, or is not signed for it by the ledger.
    #[error("the ledger's response does not match the request")]
    UnexpectedReply,
    /// A rejection without a signature. A host on the path can forge it after forwarding the request.
    #[error(transparent)]
    Unsigned(RequestError),
    /// The ledger rejected the request.
    #[error(transparent)]
    Rejected(#[from] RequestError),
}

impl ClientError {
    /// Whether the ledger may have applied the request, or may still apply it.
    pub fn is_ambiguous(&self) -> bool {
        !matches!(self, Self::Connection { .. } | Self::Rejected(_))
    }

    /// Whether a repeat of the same sync would fail too.
    pub fn is_permanent(&self) -> bool {
        use RequestError::{InvalidSignature, Malformed, OtherLedger, RepeatedSync, TooLarge};
        matches!(
            self,
            Self::Rejected(_)
                | Self::Unsigned(
                    Malformed(_) | TooLarge | InvalidSignature | RepeatedSync | OtherLedger
                )
        )
    }
}

/// Tries the replicas in order, from the one that answered last. Any replica passes a request to the
/// leader. Methods that take `operator` need the ledger's own identity.
#[derive(Clone, Debug)]
pub struct Client {
    addresses: Arc<[String]>,
    /// The index of the address that answered last.
    preferred_index: Arc<AtomicUsize>,
    timeout: Duration,
    ledger_key: Option<NodeKey>,
    revision_file: Option<RevisionFile>,
}

impl Client {
    /// A client of the ledger at `addresses` (one or more `HOST:PORT`, separated by commas), with a
    /// timeout of 30 s per call.
    pub fn new(addresses: impl ToString) -> Self {
        let addresses = addresses.to_string().split(',').map(|it| it.trim().to_owned()).collect();
        Self {
            addresses,
            preferred_index: Arc::default(),
            timeout: DEFAULT_TIMEOUT,
            ledger_key: None,
            revision_file: None,
        }
    }

    /// The addresses of the replicas, as given.
    pub fn get_addresses(&self) -> &[String] {
        &self.addresses
    }

    /// Keeps the revision of each command's response in the file at `path`, and presents it with the next
    /// command. A ledger that was rolled back since then starts a recovery.
    #[must_use]
    pub fn with_revision_file(self, path: PathBuf) -> Self {
        Self { revision_file: Some(RevisionFile(path)), ..self }
    }

    /// Sets the timeout of each call.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Encrypts syncs for `ledger_key`. Without it they travel in the clear. Commands are always encrypted.
    #[must_use]
    pub fn with_ledger_key(self, ledger_key: Option<NodeKey>) -> Self {
        Self { ledger_key, ..self }
    }

    /// Sends the `sync_request` of `requester`. The caller verifies the signer, signature and nonce of the view.
    pub async fn sync(
        &self,
        requester: &Identity,
        sync_request: Signed<SyncRequest>,
    ) -> Result<Box<Signed<AccountView>>, ClientError> {
        let result = self.send_sync(requester, sync_request, self.ledger_key).await;
        if let Err(ClientError::Unsigned(RequestError::OtherLedger)) = result {
            // Anyone can forge that error. A signed view for a key that is used once names the other
            // ledger, and reveals nothing of the requester.
            let prober = Identity::from_seed(&rand::random());
            let probe =
                Signed::sign(&prober, SyncRequest::new(SyncNonce(rand::random()), Vec::new()));
            let view = self.send_sync(&prober, probe, None).await.ok();
            return view.filter(|view| Some(view.signer) != self.ledger_key).map_or(result, Ok);
        }
        result
    }

    async fn send_sync(
        &self,
        requester: &Identity,
        sync_request: Signed<SyncRequest>,
        ledger_key: Option<NodeKey>,
    ) -> Result<Box<Signed<AccountView>>, ClientError> {
        let request = Request::SyncRequest(sync_request);
        self.send_request(request, ledger_key, |reply| match reply.decrypt(requester)? {
            Reply::View(view) => Some(view),
            _ => None,
        })
        .await
    }

    /// Sends the `request` of another node, which alone can read and verify the answer.
    pub async fn forward_request(
        &self,
        request: SealedRequest,
    ) -> Result<SealedAnswer, ClientError> {
        self.send_request(Request::Sealed(request), None, |reply| match reply {
            Reply::Sealed(answer) => Some(answer),
            _ => None,
        })
        .await
    }

    /// Credits an account, and returns its balance.
    pub async fn deposit(
        &self,
        operator: &Identity,
        deposit: Deposit,
    ) -> Result<Amount, ClientError> {
        match self.send_command(operator, Command::Deposit(deposit)).await? {
            Reply::Balance(balance) => Ok(balance),
            _ => Err(ClientError::UnexpectedReply),
        }
    }

    /// Withdraws from an account or corrects it, and returns its balance.
    pub async fn adjust(
        &self,
        operator: &Identity,
        adjustment: Adjustment,
    ) -> Result<Amount, ClientError> {
        match self.send_command(operator, Command::Adjust(adjustment)).await? {
            Reply::Balance(balance) => Ok(balance),
            _ => Err(ClientError::UnexpectedReply),
        }
    }

    /// Returns every account, by ascending key.
    pub async fn list_accounts(
        &self,
        operator: &Identity,
    ) -> Result<Vec<AccountSummary>, ClientError> {
        let mut accounts = Vec::<AccountSummary>::new();
        loop {
            let command = Command::ListAccounts(accounts.last().map(|account| account.key));
            let Reply::Accounts(page) = self.send_command(operator, command).await? else {
                return Err(ClientError::UnexpectedReply);
            };
            let is_last = page.len() < PAGE_SIZE;
            accounts.extend(page);
            if is_last {
                return Ok(accounts);
            }
        }
    }

    /// Adds or replaces `members`.
    pub async fn set_members(
        &self,
        operator: &Identity,
        members: Vec<Member>,
    ) -> Result<(), ClientError> {
        match self.send_command(operator, Command::SetMembers(members)).await? {
            Reply::Time(_) => Ok(()),
            _ => Err(ClientError::UnexpectedReply),
        }
    }

    /// Returns every member of the town, by ascending key.
    pub async fn list_members(
        &self,
        operator: &Identity,
    ) -> Result<Vec<MemberSummary>, ClientError> {
        let mut members = Vec::<MemberSummary>::new();
        loop {
            let command = Command::ListMembers(members.last().map(|summary| summary.member.key));
            let Reply::Members(page) = self.send_command(operator, command).await? else {
                return Err(ClientError::UnexpectedReply);
            };
            let is_last = page.len() < MEMBER_PAGE_SIZE;
            members.extend(page);
            if is_last {
                return Ok(members);
            }
        }
    }

    /// Returns the whole statement of `account`.
    pub async fn get_statement(
        &self,
        operator: &Identity,
        account: NodeKey,
    ) -> Result<Statement, ClientError> {
        let mut entries = Vec::new();
        loop {
            // The newest entry may still grow, so each page starts with the last one's end.
            entries.pop();
            let command = Command::GetStatement(account, entries.len() as u64);
            let Reply::Statement(page) = self.send_command(operator, command).await? else {
                return Err(ClientError::UnexpectedReply);
            };
            let is_last = page.entries.len() < PAGE_SIZE;
            entries.extend(page.entries);
            if is_last {
                return Ok(Statement { balance: page.balance, entries });
            }
        }
    }

    /// Returns the channel list with which a new node of `account` needs no sync.
    pub async fn get_channel_list(
        &self,
        operator: &Identity,
        account: NodeKey,
    ) -> Result<ChannelList, ClientError> {
        match self.send_command(operator, Command::GetChannelList(account)).await? {
            Reply::ChannelList(list) => Ok(*list),
            _ => Err(ClientError::UnexpectedReply),
        }
    }

    /// Whether `key` has an account, or has synced since the ledger started.
    pub async fn check_key(&self, operator: &Identity, key: NodeKey) -> Result<bool, ClientError> {
        match self.send_command(operator, Command::CheckKey(key)).await? {
            Reply::IsKnown(is_known) => Ok(is_known),
            _ => Err(ClientError::UnexpectedReply),
        }
    }

    /// Funds and opens one channel per agreement.
    pub async fn provision(
        &self,
        operator: &Identity,
        agreements: Vec<Agreement>,
    ) -> Result<Provisioned, ClientError> {
        let agreement_count = agreements.len();
        match self.send_command(operator, Command::Provision(agreements)).await? {
            Reply::Provisioned(result) if result.certificates.len() == agreement_count => {
                Ok(result)
            }
            _ => Err(ClientError::UnexpectedReply),
        }
    }

    /// Returns the ledger's time and where its money is.
    pub async fn audit(&self, operator: &Identity) -> Result<Audit, ClientError> {
        match self.send_command(operator, Command::Audit).await? {
            Reply::Audit(audit) => Ok(audit),
            _ => Err(ClientError::UnexpectedReply),
        }
    }

    /// A test control: moves the ledger's clock forward to `time`. Returns the ledger's time.
    pub async fn advance_clock(
        &self,
        operator: &Identity,
        time: Timestamp,
    ) -> Result<Timestamp, ClientError> {
        match self.send_command(operator, Command::AdvanceClock(time)).await? {
            Reply::Time(time) => Ok(time),
            _ => Err(ClientError::UnexpectedReply),
        }
    }

    /// Signs and sends `command`, and verifies the reply.
    pub async fn send_command(
        &self,
        operator: &Identity,
        command: Command,
    ) -> Result<Reply, ClientError> {
        let revision =
            self.revision_file.as_ref().and_then(|file| file.read_revision(operator.key()));
        match self.send_command_at(operator, &command, revision).await? {
            // The ledger reconsiders a rejected command only for a request that is signed after the rejection.
            (Err(RequestError::Repeated), revision) => {
                Ok(self.send_command_at(operator, &command, revision).await?.0?)
            }
            (response, _) => Ok(response?),
        }
    }

    /// Presents `revision` with `command`. Returns the response and the ledger's revision.
    async fn send_command_at(
        &self,
        operator: &Identity,
        command: &Command,
        revision: Option<Revision>,
    ) -> Result<(Response, Option<Revision>), ClientError> {
        let nonce = CommandNonce(rand::random());
        let request = CommandRequest { command: command.clone(), nonce, revision };
        let expected = (operator.key(), request.to_digest());
        let request = Request::Command(Signed::sign(operator, request));
        let response = self.send_request(request, Some(operator.key()), |reply| {
            match reply.decrypt(operator)? {
                Reply::Signed(it)
                    if (it.signer, it.body.request_digest) == expected && it.verify() =>
                {
                    Some(it.body)
                }
                _ => None,
            }
        });
        let response = response.await.map_err(|error| match error {
            ClientError::Unsigned(RequestError::OtherLedger) => {
                ClientError::Unsigned(RequestError::NotOperator)
            }
            error => error,
        })?;
        if let Some((file, revision)) = self.revision_file.as_ref().zip(response.revision) {
            // The command has taken effect, so a read-only directory must not fail it.
            file.write_revision(operator.key(), revision).ok();
        }
        Ok((decode(&response.encoded_response).map_err(ClientError::Malformed)?, response.revision))
    }

    /// Returns the first reply that `accept_reply` accepts. Each replica gets the same bytes, so the
    /// ledger treats a second one like a duplicate from the network.
    async fn send_request<T>(
        &self,
        request: Request,
        ledger_key: Option<NodeKey>,
        accept_reply: impl Fn(Reply) -> Option<T>,
    ) -> Result<T, ClientError> {
        let request = match ledger_key {
            Some(key) => request.encrypt(&key).ok_or(RequestError::InvalidAccount)?,
            None => request,
        };
        let request = &encode_versioned(WIRE_VERSION, &request);
        if request.len() > MAX_REQUEST_BYTES {
            return Err(RequestError::TooLarge.into());
        }
        let delay =
            FAILOVER_DELAY + Duration::from_secs((request.len() / FAILOVER_BYTES_PER_S) as u64);
        let mut endpoints = Vec::from_iter(self.addresses.iter().map(String::as_str));
        endpoints.rotate_left(self.preferred_index.load(Ordering::Relaxed));
        let accept_reply = &accept_reply;
        let attempt = |endpoint, address| async move {
            let reply = self.send_to_replica(endpoint, address, request).await?;
            accept_reply(reply).ok_or(ClientError::UnexpectedReply)
        };
        let failover = Failover { delay, lookup_timeout: self.timeout };
        let result = get_resolver().try_addresses(&endpoints, failover, attempt).await;
        let (endpoint, value) = result.map_err(merge_errors)?;
        let index = self.addresses.iter().position(|address| address == endpoint);
        self.preferred_index.store(index.expect("the endpoint is listed"), Ordering::Relaxed);
        Ok(value)
    }

    /// Sends `request` to `socket_address`, which is one of those of the configured `address`.
    async fn send_to_replica(
        &self,
        address: &str,
        socket_address: SocketAddr,
        request: &[u8],
    ) -> Result<Reply, ClientError> {
        let stream = async { timeout(self.timeout, TcpStream::connect(socket_address)).await? };
        let stream = (stream.await)
            .map_err(|cause| ClientError::Connection { address: address.to_owned(), cause })?;
        let response = self.exchange_bytes(stream, request).await;
        let response = response.map_err(|cause| match cause.kind() {
            io::ErrorKind::TimedOut => ClientError::Timeout(self.timeout),
            _ => ClientError::Disconnected { address: address.to_owned(), cause },
        })?;
        let response: Response =
            decode_versioned(WIRE_VERSION, &response).map_err(|error| match error {
                DecodeError::UnsupportedVersion { found, .. } => ClientError::OtherVersion(found),
                error => ClientError::Malformed(error),
            })?;
        response.map_err(ClientError::Unsigned)
    }

    /// The timeout applies to each chunk, so a large response also arrives over a slow connection.
    async fn exchange_bytes(&self, mut stream: TcpStream, request: &[u8]) -> io::Result<Vec<u8>> {
        // The write returns while the request is still in buffers, so the first read waits as long.
        let mut step_timeout =
            self.timeout + Duration::from_secs((request.len() / MIN_UPLINK_BYTES_PER_S) as u64);
        timeout(step_timeout, stream.write_all(request)).await??;
        stream.shutdown().await?;
        let (mut stream, mut response) = (stream.take(MAX_RESPONSE_BYTES as u64), Vec::new());
        loop {
            let mut chunk = (&mut stream).take(TRANSFER_BYTES as u64);
            match timeout(step_timeout, chunk.read_to_end(&mut response)).await?? {
                0 if response.is_empty() => return Err(io::ErrorKind::UnexpectedEof.into()),
                0 => return Ok(response),
                _ => step_timeout = self.timeout,
            }
        }
    }
}

/// Returns the most informative error of one request's attempts. It is ambiguous if any of them is.
fn merge_errors(errors: Vec<AttemptError<ClientError>>) -> ClientError {
    let errors = errors.into_iter().map(|error| match error {
        AttemptError::Lookup { endpoint, cause } => {
            ClientError::Connection { address: endpoint.to_owned(), cause }
        }
        AttemptError::Address(error) => error,
    });
    let rank = |error: &ClientError| match error {
        ClientError::Connection { .. } => 0,
        ClientError::Disconnected { .. } | ClientError::Timeout(_) => 1,
        ClientError::Unsigned(RequestError::NoLeader) => 2,
        _ => 3,
    };
    let merged = errors.reduce(|first, second| match (first, second) {
        (
            ClientError::Connection { address, cause },
            ClientError::Connection { address: other, .. },
        ) if address.split(" or ").all(|listed| listed != other) => {
            ClientError::Connection { address: format!("{address} or {other}"), cause }
        }
        (first, second) => std::cmp::max_by_key(second, first, rank),
    });
    merged.expect("a client has an address")
}
