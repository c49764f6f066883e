//! The wallet commands, without faults.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use meshpay_protocol::{Amount, Receipt};

use crate::support::network::{
    DEPOSIT_CENTS, FEE_CENTS, Network, Node, decode_qr_code, get_text, start_single_node,
};
use crate::support::process::{Exit, Process, assert_contains, create_command, wait_until};

#[test]
fn four_hop_payment_shows_in_every_history_and_payout() {
    let mut network = Network::start_line(5);
    let (invoice_id, invoice) = network.nodes[4].create_invoice("12.50", "water");
    let mut till =
        Process::spawn(network.nodes[4].create_command(&["status", &invoice_id, "--wait"]));
    let payment = network.nodes[0].run_json(&["pay", &invoice]);
    assert_eq!(payment["path"].as_array().unwrap().len(), 4);
    assert_eq!(payment["fee_cents"], 3 * FEE_CENTS);
    assert_eq!(till.wait_for_exit(), Some(0));
    assert_eq!(network.nodes[0].run_json(&["status", &get_text(&payment["id"])]), payment);
    network.nodes[4].run_json(&["pay", &network.nodes[0].get_address(), "1.00"]);

    let relay = 2 * DEPOSIT_CENTS + 2 * FEE_CENTS;
    let [payer, payee] = [-1150, 1150].map(|change| DEPOSIT_CENTS + change - 3 * FEE_CENTS);
    let expected_balances = [payer, relay, relay, relay, payee];
    assert_eq!(network.get_idle_balances(), expected_balances);
    assert_eq!(network.nodes[0].list_history_kinds(), ["deposit", "sent", "received", "balance"]);
    assert_eq!(network.nodes[4].list_history_kinds(), ["deposit", "received", "sent", "balance"]);
    let relay_kinds = ["deposit", "deposit", "relay_fee", "relay_fee", "balance"];
    assert_eq!(network.nodes[2].list_history_kinds(), relay_kinds);

    network.start_ledger();
    for node in [&network.nodes[1], &network.nodes[3]] {
        for channel in node.run_json(&["channel", "list"]).as_array().unwrap() {
            node.run_json(&["channel", "close", &get_text(&channel["id"])]);
        }
    }
    for (node, expected_balance) in network.nodes.iter().zip(expected_balances) {
        wait_until("the node's channels are closed", || {
            let channels = node.run_json(&["channel", "sync"]);
            channels.as_array().unwrap().iter().all(|channel| channel["phase"] == "closed")
        });
        assert_eq!(node.run_json(&["balance"])["account_cents"], expected_balance);
        assert_eq!(node.get_balance(), 0);
        assert!(!node.list_history_kinds().contains(&"adjustment".to_owned()));
    }
    network.run_ledger_command(&["audit"]);
}

#[test]
fn receipt_verifies_without_a_node() {
    let network = Network::start_line(2);
    let receipt = get_text(&network.pay_invoice(0, 1, "2.50")["receipt"]);
    let [payer, payee] = [0, 1].map(|index| network.nodes[index].get_address());
    drop(network);
    let verify = |receipt: &str, payee: &str| {
        Exit::run(&mut create_command(&["receipt", "verify", receipt, "--payee", payee]))
    };
    assert_contains(&verify(&receipt, &payee).expect_code(0).stdout, "paid it 2.50");
    assert_contains(&verify(&receipt, &payer).expect_code(3).stdout, "not the expected one");
    let mut altered: Receipt = receipt.parse().unwrap();
    altered.terms.amount = Amount(25_000);
    assert_contains(&verify(&altered.to_string(), &payee).expect_code(3).stdout, "signature");
    let truncated = verify(&receipt[..receipt.len() - 1], &payee).expect_code(3);
    assert_contains(&truncated.stdout, "INVALID receipt: the text is incomplete or mistyped");
}

#[test]
fn failed_payments_give_a_reason_and_move_no_money() {
    let network = Network::start_line(3);
    let payer = &network.nodes[0];
    let (_, paid_invoice) = network.nodes[2].create_invoice("1.00", "");
    payer.run_json(&["pay", &paid_invoice]);
    let balances = network.get_idle_balances();
    let address = network.nodes[2].get_address();
    for (arguments, expected_reason) in [
        (&[&address[..], "500.00"][..], "(no_liquidity)"),
        (&[&address, "1.00", "--max-fee", "1c"], "(fee_too_high)"),
    ] {
        let exit = payer.run(&[&["pay", "--timeout", "8"], arguments].concat()).expect_code(3);
        assert_contains(&exit.stdout, expected_reason);
        assert_contains(&exit.stdout, "What to do");
    }
    assert_contains(&payer.run(&["pay", &paid_invoice]).expect_code(1).stderr, "You paid this at");
    let exit = network.nodes[1].run(&["pay", &paid_invoice]).expect_code(3);
    assert_contains(&exit.stdout, "(invoice_taken)");
    assert_eq!(network.get_idle_balances(), balances);
    assert_eq!(payer.list_history_kinds(), ["deposit", "sent", "failed", "failed", "balance"]);
}

