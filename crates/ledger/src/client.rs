//! The asynchronous client of a ledger process.

use std::io;
use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_protocol::codec::{DecodeError, decode, decode_versioned, encode_versioned};
use meshpay_protocol::ledger::{AccountView, Agreement, ChannelList, Signed, SyncRequest};
use meshpay_protocol::{Amount, Identity, NodeKey};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::limits::{MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, PAGE_SIZE, TRANSFER_BYTES};
use crate::wire::{
    AccountSummary, Adjustment, Command, CommandNonce, CommandRequest, Deposit, Provisioned, Reply,
    Request, Response, Statement, WIRE_VERSION,
};
use crate::{Audit, RequestError};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// The slowest uplink for which a request does not time out.
const MIN_UPLINK_BYTES_PER_S: usize = 2000;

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
}

/// Makes one connection per call. Methods that take `operator` need the ledger's own identity.
#[derive(Clone, Debug)]
pub struct Client {
    address: String,
    timeout: Duration,
}

impl Client {
    /// A client of the ledger at `address` (`HOST:PORT`), with a timeout of 30 s per call.
    pub fn new(address: impl ToString) -> Self {
        Self { address: address.to_string(), timeout: DEFAULT_TIMEOUT }
    }

    /// Sets the timeout of each call.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Sends the `sync_request` of `requester`. The caller verifies the signer, signature and nonce of the view.
    pub async fn sync(
        &self,
        requester: &Identity,
        sync_request: Signed<SyncRequest>,
    ) -> Result<Box<Signed<AccountView>>, ClientError> {
        match self.send_request(requester, &Request::SyncRequest(sync_request)).await? {
            Reply::View(view) => Ok(view),
            _ => Err(ClientError::UnexpectedReply),
        }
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
        self.send_control(operator, Command::AdvanceClock(time)).await
    }

    /// A test control: makes every sync fail, or succeed again. Returns the ledger's time.
    pub async fn set_reachable(
        &self,
        operator: &Identity,
        is_reachable: bool,
    ) -> Result<Timestamp, ClientError> {
        self.send_control(operator, Command::SetReachable(is_reachable)).await
    }

    async fn send_control(
        &self,
        operator: &Identity,
        command: Command,
    ) -> Result<Timestamp, ClientError> {
        match self.send_command(operator, command).await? {
            Reply::Time(time) => Ok(time),
            _ => Err(ClientError::UnexpectedReply),
        }
    }

    async fn send_command(
        &self,
        operator: &Identity,
        command: Command,
    ) -> Result<Reply, ClientError> {
        let request = CommandRequest { command, nonce: CommandNonce(rand::random()) };
        let expected = (operator.key(), request.to_digest());
        match self
            .send_request(operator, &Request::Command(Signed::sign(operator, request)))
            .await?
        {
            Reply::Signed(it) if (it.signer, it.body.request_digest) == expected && it.verify() => {
                let response = decode::<Response>(&it.body.encoded_response);
                Ok(response.map_err(ClientError::Malformed)??)
            }
            _ => Err(ClientError::UnexpectedReply),
        }
    }

    async fn send_request(
        &self,
        signer: &Identity,
        request: &Request,
    ) -> Result<Reply, ClientError> {
        let request = encode_versioned(WIRE_VERSION, request);
        if request.len() > MAX_REQUEST_BYTES {
            return Err(RequestError::TooLarge.into());
        }
        let stream = async { timeout(self.timeout, TcpStream::connect(&self.address)).await? };
        let stream = (stream.await)
            .map_err(|cause| ClientError::Connection { address: self.address.clone(), cause })?;
        let response = self.exchange_bytes(stream, &request).await;
        let response = response.map_err(|cause| match cause.kind() {
            io::ErrorKind::TimedOut => ClientError::Timeout(self.timeout),
            _ => ClientError::Disconnected { address: self.address.clone(), cause },
        })?;
        let response: Response =
            decode_versioned(WIRE_VERSION, &response).map_err(|error| match error {
                DecodeError::UnsupportedVersion { found, .. } => ClientError::OtherVersion(found),
                error => ClientError::Malformed(error),
            })?;
        response.map_err(ClientError::Unsigned)?.decrypt(signer).ok_or(ClientError::UnexpectedReply)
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
