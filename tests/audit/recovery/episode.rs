//! Runs one plan, and records every answer.

use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;

use super::plan::{Disk, Ending, Plan, Step};
use super::town::{CUSTOMER, DEPOSIT_CENTS, KIOSK, Town, VENDOR};
use super::verdict::{Answer, Claim, Transfer, sum_vendor_gain_cents};
use crate::process::{TIMEOUT, wait_until};

const TIMEOUT_OPTION: &str = "--timeout=4";

pub struct Report {
    pub answer_count: usize,
    pub has_violation: bool,
}

/// Prints each violation, and then keeps the episode's directory.
pub async fn run_episode(plan: Plan) -> Report {
    let mut directory = tempfile::Builder::new().prefix("meshpay-episode-").tempdir().unwrap();
    let town = Town::start(directory.path(), plan.has_direct_channel).await;
    let rng = StdRng::seed_from_u64(plan.seed);
    let mut episode = Episode {
        plan: &plan,
        town,
        rng,
        transfers: Vec::new(),
        step_index: 0,
        backup_index: 0,
        reverted_steps: 0..0,
    };
    for step in &plan.steps {
        episode.take_step(*step).await;
    }
    if plan.ending == Ending::OnlyLedger {
        episode.keep_customer_apart().await;
    }
    let violations = episode.settle_and_check().await;
    if !violations.is_empty() {
        directory.disable_cleanup(true);
        println!(
            "VIOLATION in {plan:?}; see {}\n  {}",
            directory.path().display(),
            violations.join("\n  ")
        );
    }
    let answer_count = episode.transfers.iter().map(|it| it.answers.len()).sum();
    Report { answer_count, has_violation: !violations.is_empty() }
}

struct Episode<'a> {
    plan: &'a Plan,
    town: Town,
    rng: StdRng,
    transfers: Vec<Transfer>,
    step_index: usize,
    /// The step that took the victims' backup.
    backup_index: usize,
    /// The steps that the victims' stores lack, if their last restore was from that backup.
    reverted_steps: Range<usize>,
}

