//! `ledger setup` checks a whole roster before its first change, and keeps what a home knows.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use meshpay_protocol::Amount;
use meshpay_protocol::ledger::ChannelList;
use meshpay_runtime::{Home, read_channel_list};

use crate::cli::funds::get_figures;
use crate::cli::owned::wait_for_open_channel;
use crate::support::network::{Network, Node, draw_loopback_address, format_total_option};
use crate::support::process::{Exit, assert_contains};

const HEADER: &str = "name,kind,address,funds,peer,deposit,peer_deposit\n";
const TOWN: &str = "market,kiosk,,,,,\nana,,,10,market,50,\nben,,,,market,,200\n";

struct Operator {
    network: Network,
}

impl Operator {
    fn start() -> Self {
        let ledger_address = format!("{}:7400", draw_loopback_address());
        let mut network = Network::load(tempfile::tempdir().unwrap(), ledger_address, 0);
        network.start_ledger();
        Self { network }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.network.directory.path().join(name)
    }

    fn get_node(&self, name: &str) -> Node {
        Node { home: Home::new(self.get_path("homes").join(name)), process: None }
    }

    fn start_node(&self, name: &str) -> Node {
        let mut node = self.get_node(name);
        node.edit_config(|config| config.udp_listen = "127.0.0.1:0".parse().ok());
        node.start();
        node
    }

    fn read_list(&self, name: &str) -> ChannelList {
        read_channel_list(&self.get_node(name).home.get_channel_list_path()).unwrap()
    }

    fn read_addresses(&self) -> String {
        fs::read_to_string(self.get_path("homes/addresses.csv")).unwrap_or_default()
    }

    fn get_supply(&self) -> u64 {
        self.network.run_ledger_command(&["audit"]).parse_json()["supply"].as_u64().unwrap()
    }

    /// Passes the sum of `rows` as `--total`.
    fn run_setup(&self, rows: &str, options: &[&str]) -> Exit {
        let total_option = format_total_option(&format!("{HEADER}{rows}"));
        self.run_setup_without_total(rows, &[&[total_option.as_str()], options].concat())
    }

    fn run_setup_without_total(&self, rows: &str, options: &[&str]) -> Exit {
        let (file, homes) = (tempfile::NamedTempFile::new().unwrap(), self.get_path("homes"));
        fs::write(&file, format!("{HEADER}{rows}")).unwrap();
        let arguments =
            ["setup", file.path().to_str().unwrap(), "--homes", homes.to_str().unwrap()];
        self.network.try_ledger_command(&[&arguments, options].concat())
    }

    /// Expects the dry run and the run to fail with `expected`, and to change nothing.
    #[track_caller]
    fn expect_refusal(&self, rows: &str, expected: &str) {
        let count_homes = || fs::read_dir(self.get_path("homes")).ok().map(Iterator::count);
        let get_state = || (self.get_supply(), self.read_addresses(), count_homes());
        let earlier_state = get_state();
        for options in [&["--dry-run"][..], &[]] {
            self.run_setup(rows, options).expect_error(1, expected);
        }
        assert_eq!(get_state(), earlier_state, "{rows}");
    }

    fn replace_ledger(&mut self) {
        self.network.kill_ledger();
        fs::remove_dir_all(self.get_path("ledger")).unwrap();
        self.network.start_ledger();
    }
}

#[test]
fn home_of_another_ledger_is_refused() {
    let mut operator = Operator::start();
    operator.run_setup(TOWN, &[]).expect_code(0);
    let list = operator.read_list("ana");
    operator.replace_ledger();
    operator.expect_refusal(&TOWN.replace("50", "5"), "was set up for ledger");
    assert_eq!(operator.read_list("ana"), list);
}

#[test]
fn repeat_keeps_the_list_of_a_restored_or_used_home() {
    let operator = Operator::start();
    operator.run_setup(TOWN, &[]).expect_code(0);
    let (ana, phrase_path) = (operator.get_node("ana"), operator.get_path("phrase"));
    fs::write(&phrase_path, ana.run(&["phrase"]).expect_code(0).stdout).unwrap();
    fs::remove_dir_all(ana.home.get_directory()).unwrap();
    let phrase = fs::File::open(phrase_path).unwrap();
    Exit::run(ana.create_command(&["restore", "--phone", "--ledger=127.0.0.1:0"]).stdin(phrase))
        .expect_code(0);
    let mut ben = operator.start_node("ben");
    ben.run_json(&["channel", "sync"]);
    ben.kill();
    fs::remove_dir_all(ben.home.get_data_directory()).unwrap();

    let read_files = || [&ana, &ben].map(|it| fs::read(it.home.get_channel_list_path()).unwrap());
    let earlier_files = read_files();
    operator.run_setup(TOWN, &[]).expect_code(0);
    assert!(operator.read_list("ana").is_restored);
    assert_eq!(read_files(), earlier_files);
}