#[test]
fn invalid_requests_name_the_cause_and_change_nothing() {
    let network = Network::start_line(2);
    let (node, address) = (&network.nodes[0], network.nodes[1].get_address());
    let (_, invoice) = network.nodes[1].create_invoice("1.00", "");
    for (arguments, expected_code, expected_message) in [
        (&["pay", "hello"][..], 1, "expected an invoice"),
        (&["pay", &invoice[..invoice.len() - 2]], 1, "incomplete or mistyped"),
        (&["pay", &invoice, "2.00"], 1, "the invoice is for 1.00"),
        (&["pay", &address], 1, "amount is required"),
        (&["pay", &address, "0"], 1, "amount is 0"),
        (&["pay", &address, "250"], 2, "as in 2.50"),
        (&["pay", &node.get_address(), "1.00"], 1, "belongs to this node"),
        (
            &["invoice", "1.00", "--memo", &"प".repeat(41)],
            1,
            "41 characters, and only its first 40 fit",
        ),
        (&["status", "0123456789abcdef"], 1, "no invoice has id"),
        (&["status", "x"], 1, "not a payment id"),
        (&["channel", "close", "0123456789abcdef"], 1, "no channel has id"),
        (&["channel", "sync"], 5, "ledger is unreachable"),
        (&["init"], 1, "already holds a wallet"),
    ] {
        node.run(arguments).expect_error(expected_code, expected_message);
    }
    let error = node.run(&["pay", "hello", "--json"]).expect_code(1).parse_json();
    assert_eq!(error["error"]["code"], "invalid_request");
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS; 2]);
    assert_eq!(node.list_history_kinds(), ["deposit", "balance"]);
}

#[test]
fn commands_explain_a_missing_wallet_node_or_setting() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("wallet");
    for command in ["balance", "node", "wallet"] {
        Exit::run(create_command(&[command, "--home"]).arg(&path)).expect_error(1, "meshpay init");
    }
    let mut node = Node::initialize(&path, &[]);
    node.run(&["balance"]).expect_error(5, "start it with `meshpay node --home ");
    node.start();
    assert_contains(&node.run(&["balance"]).stdout, "warning: No channel can carry");
    node.kill();
    node.run(&["wallet"]).expect_error(5, "start it with `meshpay node --home ");
    std::fs::write(node.home.get_config_path(), "version = 1\nneighbor_list = []\n").unwrap();
    node.run(&["node"]).expect_error(1, "config.toml: TOML parse error at line 2");
}

#[test]
fn memo_stays_text_in_the_terminal_and_the_csv() {
    let network = Network::start_line(2);
    let memo = "=1+1,\"a\"\n\x1b[2J;=1+1; \"@A1\n-2\u{9b}\r";
    let (_, invoice) = network.nodes[1].create_invoice("1.00", memo);
    let payer = &network.nodes[0];
    for arguments in [&["pay", &invoice][..], &["history"]] {
        assert_contains(&payer.run(arguments).expect_code(0).stdout, r#"=1+1,"a"\n\u{1b}[2J"#);
    }
    network.wait_until_idle();
    assert_eq!(
        payer.export_history()[1]["memo"],
        "'=1+1,\"a\"\n\\u{1b}[2J;'=1+1;' \"@A1\n'-2\\u{9b}\\r"
    );
    assert!(!payer.run(&["history", "--json"]).stdout.contains('\u{9b}'));
    assert_eq!(payer.run_json(&["history"])["entries"][0]["memo"], memo);
}

#[test]
fn invoice_with_the_longest_memo_is_paid_through_relays() {
    let network = Network::start_line(4);
    let memo = "प".repeat(40);
    let (_, invoice) = network.nodes[3].create_invoice("1.00", &memo);
    assert_eq!(network.nodes[0].run_json(&["pay", &invoice])["memo"], memo);
}

#[test]
fn saved_payee_is_paid_and_listed_by_name() {
    let network = Network::start_line(2);
    let (payer, address) = (&network.nodes[0], network.nodes[1].get_address());
    let wrapped_address = format!("{}\n  {}", &address[..40], &address[40..]);
    payer.run_json(&["payee", "add", "Well", &address]);
    payer.run_json(&["payee", "add", "Water point", &wrapped_address]);
    assert_eq!(payer.run_json(&["payee", "list"]).as_array().unwrap().len(), 1);
    let output = payer.run(&["pay", "water POINT", "2,5"]).expect_code(0).stdout;
    assert_contains(&output, "Paid 2.50 to Water point (");
    assert_contains(&payer.run(&["history"]).stdout, "Water point (");
    for (arguments, expected_message) in [
        (&["payee", "add", "WATER point", &payer.get_address()][..], "another payee is named"),
        (&["payee", "add", "\x1b[2J", &address], "printable characters"),
        (&["payee", "add", "Baker", "hello"], "invalid address"),
        (&["payee", "remove", "Well"], "no payee is named"),
    ] {
        payer.run(arguments).expect_error(1, expected_message);
    }
    payer.run_json(&["payee", "remove", "Water point"]);
    payer.run(&["pay", "Water point", "1.00"]).expect_error(1, "expected an invoice");

    std::fs::write(payer.home.get_directory().join("payees.toml"), "version = 2\npayees = []")
        .unwrap();
    payer.run(&["payee", "add", "Well", &address]).expect_error(1, "version is 2");
    payer.run(&["pay", &address, "1.00"]).expect_error(0, "payees.toml: version is 2");
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS - 350, DEPOSIT_CENTS + 350]);
}

