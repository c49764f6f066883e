//! `init`, `restore` and `phrase`.

use std::io::{self, BufRead, IsTerminal, Read};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use meshpay_base::NodeKind;
use meshpay_protocol::ledger::{ChannelList, Signed, SyncNonce, SyncRequest};
use meshpay_protocol::{Identity, NodeKey};
use meshpay_runtime::link::Endpoint;
use meshpay_runtime::model::get_variant_name;
use meshpay_runtime::{
    Config, Home, LedgerAddresses, PhraseError, Seed, decode_recovery_phrase,
    encode_recovery_phrase, has_other_owner, read_channel_list,
};
use rustix::termios::{QueueSelector, tcflush};
use serde_json::json;
use zeroize::Zeroizing;

use super::output::format_field;
use super::{Context, NoArgs, Outcome};

const MAX_PHRASE_BYTES: u64 = 4096;
/// How long the rest of a pasted text may take to reach the terminal.
const PASTE_DELAY: Duration = Duration::from_millis(300);
/// How long `restore` waits for the ledger, which may be out of reach.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(10);

/// The settings that a new home's `config.toml` starts with.
#[derive(clap::Args)]
pub struct InitArgs {
    /// Make the node a kiosk: a stationary device that phones are addressed through
    #[arg(long)]
    kiosk: bool,
    /// The addresses of the ledger's replicas, separated by commas, for opening and closing channels
    #[arg(long, value_name = "HOST:PORT")]
    ledger: Option<LedgerAddresses>,
    /// The ledger's public key [default: the key of the first ledger that has the account]
    #[arg(long, value_name = "HEX")]
    ledger_key: Option<NodeKey>,
    /// The UDP address of the links. The default is a free port on every network
    #[arg(default_value = "0.0.0.0:0")]
    #[arg(long, value_name = "IP:PORT", value_parser = parse_socket_address)]
    udp_listen: SocketAddr,
    /// A node to link to that discovery does not find; repeatable
    #[arg(long = "neighbor", value_name = "HOST:PORT")]
    neighbors: Vec<Endpoint>,
    /// A channel peer to reach over the internet, while there is one; repeatable
    #[arg(long = "internet-peer", value_name = "HOST:PORT")]
    internet_peers: Vec<Endpoint>,
    /// The loopback address of the API and the wallet page [default: a free port]
    #[arg(long, value_name = "IP:PORT", value_parser = parse_socket_address)]
    api_listen: Option<SocketAddr>,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A copy of the wallet's channels.bin, of any age. Without it, the node asks its neighbors and the ledger
    #[arg(long, value_name = "FILE")]
    channel_list: Option<PathBuf>,
    /// Restore without --ledger. Set `ledger` in config.toml within 30 days, or money can be lost
    #[arg(long, conflicts_with = "ledger")]
    no_ledger: bool,
    /// Make the node a phone. Without a channel list or the ledger's answer, this or --kiosk is required
    #[arg(long, conflicts_with = "kiosk")]
    phone: bool,
    #[command(flatten)]
    settings: InitArgs,
}

fn parse_socket_address(text: &str) -> Result<SocketAddr, &'static str> {
    text.parse().map_err(|_| "expected an IP address and a port, such as 192.168.43.12:7500")
}

impl InitArgs {
    fn create_home(
        self,
        context: &Context,
        seed: &Seed,
        mut list: ChannelList,
    ) -> anyhow::Result<Home> {
        if let (Some(given), Some(listed)) = (self.ledger_key, list.ledger_key) {
            ensure!(given == listed, "--ledger-key is {given}, but the channel list has {listed}");
        }
        list.ledger_key = list.ledger_key.or(self.ledger_key);
        let defaults = Config::default();
        let config = Config {
            kind: if self.kiosk { NodeKind::Kiosk } else { NodeKind::Phone },
            ledger: self.ledger,
            udp_listen: Some(self.udp_listen),
            neighbors: self.neighbors,
            internet_peers: self.internet_peers,
            api_listen: self.api_listen.unwrap_or(defaults.api_listen),
            ..defaults
        };
        let home = context.home.locate_home()?;
        home.restore(seed, &config, &list)?;
        Ok(home)
    }
}

pub(super) async fn initialize_wallet(
    context: &Context,
    args: InitArgs,
) -> anyhow::Result<Outcome> {
    let seed = Seed::new(rand::random());
    let home = args.create_home(context, &seed, ChannelList::default())?;
    let (key, phrase) = (Identity::from_seed(&seed).key(), encode_recovery_phrase(&seed));
    let directory = home.get_directory().display().to_string();
    let result = json!({ "home": directory, "key": key, "recovery_phrase": *phrase });
    context.printer.print_result(&result, || {
        vec![
            format!(
                "Created a wallet in {directory}. Start it with `{}`.",
                context.home.format_node_command()
            ),
            format_field("Account key", key),
            "\nWrite down this recovery phrase. Whoever has it can spend your money.\n".into(),
            phrase.to_string(),
        ]
    })?;
    Ok(Outcome::Success)
}