#[test]
fn later_roster_keeps_time_balance_and_credential() {
    let operator = Operator::start();
    operator.run_setup(TOWN, &[]).expect_code(0);
    let earlier = operator.read_list("ana");
    operator.run_setup("market,kiosk,,100,,,\nana,phone,,,,,\nben,,,5,,,\n", &[]).expect_code(0);
    let list = operator.read_list("ana");
    assert!(list.ledger_time >= earlier.ledger_time && list.credential.is_some(), "{list:?}");
    assert_eq!(ChannelList { ledger_time: earlier.ledger_time, ..list }, earlier);
    assert_eq!(operator.read_list("ben").account_balance, Amount(500));
}

#[test]
fn changed_one_sided_deposit_is_refused() {
    let operator = Operator::start();
    operator.run_setup(TOWN, &[]).expect_code(0);
    let rows = format!("dora,,,7,market,30,\n{}", TOWN.replace("50", "60"));
    operator.expect_refusal(&rows, "\"ana\" with \"market\" with other deposits");
}

#[test]
fn renamed_wallet_without_deposit_is_refused() {
    let operator = Operator::start();
    operator.run_setup(TOWN, &[]).expect_code(0);
    operator.expect_refusal(&TOWN.replace("ben", "Benjamin"), "may be the same people");
}

#[test]
fn wallet_under_two_names_is_refused() {
    let operator = Operator::start();
    operator.run_setup(TOWN, &[]).expect_code(0);
    let address = operator.get_node("ben").get_address();
    operator.expect_refusal(&format!("{TOWN}Benjamin,,{address},25,,,\n"), "the same address");
}

#[test]
fn pair_that_opened_its_own_channel_is_refused() {
    let operator = Operator::start();
    operator.run_setup(TOWN, &[]).expect_code(0);
    let [ana, ben] = ["ana", "ben"].map(|name| operator.start_node(name));
    ana.run_json(&["channel", "open", &ben.get_address(), "4.00"]);
    ben.run_json(&["channel", "sync"]);
    operator.expect_refusal(&format!("{TOWN}dora,,,7,,,\nana,,,,ben,4,\n"), "themselves");
}

#[test]
fn roster_past_a_limit_is_refused() {
    let operator = Operator::start();
    operator.run_setup(TOWN, &[]).expect_code(0);
    fs::write(operator.get_path("homes/notes"), "").unwrap();
    operator.expect_refusal(&format!("{TOWN}dora,,,7,,,\nnotes,,,1,,,\n"), "is not a directory");
    let rows = String::from_iter((0..4095).map(|index| format!("r{index},,,,market,5,\n")));
    operator.expect_refusal(&format!("{TOWN}{rows}"), "more than 4096 channels");
}

#[test]
fn concurrent_runs_keep_every_address() {
    let (operator, names) = (Operator::start(), ["ana", "ben", "cy", "dora", "eva", "finn"]);
    std::thread::scope(|scope| {
        for rows in names.map(|name| format!("{name},,,10,,,\n")) {
            let operator = &operator;
            scope.spawn(move || operator.run_setup(&rows, &["--additional"]).expect_code(0));
        }
    });
    names
        .iter()
        .for_each(|name| assert_contains(&operator.read_addresses(), &format!("\n{name},")));
    assert_eq!(operator.get_supply(), 6000);
}

/// Whoever can open the directory can lock it, so that lock must not stop a run.
#[test]
fn only_the_private_lock_file_in_homes_stops_a_run() {
    let (operator, rows) = (Operator::start(), "ana,,,10,,,\n");
    fs::create_dir(operator.get_path("homes")).unwrap();
    let directory = fs::File::open(operator.get_path("homes")).unwrap();
    directory.lock().unwrap();
    operator.run_setup(rows, &[]).expect_code(0);
    let lock_file = fs::File::open(operator.get_path("homes/.setup.lock")).unwrap();
    assert_eq!(lock_file.metadata().unwrap().mode() & 0o777, 0o600);
    lock_file.lock().unwrap();
    operator.run_setup(rows, &[]).expect_error(1, "is in use by another meshpay process");
}

#[test]
fn address_of_a_kiosk_keeps_its_kind() {
    let operator = Operator::start();
    let address = Node::initialize(&operator.get_path("shop"), &["--kiosk"]).get_address();
    operator.run_setup(&format!("shop,,{address},25,,,\n"), &[]).expect_code(0);
    assert_contains(&operator.read_addresses(), &address);
    operator.expect_refusal(&format!("shop,phone,{address},25,,,\n"), "that of a Kiosk");
}

