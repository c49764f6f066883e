//! The server and the client, over a loopback socket.

use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use meshpay_base::{NodeKind, Timestamp};
use meshpay_ledger::limits::MAX_REQUEST_BYTES;
use meshpay_ledger::provision::{ChannelPlan, Town};
use meshpay_ledger::wire::recovery::{RecoveryCommand, RecoveryStep};
use meshpay_ledger::wire::{Command, Deposit, DepositId, Reply, Response, WIRE_VERSION};
use meshpay_ledger::{Client, ClientError, Ledger, RecoveryError, RequestError};
use meshpay_ledger_server::{Server, ServerConfig, ServerError, key_file};
use meshpay_protocol::codec::{decode_versioned, encode, encode_versioned};
use meshpay_protocol::ledger::{Action, LedgerStatus, Signed, Submission, SyncNonce, SyncRequest};
use meshpay_protocol::state::SignedState;
use meshpay_protocol::{Amount, Identity};
use redb::{ReadableDatabase, ReadableTable};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};

const FUNDING: u64 = 1000;

fn create_identity(seed: u8) -> Identity {
    Identity::from_seed(&[seed; 32])
}

fn build_deposit(id: u8, account: &Identity, cents: u64) -> Deposit {
    Deposit { id: DepositId([id; 16]), account: account.key(), amount: Amount(cents) }
}

fn sign_sync_request(requester: &Identity, actions: Vec<Action>) -> Signed<SyncRequest> {
    Signed::sign(requester, SyncRequest::new(SyncNonce(rand::random()), actions))
}

fn build_config(data_directory: &Path) -> ServerConfig {
    let config = ServerConfig::new(data_directory.to_owned(), ([127, 0, 0, 1], 0).into());
    ServerConfig { has_test_controls: true, ..config }
}

struct RunningServer {
    address: SocketAddr,
    client: Client,
    operator: Identity,
    shutdown: oneshot::Sender<()>,
    task: JoinHandle<Result<(), ServerError>>,
}

impl RunningServer {
    async fn start(config: ServerConfig) -> Self {
        let server = Server::bind(config.clone()).await.unwrap();
        let (address, (shutdown, signal)) = (server.get_address(), oneshot::channel());
        Self {
            address,
            client: Client::new(address).with_timeout(Duration::from_secs(300)),
            operator: key_file::load(&config.data_directory).unwrap(),
            shutdown,
            task: tokio::spawn(server.run_until(async { signal.await.unwrap_or_default() })),
        }
    }

    async fn stop(self) {
        self.shutdown.send(()).unwrap();
        self.task.await.unwrap().unwrap();
    }

    async fn send_bytes(&self, request: &[u8]) -> Response {
        let mut stream = tokio::net::TcpStream::connect(self.address).await.unwrap();
        stream.write_all(request).await.unwrap();
        stream.shutdown().await.unwrap();
        let mut response = Vec::new();
        stream.read_to_end(&mut response).await.unwrap();
        decode_versioned(WIRE_VERSION, &response).unwrap()
    }
}

#[track_caller]
fn assert_rejected<T: std::fmt::Debug>(result: Result<T, ClientError>, expected: &RequestError) {
    assert!(
        matches!(&result, Err(ClientError::Rejected(error)) if error == expected),
        "{result:?}"
    );
}

/// The copy is taken while the server runs, as a crash would leave it.
#[tokio::test]
async fn answered_requests_and_the_time_survive_a_crash() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let server = RunningServer::start(build_config(directories[0].path())).await;
    let town = Town {
        nodes: vec![(create_identity(1), NodeKind::Phone), (create_identity(2), NodeKind::Phone)],
        channels: vec![ChannelPlan::new([0, 1], [Amount(30), Amount(10)])],
    };
    let lists = town.provision_remotely(&server.client, &server.operator).await.unwrap();
    let (holder, opening) = (&town.nodes[0].0, town.build_opening(&town.channels[0]));
    let action = Action::Submit {
        channel: opening.to_channel_id(),
        submission: Box::new(Submission::new(SignedState::new(&opening))),
    };
    let later = lists[0].ledger_time + Duration::from_secs(1_000_000);
    server.client.advance_clock(&server.operator, later).await.unwrap();
    let before =
        server.client.sync(holder, sign_sync_request(holder, vec![action])).await.unwrap().body;
    for name in ["ledger.key", "ledger.redb"] {
        std::fs::copy(directories[0].path().join(name), directories[1].path().join(name)).unwrap();
    }
    server.stop().await;

    let server = RunningServer::start(build_config(directories[1].path())).await;
    let send_recovery_command =
        |command| server.client.send_command(&server.operator, Command::Recovery(command));
    let Ok(Reply::Recovery(Some(status))) = send_recovery_command(RecoveryCommand::GetStatus).await
    else {
        panic!("the copy has started no recovery")
    };
    send_recovery_command(RecoveryCommand::Apply {
        epoch: status.epoch,
        step: RecoveryStep::Dismiss,
    })
    .await
    .unwrap();
    let after = server.client.sync(holder, sign_sync_request(holder, vec![])).await.unwrap().body;
    let [old, new] = [&before, &after].map(|view| match view.channels[0].status.clone() {
        LedgerStatus::Disputed(dispute) => dispute,
        status => panic!("the channel is {status:?}"),
    });
    // The recovery has paused the window.
    assert!(new.submitted == old.submitted && new.ends_at >= old.ends_at);
    assert!(after.time >= before.time && before.time >= later);
    server.client.advance_clock(&server.operator, new.ends_at.unwrap()).await.unwrap();
    let closed = server.client.sync(holder, sign_sync_request(holder, vec![])).await.unwrap().body;
    assert_eq!(closed.balance, Some(Amount(30)));
    server.stop().await;
}