impl Episode<'_> {
    async fn take_step(&mut self, step: Step) {
        match step {
            Step::CreateInvoice => self.create_invoice(),
            Step::PayInvoice => self.pay_invoice(),
            Step::PayAddress => {
                let index = self.add_transfer();
                self.start_payment(index, &self.town.addresses[VENDOR].clone());
            }
            Step::PayBatch => self.pay_batch(),
            Step::Refund => self.refund_payment(),
            Step::RepeatAll => {
                (0..self.transfers.len()).for_each(|index| self.repeat_command(index))
            }
            Step::Reserve => self.open_reservation(),
            Step::ReserveAsKioskDies => self.reserve_as_kiosk_dies().await,
            Step::CloseReservations => self.close_reservations().await,
            Step::ForceClose(node) => self.force_close(node),
            Step::Stop(node) => self.town.stop_node(node),
            Step::Start(node) => self.town.start_node(node).await,
            Step::BackUp => {
                self.backup_index = self.step_index;
                for node in &self.plan.victims {
                    self.town.back_up_home(*node).await;
                }
            }
            Step::Restore(disk) => {
                self.reverted_steps = match disk {
                    Disk::OldStore | Disk::OldHome => self.backup_index..self.step_index,
                    Disk::Empty => 0..0,
                };
                self.plan.victims.iter().for_each(|node| self.town.replace_disk(*node, disk));
                for node in &self.plan.victims {
                    self.town.start_node(*node).await;
                }
                self.read_statuses();
            }
        }
        self.town.wait_until_quiet().await;
        self.read_statuses();
        self.step_index += 1;
    }

    fn add_transfer(&mut self) -> usize {
        let amount_cents = 100 * self.rng.random_range(1..100) + self.transfers.len() as i64;
        self.transfers.push(Transfer { payer: CUSTOMER, amount_cents, ..Transfer::default() });
        self.transfers.len() - 1
    }

    fn create_invoice(&mut self) {
        let index = self.add_transfer();
        let reply = self
            .town
            .run(VENDOR, &["invoice", &format!("{}c", self.transfers[index].amount_cents)]);
        let read_field = |key| reply.json[key].as_str().unwrap().to_owned();
        self.transfers[index].invoice =
            (reply.exit_code == 0).then(|| ["id", "text"].map(read_field));
    }

    fn pay_invoice(&mut self) {
        let is_untried = |it: &Transfer| it.invoice.is_some() && it.command.is_empty();
        if !self.transfers.iter().any(is_untried) {
            self.create_invoice();
        }
        if let Some(index) = self.transfers.iter().position(is_untried) {
            self.start_payment(index, &self.transfers[index].invoice.clone().unwrap()[1]);
        }
    }

    fn start_payment(&mut self, index: usize, target: &str) {
        let id = format!("{:032x}", self.rng.random::<u128>());
        let amount = format!("{}c", self.transfers[index].amount_cents);
        if self.town.is_running[CUSTOMER] {
            self.transfers[index].payment_id = Some(id.clone());
            self.start_command(index, &["pay", target, &amount, "--id", &id]);
        }
    }

    fn pay_batch(&mut self) {
        let index = self.add_transfer();
        let (cents, path) =
            (self.transfers[index].amount_cents, self.town.directory.join(format!("{index}.csv")));
        let row = format!("{},{}.{:02}", self.town.addresses[VENDOR], cents / 100, cents % 100);
        fs::write(&path, format!("address,amount\n{row}\n")).unwrap();
        self.start_command(
            index,
            &["pay-all", path.to_str().unwrap(), &format!("--batch=aid {index}")],
        );
    }

    fn refund_payment(&mut self) {
        let is_refundable = |it: &&Transfer| it.payment_id.is_some() && it.has_claim(Claim::Paid);
        let Some(sale) = self.transfers.iter().rfind(is_refundable) else { return };
        let (id, amount_cents) = (sale.payment_id.clone().unwrap(), sale.amount_cents);
        if !self.transfers.iter().any(|it| it.payer == VENDOR && it.amount_cents == amount_cents) {
            self.transfers.push(Transfer { payer: VENDOR, amount_cents, ..Transfer::default() });
            self.start_command(self.transfers.len() - 1, &["refund", &id]);
        }
    }

    fn start_command(&mut self, index: usize, arguments: &[&str]) {
        self.transfers[index].command = arguments.iter().map(|it| it.to_string()).collect();
        self.run_command(index, "command", &[TIMEOUT_OPTION]);
    }

    fn repeat_command(&mut self, index: usize) {
        let transfer = &self.transfers[index];
        // Only its payer knows of a failure, and a backup that lacks nothing else cannot be detected.
        let failures = transfer.answers.iter();
        let mut failures = failures
            .filter(|it| it.node == transfer.payer && it.claim == Claim::NeverPaid)
            .peekable();
        let is_new_request = self.plan.victims.contains(&transfer.payer)
            && failures.peek().is_some()
            && failures.all(|it| self.reverted_steps.contains(&it.step_index));
        if !transfer.command.is_empty() && !is_new_request {
            self.run_command(index, "command", &[TIMEOUT_OPTION]);
        }
        if self.transfers[index].payment_id.is_some() {
            self.run_command(index, "pay --repeat", &[TIMEOUT_OPTION, "--repeat"]);
        }
    }

    fn run_command(&mut self, index: usize, source: &'static str, options: &[&str]) {
        let Transfer { payer, ref command, ref payment_id, .. } = self.transfers[index];
        let arguments =
            Vec::from_iter(command.iter().map(String::as_str).chain(options.iter().copied()));
        let claim = match Claim::from_reply(&self.town.run(payer, &arguments)) {
            Claim::NeverPaid if payment_id.is_none() => Claim::NotPaidYet,
            claim => claim,
        };
        self.record_answer(index, payer, source, claim);
    }

    fn record_answer(&mut self, index: usize, node: usize, source: &'static str, claim: Claim) {
        if self.town.is_running[node] {
            self.transfers[index].answers.push(Answer {
                step_index: self.step_index,
                node,
                source,
                claim,
            });
        }
    }

    fn read_statuses(&mut self) {
        for node in [CUSTOMER, VENDOR] {
            let is_complete = self.town.run(node, &["status"]).json["node"]["known_channel_history"]
                == "complete";
            let history = self.town.run(node, &["history", "--limit=500"]).json;
            let Some(entries) = history["entries"].as_array() else { continue };
            for index in 0..self.transfers.len() {
                let Transfer { payer, amount_cents, payment_id, invoice, .. } =
                    &self.transfers[index];
                let kind = if *payer == node { "sent" } else { "received" };
                let is_listed = entries
                    .iter()
                    .any(|it| it["kind"] == kind && it["amount_cents"] == *amount_cents);
                let id = if node == CUSTOMER {
                    payment_id.as_ref()
                } else {
                    invoice.as_ref().map(|it| &it[0])
                };
                if let Some(reply) = id.map(|id| self.town.run(node, &["status", id])) {
                    // An invoice of this boot is rightly open.
                    let claim = if reply.json["status"] == "open" {
                        Claim::NotPaidYet
                    } else {
                        Claim::from_reply(&reply)
                    };
                    self.record_answer(index, node, "status", claim);
                }
                if is_listed || is_complete {
                    let claim = if is_listed { Claim::Paid } else { Claim::NotPaidYet };
                    self.record_answer(index, node, "history", claim);
                }
            }
        }
    }

    fn open_reservation(&self) {
        self.town.run(
            CUSTOMER,
            &["reservation", "open", &self.town.addresses[VENDOR], "1000.00", TIMEOUT_OPTION],
        );
    }

    async fn reserve_as_kiosk_dies(&mut self) {
        if self.town.is_running != [true; 3] {
            return;
        }
        self.town.nodes[VENDOR].stop().await;
        tokio::task::block_in_place(|| {
            std::thread::scope(|scope| {
                scope.spawn(|| self.open_reservation());
                // Meanwhile the kiosk signs the lock, and the customer gets a replica to carry.
                std::thread::sleep(Duration::from_secs(2));
                self.town.nodes[KIOSK].kill();
                self.town.nodes[VENDOR].send_signal(Signal::CONT);
            });
        });
        self.town.stop_node(KIOSK);
    }

    async fn close_reservations(&self) {
        let are_all_closed = || async {
            let mut views = self.town.list_items(CUSTOMER, &["reservation", "list"]);
            views.retain(|it| it["phase"] != "closed" && it["phase"] != "failed");
            for view in views.iter().filter(|it| it["phase"] != "closing") {
                self.town.run(CUSTOMER, &["reservation", "close", view["id"].as_str().unwrap()]);
            }
            views.is_empty() || self.town.is_running != [true; 3]
        };
        wait_until(|| async {
            self.town.visit_ledger();
            are_all_closed().await
        })
        .await;
    }

    fn force_close(&self, node: usize) {
        let channels = self.town.list_items(node, &["channel", "list"]);
        let open = channels.iter().filter(|it| it["phase"] == "open");
        if let Some(channel) = open.max_by_key(|it| it["version"].as_u64()) {
            self.town.run(node, &["channel", "close", channel["id"].as_str().unwrap(), "--force"]);
            self.town.visit_ledger();
        }
    }

    async fn keep_customer_apart(&mut self) {
        for round in 0..24 {
            let nodes: &[usize] = if round % 2 == 0 { &[KIOSK, VENDOR] } else { &[CUSTOMER] };
            (0..3).filter(|it| !nodes.contains(it)).for_each(|node| self.town.stop_node(node));
            for node in nodes {
                self.town.start_node(*node).await;
            }
            self.town.advance_clocks(5).await;
            self.town.visit_ledger();
            self.take_step(Step::Start(nodes[0])).await;
        }
    }

    /// Brings every node into contact, closes every channel, and returns the violations.
    async fn settle_and_check(&mut self) -> Vec<String> {
        for node in [KIOSK, VENDOR, CUSTOMER] {
            self.take_step(Step::Start(node)).await;
        }
        let (start, victims) = (Instant::now(), &self.plan.victims);
        let mut violations = loop {
            self.town.visit_ledger();
            self.take_step(Step::RepeatAll).await;
            let open = self.transfers.iter().filter(|it| it.is_open(self.step_index - 1, victims));
            let open = Vec::from_iter(open.map(|it| format!("stays open: {}", it.describe())));
            if open.is_empty() || start.elapsed() > TIMEOUT / 2 {
                break open;
            }
        };
        self.close_reservations().await;
        let town = &self.town;
        let close_and_read_account = |node| {
            let balance = town.run(node, &["balance"]).json;
            let channels = town.list_items(node, &["channel", "sync"]);
            for channel in channels.iter().filter(|it| it["phase"] == "open") {
                town.run(node, &["channel", "close", channel["id"].as_str().unwrap()]);
            }
            balance["account_cents"].as_i64().unwrap_or(0)
        };
        let deposit_cents = DEPOSIT_CENTS * (1 + i64::from(self.plan.has_direct_channel));
        let supply_cents = 2 * (deposit_cents + DEPOSIT_CENTS);
        let close_channels = || [CUSTOMER, KIOSK, VENDOR].map(close_and_read_account);
        wait_until(|| async { close_channels().iter().sum::<i64>() == supply_cents }).await;
        let accounts = close_channels();
        self.read_statuses();
        let gain_cents = sum_vendor_gain_cents(&self.transfers);
        let expected = [deposit_cents - gain_cents, 2 * DEPOSIT_CENTS, deposit_cents + gain_cents];
        violations
            .extend((accounts != expected).then(|| {
                format!("the accounts hold {accounts:?}; the answers imply {expected:?}")
            }));
        let wrong = self.transfers.iter().filter(|it| it.has_contradiction(self.step_index));
        violations.extend(wrong.map(|it| format!("contradiction: {}", it.describe())));
        (0..3).for_each(|node| self.town.stop_node(node));
        violations.append(&mut self.town.exits);
        violations
    }
}