#[test]
fn name_with_a_slash_gets_one_home_inside_the_directory() {
    let operator = Operator::start();
    let rows = "Arun S/O Velu,,,10,HH/014,5,\nHH/014,,,15,,,\nHH-014,,,1,,,\n";
    for _ in 0..2 {
        operator.run_setup(rows, &[]).expect_code(0);
        assert_eq!(operator.get_supply(), 3100);
    }
    let address = operator.get_node("HH%2F014").get_address();
    assert_contains(&operator.read_addresses(), &format!("\nHH/014,{address}"));
}

/// Returns one row per `NAME=AMOUNT` of `cells`, with `template` after the name.
fn format_rows(cells: &str, template: &str) -> String {
    let rows = cells.split(';').map(|cell| {
        let (name, amount) = cell.split_once('=').unwrap();
        format!("{name},{}\n", template.replace("{}", amount))
    });
    format!("market,kiosk,,,,,\n{}", String::from_iter(rows))
}

const ROW_TEMPLATES: [&str; 3] = [",,{},,,", "phone,,{},,,", ",,,market,{},"];

#[test]
fn total_or_subtotal_gets_no_money() {
    let operator = Operator::start();
    for (cells, total) in [
        ("ana=10;ben=20;Total=30", "30.00"),
        ("ana=10;ben=20;北区小计=30;cy=40;dora=5;南区小计=45", "75.00"),
        ("ana=10;ben=20;North=30;cy=40;dora=5", "75.00"),
        ("cy=40;dora=5;North=30;ana=10;ben=20", "75.00"),
        ("a=10;b=10;c=10;d=10;North=40;e=10;f=10", "60.00"),
        ("a=10;b=10;c=10;North=30;e=10;f=10", "50.00"),
    ] {
        for rows in ROW_TEMPLATES.map(|template| format_rows(cells, template)) {
            for options in [&["--total", total, "--dry-run"][..], &["--total", total]] {
                let exit = operator.run_setup_without_total(&rows, options);
                exit.expect_error(1, &format!("--total is {total}, but the roster gives"));
            }
            operator.run_setup_without_total(&rows, &[]).expect_error(1, "pass --total AMOUNT");
        }
    }
    assert_eq!((operator.get_supply(), operator.get_path("homes").exists()), (0, false));
}

#[test]
fn ordinary_amounts_and_names_are_accepted() {
    let operator = Operator::start();
    for cells in [
        "a=10;b=10",
        "a=10;b=10;c=10;d=10;e=10;f=10",
        "a=10;b=10;c=10;d=10;e=20",
        "a=10;b=20;c=30;d=10;e=20;f=30",
        "a=10;b=10;c=10;d=30;e=10;f=10",
        "a=50;b=25;c=50;d=75;e=125;f=50;g=25;h=25;i=75;j=50",
        "ana=10;ben=20;cy=40;dora=70",
        "Suma Rao=10;Sumit=10;Tota=10",
    ] {
        for template in ROW_TEMPLATES {
            operator.run_setup(&format_rows(cells, template), &["--dry-run"]).expect_code(0);
        }
    }
    for rows in [
        "a,phone,,10,,,\nb,phone,,10,,,\nc,phone,,20,,,\n",
        "a,,,10,,,\nb,,,10,,,\nc,,,10,,,\nmarket,kiosk,,30,,,\n",
        "a,phone,,10,,,\nDara Sum,phone,,10,,,\n",
    ] {
        operator.run_setup(rows, &["--dry-run"]).expect_code(0);
    }
}

#[test]
#[ignore = "slow"]
fn channel_of_a_later_roster_takes_nothing_from_the_account() {
    let mut operator = Operator::start();
    let rows = "market,kiosk,,100,,,\nana,,,,market,50,\n";
    operator.run_setup(rows, &[]).expect_code(0);
    let mut market = operator.start_node("market");
    market.run_json(&["channel", "sync"]);
    market.kill();
    operator.run_setup(&format!("{rows}ben,,,,market,,80\n"), &[]).expect_code(0);
    operator.network.kill_ledger();
    let (mut ben, ip) = (operator.get_node("ben"), draw_loopback_address());
    for (node, own_port, peer_port) in [(&mut market, 7401, 7402), (&mut ben, 7402, 7401)] {
        node.edit_config(|config| {
            config.udp_listen = Some((ip, own_port).into());
            config.neighbors = vec![format!("{ip}:{peer_port}").parse().unwrap()];
        });
        node.start();
    }
    wait_for_open_channel(&market);
    assert_eq!(get_figures(&market, ["channel_funds_cents", "account_cents"]), [8000, 10_000]);
    market.kill();
    market.start();
    assert_eq!(get_figures(&market, ["channel_funds_cents", "account_cents"]), [8000, 10_000]);
}