#[tokio::test]
async fn concurrent_repeated_deposits_are_credited_once() {
    let directory = tempfile::tempdir().unwrap();
    let server = RunningServer::start(build_config(directory.path())).await;
    let mut calls = JoinSet::new();
    for id in (0..100).chain(0..100) {
        let (client, operator) = (server.client.clone(), server.operator.clone());
        let deposit = build_deposit(id, &create_identity(1), 3);
        calls.spawn(async move { client.deposit(&operator, deposit).await.unwrap() });
    }
    assert_eq!(calls.join_all().await.into_iter().max(), Some(Amount(300)));
    assert_eq!(server.client.audit(&server.operator).await.unwrap().supply, Amount(300));
    server.stop().await;
}

#[tokio::test]
async fn commands_need_the_ledger_key_and_controls_need_the_flag() {
    let directory = tempfile::tempdir().unwrap();
    let config = ServerConfig { has_test_controls: false, ..build_config(directory.path()) };
    let server = RunningServer::start(config).await;
    let (client, stranger) = (&server.client, create_identity(1));
    let deposit = build_deposit(1, &stranger, 5);
    let result = client.deposit(&stranger, deposit).await;
    assert!(matches!(result, Err(ClientError::Unsigned(RequestError::NotOperator))), "{result:?}");
    let disabled = RequestError::TestControlsDisabled;
    assert_rejected(client.advance_clock(&server.operator, Timestamp(u64::MAX)).await, &disabled);
    server.stop().await;
}

#[tokio::test]
async fn sync_for_another_ledger_has_no_effect_and_names_the_ledger_that_answers() {
    let directory = tempfile::tempdir().unwrap();
    let server = RunningServer::start(build_config(directory.path())).await;
    let (holder, operator) = (create_identity(1), &server.operator);
    for (ledger_key, is_applied) in [(create_identity(2).key(), false), (operator.key(), true)] {
        let client = server.client.clone().with_ledger_key(Some(ledger_key));
        let view = client.sync(&holder, sign_sync_request(&holder, vec![])).await.unwrap();
        assert_eq!((view.signer, view.body.account == holder.key()), (operator.key(), is_applied));
        assert_eq!(client.check_key(operator, holder.key()).await.unwrap(), is_applied);
    }
    server.stop().await;
}

#[tokio::test]
async fn malformed_and_oversized_requests_get_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let server = RunningServer::start(build_config(directory.path())).await;
    for request in [&[][..], &[WIRE_VERSION], &[WIRE_VERSION + 1, 0], &[WIRE_VERSION, 9, 9]] {
        assert!(matches!(server.send_bytes(request).await, Err(RequestError::Malformed(_))));
    }
    let oversized = vec![0; 2 * MAX_REQUEST_BYTES];
    assert_eq!(server.send_bytes(&oversized).await, Err(RequestError::TooLarge));
    assert!(server.client.audit(&server.operator).await.unwrap().is_balanced());
    server.stop().await;
}