pub(super) async fn restore_wallet(
    context: &Context,
    args: RestoreArgs,
) -> anyhow::Result<Outcome> {
    let list = args.channel_list.as_deref().map(read_channel_list).transpose()?.unwrap_or_default();
    let seed = decode_recovery_phrase(&read_phrase().context("cannot read the recovery phrase")?)?;
    let key = Identity::from_seed(&seed).key();
    ensure!(
        !has_other_owner(&list, key)
            && list.proposals.iter().all(|it| it.opening.find_side(&key).is_some()),
        "the channel list belongs to another wallet than the recovery phrase"
    );
    ensure!(
        args.settings.ledger.is_some() || args.no_ledger,
        "pass --ledger IP:PORT: a wallet that never reaches the ledger cannot contest a close, and can \
         lose money. Other wallets have the address in config.toml. To set it later, pass --no-ledger"
    );
    let kind = match (find_listed_kind(&list, key), &args.settings.ledger) {
        _ if args.settings.kiosk => Some(NodeKind::Kiosk),
        _ if args.phone => Some(NodeKind::Phone),
        (None, Some(ledger)) => fetch_certified_kind(ledger, &seed).await,
        (kind, _) => kind,
    };
    let kind = kind.context(
        "pass --phone or --kiosk: neither a channel list nor the ledger has told this wallet's kind",
    )?;
    let channel_count = list.channels.len();
    let settings = InitArgs { kiosk: kind == NodeKind::Kiosk, ..args.settings };
    let home = settings.create_home(context, &seed, ChannelList { is_restored: true, ..list })?;
    let directory = home.get_directory().display().to_string();
    let result = json!({ "home": directory, "key": key, "channel_count": channel_count });
    context.printer.print_outcome(&result, || {
        vec![
            format!("Restored the wallet into {directory}."),
            format_field("Account key", key),
            format_field("Kind", get_variant_name(kind)),
            format_field("Channels", channel_count),
            format!(
                "Start it with `{}`; the balances come back as the channel peers answer.",
                context.home.format_node_command()
            ),
            "Never run the old copy again: two nodes with one key can lose money.".into(),
        ]
    });
    Ok(Outcome::Success)
}

/// The kind of `key` in the channels of `list`: a kiosk if any of them says so.
fn find_listed_kind(list: &ChannelList, key: NodeKey) -> Option<NodeKind> {
    let parties = list.channels.iter().flat_map(|it| &it.certificate.body.opening.parties);
    let kinds = parties.filter(|party| party.key == key).map(|party| party.kind);
    kinds.max_by_key(|kind| *kind == NodeKind::Kiosk)
}

/// Asks the ledger for the wallet's kind in its newest channel, by a sync without actions.
async fn fetch_certified_kind(ledger: &LedgerAddresses, seed: &Seed) -> Option<NodeKind> {
    let identity = Identity::from_seed(seed);
    let sync_request =
        Signed::sign(&identity, SyncRequest::new(SyncNonce(rand::random()), Vec::new()));
    let client = meshpay_ledger::Client::new(ledger).with_timeout(LEDGER_TIMEOUT);
    let opening = client
        .sync(&identity, sync_request)
        .await
        .ok()?
        .body
        .channels
        .pop()?
        .certificate
        .body
        .opening;
    Some(opening.parties[opening.find_side(&identity.key())?].kind)
}

/// Reads the phrase from standard input, which keeps it out of the shell's history and the
/// process list.
fn read_phrase() -> io::Result<Zeroizing<String>> {
    let (mut phrase, mut input) = (Zeroizing::default(), io::stdin().lock().take(MAX_PHRASE_BYTES));
    if io::stdin().is_terminal() {
        eprint!("Recovery phrase (24 words): ");
        let result = read_phrase_lines(&mut input, &mut phrase);
        // The shell would run and save whatever is left of a paste.
        std::thread::sleep(PASTE_DELAY);
        tcflush(io::stdin(), QueueSelector::IFlush)?;
        result?;
    } else {
        input.read_to_string(&mut phrase)?;
    }
    Ok(phrase)
}

/// Appends lines of `input` to `phrase` until it has 24 words or `input` ends.
fn read_phrase_lines(input: &mut impl BufRead, phrase: &mut String) -> io::Result<()> {
    // A reallocation would leave a copy that is not zeroized.
    phrase.reserve(MAX_PHRASE_BYTES as usize);
    while input.read_line(phrase)? > 0
        && let Err(PhraseError::WordCount(word_count @ ..24)) = decode_recovery_phrase(phrase)
    {
        eprint!("{word_count} of 24 words; enter the rest: ");
    }
    Ok(())
}

pub(super) async fn show_phrase(context: &Context, _: NoArgs) -> anyhow::Result<Outcome> {
    let home = context.home.locate_home()?;
    let phrase = encode_recovery_phrase(&*home.read_seed()?);
    if home.is_key_unverified()? {
        crate::console::print_diagnostic(
            "warning: identity.key has an old format without a checksum, so damage to it would go \
             unnoticed. Compare `meshpay address` with an address that you have noted earlier",
        );
    }
    let result = json!({ "recovery_phrase": *phrase });
    context.printer.print_result(&result, || vec![phrase.to_string()])?;
    Ok(Outcome::Success)
}
