//! Times the commands and the API of a payer whose history grows by real payments:
//! `cargo bench --bench wallet`. Prints a Markdown table.

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/wallet/support/network.rs"]
mod network;
#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/wallet/support/process.rs"]
mod process;

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use meshpay_daemon::Client;
use meshpay_protocol::PaymentId;
use meshpay_runtime::model::{PayRequest, PaymentStatus, Wait};

use crate::network::{Network, Node};

const HISTORY_LENGTHS: [usize; 3] = [100, 10_000, 100_000];
const PARALLEL_PAYMENT_COUNT: usize = 16;
const SAMPLE_COUNT: usize = 11;

/// Pays one cent and waits for the receipt.
async fn pay_cent(client: &Client, address: &str) {
    let request = PayRequest::new(PaymentId(rand::random()), address);
    let request = PayRequest { amount_cents: Some(1), wait: Some(Wait::Final), ..request };
    let payment = client.pay(&request).await.unwrap();
    assert_eq!(payment.status, PaymentStatus::Saved, "{payment:?}");
}

/// Pays in both directions until the history of node 0 has `length` entries or a few more.
async fn grow_history(network: &Network, length: usize) {
    let page = Client::from_home(&network.nodes[0].home).list_history(None, 1).await.unwrap();
    let missing_count = length.saturating_sub(page.entries[0].sequence as usize + 1);
    let mut tasks = tokio::task::JoinSet::new();
    for index in 0..PARALLEL_PAYMENT_COUNT {
        let client = Client::from_home(&network.nodes[index % 2].home);
        let address = network.nodes[1 - index % 2].get_address();
        tasks.spawn(async move {
            for _ in 0..missing_count.div_ceil(PARALLEL_PAYMENT_COUNT) {
                pay_cent(&client, &address).await;
            }
        });
    }
    tasks.join_all().await;
    network.wait_until_idle();
}

/// Returns the median duration of `operation`, formatted.
async fn time_operation<T>(mut operation: impl AsyncFnMut() -> T) -> String {
    let mut durations = Vec::new();
    for _ in 0..SAMPLE_COUNT {
        let start = Instant::now();
        operation().await;
        durations.push(start.elapsed());
    }
    durations.sort();
    format!("{:.1} ms", durations[SAMPLE_COUNT / 2].as_secs_f64() * 1e3)
}

fn read_private_memory(node: &Node) -> String {
    let path = format!("/proc/{}/smaps_rollup", node.get_process().get_pid().as_raw_nonzero());
    let text = std::fs::read_to_string(path).unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix("Anonymous:")).unwrap();
    format!("{:.1} MiB", value.trim_end_matches("kB").trim().parse::<f64>().unwrap() / 1024.0)
}

async fn measure_column(network: &mut Network) -> Vec<(&'static str, String)> {
    let (client, address) =
        (Client::from_home(&network.nodes[0].home), network.nodes[1].get_address());
    let sale_id = network::get_text(&network.pay_invoice(1, 0, "1c")["id"]);
    let node = &mut network.nodes[0];
    let store_bytes = std::fs::metadata(node.home.get_store_path()).unwrap().len();
    let time_command =
        async |arguments| time_operation(async || node.run(arguments).expect_code(0)).await;
    let time_page = async |limit| {
        time_operation(async || client.list_history(None, limit).await.unwrap()).await
    };
    let pay_arguments = ["pay", &address, "1c"];
    let quote_arguments = ["pay", &address, "1c", "--quote"];
    let refund_arguments = ["refund", &sale_id];
    let mut cells = vec![
        ("Private memory of the node", read_private_memory(node)),
        ("Store file", format!("{:.1} MiB", store_bytes as f64 / f64::from(1 << 20))),
        ("`GET /v1/info`", time_operation(async || client.get_info().await.unwrap()).await),
        ("`GET /v1/history`, 50 entries", time_page(50).await),
        ("`GET /v1/history`, up to 1,000 entries", time_page(1000).await),
        (
            "`POST /v1/payments` to the receipt",
            time_operation(async || pay_cent(&client, &address).await).await,
        ),
        ("`meshpay balance`", time_command(&["balance"][..]).await),
        ("`meshpay takings`", time_command(&["takings"]).await),
        ("`meshpay prepare --dry-run`", time_command(&["prepare", "--dry-run"]).await),
        ("`meshpay pay --quote`", time_command(&quote_arguments).await),
        ("`meshpay refund`, repeated", time_command(&refund_arguments).await),
        ("`meshpay history`", time_command(&["history"]).await),
        ("`meshpay pay`", time_command(&pay_arguments).await),
        ("`meshpay history --csv`", time_command(&["history", "--csv"]).await),
    ];
    let restart = time_operation(async || {
        node.kill();
        node.process = Some(process::Process::spawn(node.create_command(&["node"])));
        while client.get_info().await.is_err() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    });
    cells.push(("SIGKILL to the first answer", restart.await));
    network.wait_until_idle();
    cells
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut network = Network::start_line(2);
    for node in &mut network.nodes {
        node.kill();
        node.edit_config(|config| config.api_limits.max_requests_per_s = NonZeroU32::MAX);
        node.start();
    }
    network.wait_until_idle();
    let mut columns = Vec::new();
    for length in HISTORY_LENGTHS {
        let start = Instant::now();
        grow_history(&network, length).await;
        eprintln!("grew the history to {length} entries in {:.1?}", start.elapsed());
        columns.push(measure_column(&mut network).await);
    }
    assert!(!network.nodes[0].list_history_kinds().contains(&"adjustment".to_owned()));
    println!("| History entries | {} |", HISTORY_LENGTHS.map(|it| it.to_string()).join(" | "));
    println!("| --- |{}", " ---: |".repeat(columns.len()));
    for (index, (label, _)) in columns[0].iter().enumerate() {
        let cells: Vec<&str> = columns.iter().map(|column| column[index].1.as_str()).collect();
        println!("| {label} | {} |", cells.join(" | "));
    }
}