#[test]
fn address_of_a_stopped_node_is_saved_and_paid_as_a_link() {
    let mut network = Network::start_line(3);
    network.nodes[2].kill();
    let link = format!("meshpay:{}", network.nodes[2].get_address());
    network.nodes[2].start();
    network.wait_until_idle();
    let payer = &network.nodes[0];
    assert!(
        get_text(&payer.run_json(&["payee", "add", "Well", &link])["address"]).starts_with("mpa1")
    );
    assert_contains(
        &payer.run(&["pay", &link, ".50"]).expect_code(0).stdout,
        "Paid 0.50 to Well (",
    );
}

#[test]
fn printed_qr_code_can_be_paid() {
    const SCALE: usize = 4;
    let network = Network::start_line(2);
    let output = network.nodes[1].run(&["invoice", "3.00", "--qr"]).expect_code(0).stdout;
    let (code, text) = output.trim_end().rsplit_once('\n').unwrap();
    let rows: Vec<Vec<char>> = code.lines().map(|line| line.chars().collect()).collect();
    let scanned = decode_qr_code(rows[0].len() * SCALE, rows.len() * 2 * SCALE, |x, y| {
        let half_block = if (y / SCALE).is_multiple_of(2) { '▀' } else { '▄' };
        if ['█', half_block].contains(&rows[y / SCALE / 2][x / SCALE]) { 255 } else { 0 }
    });
    assert_eq!(scanned, text.to_uppercase());
    assert_eq!(network.nodes[0].run_json(&["pay", &scanned])["amount_cents"], 300);
}

#[test]
fn qr_code_on_a_terminal_sets_both_of_its_colors() {
    use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
    let (node, _directory) = start_single_node(|_| {});
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let terminal = openpt(flags).unwrap();
    unlockpt(&terminal).unwrap();
    let output = ioctl_tiocgptpeer(&terminal, flags).unwrap();
    let mut command = node.create_command(&["address", "--qr"]).stdout(output).spawn().unwrap();
    let lines: Vec<String> =
        BufReader::new(File::from(terminal)).lines().map_while(Result::ok).collect();
    assert!(command.wait().unwrap().success());
    let (address, code) = lines.split_last().unwrap();
    assert!(address.starts_with("mpa1") && code.len() > 10, "{lines:?}");
    for line in code {
        assert!(
            line.starts_with("\x1b[38;5;231;48;5;16m") && line.ends_with("\x1b[0m"),
            "{line:?}"
        );
    }
}

#[test]
fn closed_output_pipe_is_not_an_error() {
    let (node, directory) = start_single_node(|_| {});
    let scenario = directory.path().join("scenario").display().to_string();
    let generate = ["scenario", "generate", "port-halder", "--node-count=20", "--out", &scenario];
    for arguments in [&["history", "--csv"][..], &["status"], &generate] {
        let (_, writer) = std::io::pipe().unwrap();
        let exit = Exit::run(node.create_command(arguments).stdout(Stdio::from(writer)));
        assert_eq!(exit.expect_code(0).stderr, "");
    }
}

#[test]
fn output_on_a_full_disk_does_not_change_the_exit_code_of_an_effect() {
    let mut network = Network::start_line(3);
    let (invoice_id, invoice) = network.nodes[2].create_invoice("1.00", "");
    let (open_id, _) = network.nodes[2].create_invoice("1.00", "");
    let payment_id = get_text(&network.nodes[0].run_json(&["pay", &invoice])["id"]);
    let address = network.nodes[2].get_address();
    network.start_ledger();
    network.run_ledger_command(&["fund", &network.nodes[0].get_address(), "5.00"]);
    network.nodes[0].run_json(&["channel", "sync"]);
    let commands: [(usize, &[&str]); 10] = [
        (2, &["status", &invoice_id]),
        (2, &["status", &payment_id]),
        (2, &["cancel", &open_id]),
        (0, &["payee", "add", "Water", &address]),
        (0, &["payee", "remove", "Water"]),
        (0, &["reservation", "automatic", "off"]),
        (0, &["reservation", "open", &address, "5.00"]),
        (0, &["prepare"]),
        (0, &["channel", "open", &address, "5.00"]),
        (2, &["channel", "close", "--all"]),
    ];
    let run_on_full_disk = |index: usize, arguments: &[&str]| {
        let output = File::options().write(true).open("/dev/full").unwrap();
        Exit::run(network.nodes[index].create_command(arguments).stdout(output))
    };
    for (index, arguments) in commands {
        let exit = run_on_full_disk(index, arguments);
        assert_eq!(exit.code, Some(0), "{arguments:?}: {}", exit.stderr);
        assert_contains(&exit.stderr, "No space left");
    }
    // The output of a query is its whole result.
    run_on_full_disk(0, &["balance"]).expect_code(1);
}