#[tokio::test]
async fn database_needs_its_own_key_and_one_process() {
    let directory = tempfile::tempdir().unwrap();
    let (config, key_path) = (build_config(directory.path()), directory.path().join("ledger.key"));
    let server = RunningServer::start(config.clone()).await;
    server.client.audit(&server.operator).await.unwrap();
    assert_eq!(std::fs::metadata(&key_path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(Server::initialize(directory.path(), &[1; 32]).unwrap(), server.operator);
    assert!(matches!(Server::bind(config.clone()).await, Err(ServerError::Database { .. })));
    server.stop().await;

    std::fs::remove_file(&key_path).unwrap();
    assert!(matches!(Server::bind(config.clone()).await, Err(ServerError::KeyFile(_))));
    let other = tempfile::tempdir().unwrap();
    Server::initialize(other.path(), &[1; 32]).unwrap();
    std::fs::copy(other.path().join("ledger.key"), key_path).unwrap();
    assert!(matches!(Server::bind(config).await, Err(ServerError::ForeignDatabase { .. })));
}

fn create_database_of_1970(directory: &Path) {
    let identity = Server::initialize(directory, &[1; 32]).unwrap();
    let (key, header_at_epoch) = Ledger::new(identity).take_changes().remove(0);
    let database = redb::Database::create(directory.join("ledger.redb")).unwrap();
    let transaction = database.begin_write().unwrap();
    let mut table =
        transaction.open_table(redb::TableDefinition::<&[u8], &[u8]>::new("records")).unwrap();
    table.insert(&encode(&key)[..], &header_at_epoch.encode()[..]).unwrap();
    drop(table);
    transaction.commit().unwrap();
}

#[tokio::test]
async fn time_follows_a_clock_jump_only_with_the_flag() {
    let directory = tempfile::tempdir().unwrap();
    create_database_of_1970(directory.path());
    for accepts_clock_jump in [false, true] {
        let config = ServerConfig { accepts_clock_jump, ..build_config(directory.path()) };
        let server = RunningServer::start(config).await;
        let time = server.client.audit(&server.operator).await.unwrap().time;
        assert_eq!(time > Timestamp(86_400), accepts_clock_jump, "{time:?}");
        server.stop().await;
    }
}

/// With its backup's time, the recovery would hold none of the locks that the lost records have decided.
#[tokio::test]
async fn recovery_of_a_very_old_database_ends_only_at_the_true_time() {
    let directory = tempfile::tempdir().unwrap();
    create_database_of_1970(directory.path());
    for accepts_clock_jump in [false, true] {
        let has_old_database = !accepts_clock_jump;
        let config =
            ServerConfig { accepts_clock_jump, has_old_database, ..build_config(directory.path()) };
        let server = RunningServer::start(config).await;
        let send_command = |it| server.client.send_command(&server.operator, Command::Recovery(it));
        let Ok(Reply::Recovery(Some(status))) = send_command(RecoveryCommand::GetStatus).await
        else {
            panic!("no recovery has started")
        };
        let step = RecoveryStep::End { skips_unheard: true };
        let result = send_command(RecoveryCommand::Apply { epoch: status.epoch, step }).await;
        if accepts_clock_jump {
            assert!(result.is_ok() && status.start_time > Timestamp(86_400), "{result:?}");
        } else {
            assert_rejected(result, &RequestError::Recovery(RecoveryError::ClockJump));
        }
        server.stop().await;
    }
}

/// An earlier release does not know the log, whose entries would later overwrite its changes.
#[tokio::test]
async fn first_start_gives_the_header_a_format_that_earlier_releases_refuse() {
    const RECORDS: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("records");
    const FORMAT_4: u8 = 4;
    let directory = tempfile::tempdir().unwrap();
    let identity = Server::initialize(directory.path(), &[1; 32]).unwrap();
    // Format 4 has the variant's index, the key, the time and the supply.
    let old_header = encode_versioned(FORMAT_4, &(0u8, identity.key(), Timestamp(0), Amount::ZERO));
    let (key, header) = Ledger::new(identity).take_changes().remove(0);
    let open_database = || redb::Database::open(directory.path().join("ledger.redb")).unwrap();
    let database = open_database();
    let transaction = database.begin_write().unwrap();
    transaction.open_table(RECORDS).unwrap().insert(&encode(&key)[..], &old_header[..]).unwrap();
    transaction.commit().unwrap();
    drop(database);

    let config = ServerConfig { accepts_clock_jump: true, ..build_config(directory.path()) };
    RunningServer::start(config).await.stop().await;
    let database = open_database();
    let table = database.begin_read().unwrap().open_table(RECORDS).unwrap();
    assert_eq!(table.get(&encode(&key)[..]).unwrap().unwrap().value()[0], header.encode()[0]);
}

/// The damaged records still decode and add up, but the money would belong to another key.
#[tokio::test]
async fn damaged_database_is_reported() {
    let directory = tempfile::tempdir().unwrap();
    let server = RunningServer::start(build_config(directory.path())).await;
    let account = create_identity(1);
    server.client.deposit(&server.operator, build_deposit(1, &account, FUNDING)).await.unwrap();
    server.stop().await;
    let path = directory.path().join("ledger.redb");
    let mut bytes = std::fs::read(&path).unwrap();
    for index in 0..bytes.len() {
        bytes[index] ^= u8::from(bytes[index..].starts_with(&account.key().0));
    }
    for content in [bytes, Vec::new()] {
        std::fs::write(&path, content).unwrap();
        let result = Server::bind(build_config(directory.path())).await;
        assert!(matches!(result, Err(ServerError::Database { .. })));
    }
}

#[tokio::test]
async fn ledger_of_another_version_is_named() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(listener.local_addr().unwrap());
    let answer = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        stream.read_to_end(&mut Vec::new()).await.unwrap();
        let response: Response = Err(RequestError::Malformed("format version".into()));
        stream.write_all(&encode_versioned(1, &response)).await.unwrap();
    };
    let requester = create_identity(1);
    let (result, ()) =
        tokio::join!(client.sync(&requester, sign_sync_request(&requester, vec![])), answer);
    assert!(matches!(result, Err(ClientError::OtherVersion(1))), "{result:?}");
}
