//! The random towns of the fault search. Each seed also draws how hard each kind of fault is
//! applied, so that no kind always masks another.

use std::collections::BTreeSet;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use meshpay_emulator::model::Impairments;
use meshpay_runner::{Setting, SettingError, build_node_config};
use meshpay_scenario::{
    Channel, Contact, Contacts, Fault, FaultKind, FeeSettings, LinkSettings, Method, Node, NodeId,
    NodeKind, Payment, SECOND_US, Scenario, Settings, merge_contacts,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::absences::{list_unpaid_beneficiaries, list_unpaid_payees, list_unpaid_relays};
use crate::engine::EngineOptions;
use crate::town::{
    CrashPlan, DiskOptions, Disruptions, Observer, TownOptions, draw_log_uniform, run_town,
};

const MAX_TIMEOUT_US: u64 = 90 * SECOND_US;
const MAX_AMOUNT_CENTS: u64 = 2000;
pub(super) const YEAR_US: u64 = 365 * 24 * 3600 * SECOND_US;
/// The seeds in which the payee of a committed split payment closes channels and reboots.
pub const INTERRUPTED_SEEDS: Range<u64> = 1_000_000_000..2_000_000_000;
/// As [`INTERRUPTED_SEEDS`], but without other faults of a node, and no sync is answered after the cancellation.
pub const UNANSWERED_SEEDS: Range<u64> = 2_000_000_000..3_000_000_000;
/// The seeds in which a relay loses its disk before it is paid, and the nodes then stay apart for months.
/// The even ones have no other fault of a node.
pub const ABSENCE_SEEDS: Range<u64> = 3_000_000_000..4_000_000_000;
/// The seeds in which the ledger is restored from a backup. The odd ones also interrupt a split payment.
pub const LEDGER_RESTORE_SEEDS: Range<u64> = 4_000_000_000..5_000_000_000;
/// As [`ABSENCE_SEEDS`], but the payee of a split payment loses its disk between two parts.
pub const SPLIT_ABSENCE_SEEDS: Range<u64> = 5_000_000_000..6_000_000_000;
/// The seeds with hub channels. Those whose remainder by 3 is 0 also restore the ledger.
pub const HUB_SEEDS: Range<u64> = 6_000_000_000..7_000_000_000;
/// As [`ABSENCE_SEEDS`], but a hub or its funder is cut off before the hub is paid.
pub const HUB_ABSENCE_SEEDS: Range<u64> = 7_000_000_000..8_000_000_000;
/// As [`ABSENCE_SEEDS`], but the beneficiary of a voucher loses its disk before its receipt leaves.
pub const VOUCHER_ABSENCE_SEEDS: Range<u64> = 8_000_000_000..9_000_000_000;
/// The seeds with refills. Those whose remainder by 3 is 0 also restore the ledger, and those with 1 add hub channels.
pub const REFILL_SEEDS: Range<u64> = 9_000_000_000..10_000_000_000;
/// The seeds in which only gateways reach the ledger during the storm. Those whose remainder by 4 is 0 or 1 have refills,
/// and those with 2 interrupt a split payment.
pub const GATEWAY_SEEDS: Range<u64> = 10_000_000_000..11_000_000_000;
/// As [`GATEWAY_SEEDS`], but a node with an empty disk is restored from its phrase alone (S9f, D3).
pub const PHRASE_RESTORE_SEEDS: Range<u64> = 11_000_000_000..12_000_000_000;
/// The seeds in which half of the channels are private.
pub const PRIVATE_CHANNEL_SEEDS: Range<u64> = 20_000_000_000..21_000_000_000;

/// One run of the fault search.
#[derive(Clone, Debug)]
pub struct Case {
    /// The town, its payments and its scheduled faults.
    pub scenario: Scenario,
    /// The seed, the aimed crashes, the disks and the radio impairments.
    pub options: TownOptions,
    /// How many times the contacts cut the town in two.
    pub partition_count: u64,
    /// Whether any node may lose its disk. Such losses are rare enough that most, but not all, are
    /// within the guarantee.
    pub may_exceed_guarantee: bool,
}

impl Case {
    /// Runs the storm with a new observer. A case that fails yields an empty one, and so stays as it is
    /// until its own run reports the failure.
    pub(super) fn observe_storm<T: Observer + Default>(&self) -> T {
        let mut observer = T::default();
        let options = TownOptions { skips_drain: true, ..self.options.clone() };
        let result =
            catch_unwind(AssertUnwindSafe(|| run_town(&self.scenario, &options, &mut observer)));
        if matches!(result, Ok(Ok(_))) { observer } else { T::default() }
    }

    /// Schedules a short power loss of `kind`.
    pub(super) fn insert_boot(&mut self, time_us: u64, node: NodeId, kind: FaultKind) {
        let faults = &mut self.scenario.faults;
        let position = faults.partition_point(|fault| fault.time_us <= time_us);
        faults.insert(position, Fault { time_us, node, kind, duration_us: SECOND_US / 10 });
    }
}

/// Returns the case of `seed`, with `settings` applied to every node.
pub fn generate_case(seed: u64, settings: &[Setting]) -> Result<Case, SettingError> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let node_count = random.random_range(3..=10);
    let duration_us = random.random_range(200..=600) * SECOND_US;
    let restores_from_phrase = PHRASE_RESTORE_SEEDS.contains(&seed);
    let has_gateways = GATEWAY_SEEDS.contains(&seed) || restores_from_phrase;
    let is_interrupted = INTERRUPTED_SEEDS.contains(&seed)
        || has_gateways && seed % 4 == 2
        || UNANSWERED_SEEDS.contains(&seed)
        || LEDGER_RESTORE_SEEDS.contains(&seed) && !seed.is_multiple_of(2);
    let has_absent_payee = SPLIT_ABSENCE_SEEDS.contains(&seed);
    let has_absent_hub = HUB_ABSENCE_SEEDS.contains(&seed);
    let has_absent_beneficiary = VOUCHER_ABSENCE_SEEDS.contains(&seed);
    let has_absence = ABSENCE_SEEDS.contains(&seed)
        || has_absent_payee
        || has_absent_hub
        || has_absent_beneficiary;
    let has_refills = REFILL_SEEDS.contains(&seed) || has_gateways && seed % 4 < 2;
    let has_hubs = HUB_SEEDS.contains(&seed) || has_absent_hub || has_refills && seed % 3 == 1;
    let may_exceed_guarantee = seed % 8 == 7 && !is_interrupted && !has_absence;
    let mut generator = Generator { random, node_count, duration_us, may_exceed_guarantee };

    let mut scenario = Scenario::new(generator.draw_settings(seed), generator.draw_nodes());
    scenario.channels = generator.draw_channels();
    if PRIVATE_CHANNEL_SEEDS.contains(&seed) {
        scenario.channels.iter_mut().for_each(|it| it.is_private = generator.random.random());
    }
    let has_splits = seed % 5 == 4 || is_interrupted || has_absent_payee;
    if has_splits {
        generator.add_parallel_routes(&mut scenario.channels);
    }
    let mut can_lose_disk = generator.draw_disk_losers(&scenario.channels);
    scenario.payments = generator.draw_payments(&can_lose_disk);
    if has_splits {
        let mut payments = generator.draw_large_payments(&can_lose_disk);
        if is_interrupted {
            payments.iter_mut().for_each(|payment| payment.method = Method::Invoice);
        }
        scenario.payments.extend(payments);
    }
    let (mut hub_pairs, mut reservation_requests) = (Vec::new(), Vec::new());
    if has_hubs {
        // Most reservations then open before the faults begin.
        scenario.settings.pre_storm_us = 60 * SECOND_US;
        (hub_pairs, reservation_requests) = generator.draw_hubs(&mut scenario, &can_lose_disk);
    }
    if seed / 8 % 2 == 1 || has_absent_beneficiary {
        reservation_requests.extend(generator.draw_reservations(&mut scenario, &can_lose_disk));
    }
    scenario.faults = generator.draw_faults(&scenario.payments, &can_lose_disk);
    let mut contacts = generator.draw_contacts(&scenario);
    contacts.extend(generator.draw_hub_contacts(&scenario, &hub_pairs));
    let partition_count = generator.random.random_range(0..=3);
    for _ in 0..partition_count {
        contacts = generator.cut_contacts(contacts);
    }
    scenario.contacts = Contacts::Stored(merge_contacts(contacts.clone()));

    use DiskOptions::{Memory, Redb, UncertainMemory};
    let options = TownOptions {
        engine: EngineOptions { seed, thread_count: 1, impairments: generator.draw_impairments() },
        config: build_node_config(&scenario, settings)?,
        disk: generator.choose_value(&[Redb, Memory, Memory, UncertainMemory, UncertainMemory]),
        crash_plans: generator.draw_crash_plans(&can_lose_disk),
        repeats_finished_payments: true,
        forces_closes: generator.random.random_bool(0.1),
        replay_rate: generator.choose_value(&[0.0, 0.2, 0.6]),
        disruptions: generator.draw_disruptions(&mut scenario, &hub_pairs, &can_lose_disk),
        reservation_requests,
        ignores_suspend: false,
        has_random_batteries: false,
        skips_drain: false,
        checkpoint_interval_us: None,
    };
    scenario.faults.extend(generator.draw_suspends(&scenario.payments));
    scenario.faults.extend(generator.draw_clock_errors());
    scenario.faults.sort_by_key(|fault| fault.time_us);
    let mut case = Case { scenario, options, partition_count, may_exceed_guarantee };
    if has_hubs {
        generator.thin_faults(&mut case);
        generator.suspend_relays(&mut case, &hub_pairs);
    }
    if UNANSWERED_SEEDS.contains(&seed) || has_absence && seed.is_multiple_of(2) {
        // Other faults mostly prevent the aimed one. A single disk loss is within the guarantee at any node.
        (case.scenario.faults, case.options.crash_plans) = Default::default();
        can_lose_disk.fill(true);
    }
    if has_absence {
        let ledger_return_us = Some(duration_us);
        case.options.disruptions =
            Disruptions { has_absence, ledger_return_us, ..Disruptions::default() };
        case.options.forces_closes = true;
        if has_absent_hub || has_absent_beneficiary {
            case.options.disruptions.sparse_syncs = generator.draw_sparse_syncs();
        }
        if has_absent_hub {
            generator.isolate_unpaid_hub(&mut case, contacts, &can_lose_disk);
        } else {
            let candidates = match (has_absent_payee, has_absent_beneficiary) {
                (true, _) => list_unpaid_payees(&case),
                (_, true) => list_unpaid_beneficiaries(&case),
                _ => list_unpaid_relays(&case),
            };
            generator.isolate_unpaid_node(&mut case, contacts, &can_lose_disk, candidates);
        }
        return Ok(case);
    }
    if is_interrupted {
        case.options.disruptions = Disruptions::default();
        generator.interrupt_split_payment(&mut case, contacts, &can_lose_disk);
    }
    if has_refills {
        generator.draw_refills(&mut case);
    }
    generator.draw_sync_faults(&mut case);
    case.options.disruptions.restores_from_phrase = restores_from_phrase;
    if has_gateways {
        generator.draw_gateways(&mut case);
    }
    if LEDGER_RESTORE_SEEDS.contains(&seed)
        || (HUB_SEEDS.contains(&seed) || has_refills) && seed.is_multiple_of(3)
    {
        generator.draw_ledger_restore(&mut case);
    }
    Ok(case)
}

pub(super) struct Generator {
    pub random: Xoshiro256PlusPlus,
    pub node_count: NodeId,
    pub duration_us: u64,
    pub may_exceed_guarantee: bool,
}

impl Generator {
    pub fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.random.random_range(0..values.len())]
    }

    pub fn draw_scale(&mut self, range: Range<u64>) -> u64 {
        draw_log_uniform(&mut self.random, range)
    }

    pub fn draw_pair(&mut self) -> (NodeId, NodeId) {
        let node = self.random.random_range(0..self.node_count);
        (node, (node + self.random.random_range(1..self.node_count)) % self.node_count)
    }

    fn draw_settings(&mut self, seed: u64) -> Settings {
        let mut settings = Settings::new(format!("fuzz-{seed}"), self.duration_us);
        settings.seed = seed;
        settings.pre_storm_us = self.choose_value(&[0, 10, 60, 60]) * SECOND_US;
        settings.disk.fsync_us = self.choose_value(&[0, 5000, 5000, 40_000, 200_000]);
        settings.link = LinkSettings {
            rate_bps: self.choose_value(&[50_000, 250_000, 250_000]),
            device_rate_bps: self.choose_value(&[None, None, Some(100_000)]),
            mtu_bytes: self.choose_value(&[100, 182, 512, 512]),
            latency_us: self.choose_value(&[0, 10_000, 10_000, 80_000]),
            setup_us: self.choose_value(&[0, 100_000, SECOND_US, 3 * SECOND_US]),
            loss_detect_us: self.choose_value(&[0, 2 * SECOND_US, 5 * SECOND_US]),
            loss_rate: self.choose_value(&[0.0, 0.01, 0.05, 0.2]),
            ..LinkSettings::default()
        };
        settings.fees = FeeSettings {
            base_cents: self.choose_value(&[0, 1, 7]),
            rate_ppm: self.choose_value(&[0, 1000, 30_000]),
        };
        settings
    }

    fn draw_impairments(&mut self) -> Impairments {
        Impairments {
            duplicate_rate: self.choose_value(&[0.0, 0.02, 0.2]),
            reorder_rate: self.choose_value(&[0.0, 0.02, 0.2]),
            max_extra_delay_us: self.choose_value(&[20_000, 300_000, 2_000_000]),
        }
    }

    fn draw_nodes(&mut self) -> Vec<Node> {
        let kiosk_share = self.choose_value(&[0.2, 0.5, 1.0]);
        let mut draw_kind =
            || if self.random.random_bool(kiosk_share) { NodeKind::Kiosk } else { NodeKind::Phone };
        (0..self.node_count).map(|_| Node::new(draw_kind())).collect()
    }

    /// A chain gives long routes, and a few more channels give parallel attempts. A channel holds a
    /// few payments, sometimes all on one side.
    fn draw_channels(&mut self) -> Vec<Channel> {
        let mut pairs: BTreeSet<_> = (1..self.node_count).map(|node| (node - 1, node)).collect();
        for _ in 0..self.random.random_range(0..self.node_count) {
            let (node_a, node_b) = self.draw_pair();
            pairs.insert((node_a.min(node_b), node_a.max(node_b)));
        }
        let max_total_cents = self.choose_value(&[2, 5, 20]) * MAX_AMOUNT_CENTS;
        let draw_channel = |(node_a, node_b)| {
            let total_cents = self.random.random_range(max_total_cents / 4..max_total_cents);
            let balance_a_cents =
                total_cents * self.choose_value(&[0, 1, 3, 5, 5, 5, 7, 9, 10]) / 10;
            Channel::new([node_a, node_b], [balance_a_cents, total_cents - balance_a_cents])
        };
        pairs.into_iter().map(draw_channel).collect()
    }

    /// The guarantee excludes disk losses at both ends of a channel, so no two of these nodes share
    /// one.
    fn draw_disk_losers(&mut self, channels: &[Channel]) -> Vec<bool> {
        let mut can_lose_disk = vec![self.may_exceed_guarantee; self.node_count as usize];
        if self.may_exceed_guarantee {
            return can_lose_disk;
        }
        let mut nodes: Vec<_> = (0..self.node_count).collect();
        nodes.shuffle(&mut self.random);
        let share = self.choose_value(&[0.0, 0.5, 1.0, 1.0]);
        for node in nodes {
            let is_adjacent = channels.iter().any(|channel| {
                let ends = [channel.node_a, channel.node_b];
                ends.contains(&node) && ends.iter().any(|&end| can_lose_disk[end as usize])
            });
            can_lose_disk[node as usize] = !is_adjacent && self.random.random_bool(share);
        }
        can_lose_disk
    }

    /// Payments come in bursts, so that they share channel versions.
    pub fn draw_payment_time(&mut self, previous_us: u64) -> u64 {
        match self.random.random_bool(0.4) {
            true => (previous_us + self.draw_scale(1..SECOND_US)).min(self.duration_us),
            false => self.random.random_range(0..self.duration_us),
        }
    }

    /// The guarantee excludes disk losses at both payer and payee.
    pub fn may_pay(&self, payer: NodeId, payee: NodeId, can_lose_disk: &[bool]) -> bool {
        self.may_exceed_guarantee
            || !(can_lose_disk[payer as usize] && can_lose_disk[payee as usize])
    }

    fn draw_payments(&mut self, can_lose_disk: &[bool]) -> Vec<Payment> {
        let mut payments = Vec::new();
        let mut time_us = 0;
        for _ in 0..self.random.random_range(30..=70) {
            time_us = self.draw_payment_time(time_us);
            let (payer, payee) = self.draw_pair();
            let payment = Payment {
                time_us,
                payer,
                payee,
                amount_cents: self.draw_scale(8..MAX_AMOUNT_CENTS),
                timeout_us: self.draw_scale(2 * SECOND_US..MAX_TIMEOUT_US),
                method: self.choose_value(&[Method::Invoice, Method::Address]),
            };
            if self.may_pay(payer, payee, can_lose_disk) {
                payments.push(payment);
            }
        }
        payments
    }

    /// Half of the faults start soon after a payment does.
    fn draw_faults(&mut self, payments: &[Payment], can_lose_disk: &[bool]) -> Vec<Fault> {
        let mut faults = Vec::new();
        let has_skew = self.random.random_bool(0.5);
        for _ in 0..self.random.random_range(10..=70) {
            let node = self.random.random_range(0..self.node_count);
            let time_us = match !payments.is_empty() && self.random.random() {
                true => self.choose_value(payments).time_us + self.draw_scale(1000..5 * SECOND_US),
                false => self.random.random_range(0..self.duration_us),
            };
            let may_lose_disk = can_lose_disk[node as usize]
                && (!self.may_exceed_guarantee || self.random.random_bool(0.1));
            let kind = match self.random.random_range(0..6) {
                0 if has_skew => FaultKind::ClockSkew { offset_us: self.draw_skew_us() },
                1 if may_lose_disk => FaultKind::EmptyDisk,
                2 if may_lose_disk => {
                    FaultKind::StaleDisk { age_us: self.draw_scale(10_000..self.duration_us) }
                }
                3 => FaultKind::Pause,
                _ => FaultKind::Reboot,
            };
            let max_duration_us = self.choose_value(&[5, 5, 5, 150]) * SECOND_US;
            faults.push(Fault {
                time_us,
                node,
                kind,
                duration_us: self.draw_scale(50_000..max_duration_us),
            });
        }
        faults.sort_by_key(|fault| fault.time_us);
        faults
    }

    /// From a second to a year in either direction, or back to 1970.
    fn draw_skew_us(&mut self) -> i64 {
        let offset_us = self.draw_scale(SECOND_US..YEAR_US).cast_signed();
        let seconds_us = self.draw_scale(SECOND_US..MAX_TIMEOUT_US).cast_signed();
        self.choose_value(&[
            offset_us,
            -offset_us,
            seconds_us,
            -seconds_us,
            -60 * YEAR_US.cast_signed(),
        ])
    }

    fn draw_crash_plans(&mut self, can_lose_disk: &[bool]) -> Vec<CrashPlan> {
        let rate = self.choose_value(&[0.003, 0.01, 0.03]);
        let rates = std::array::from_fn(|_| rate * self.choose_value(&[0.0, 1.0, 1.0, 3.0]));
        let max_down_us = self.choose_value(&[1, 5, 30]) * SECOND_US;
        let disk_loss_share =
            if self.may_exceed_guarantee { 0.04 } else { self.choose_value(&[0.3, 0.9]) };
        let build_plan = |&can_lose_disk| CrashPlan {
            rates,
            max_count: 40,
            end_us: self.duration_us.cast_signed(),
            max_down_us,
            disk_loss_share: if can_lose_disk { disk_loss_share } else { 0.0 },
        };
        can_lose_disk.iter().map(build_plan).collect()
    }

    /// Most channel peers and some other pairs meet again and again. The two sides of a counter
    /// payment meet as it starts.
    fn draw_contacts(&mut self, scenario: &Scenario) -> Vec<Contact> {
        let direct_share = self.choose_value(&[0.5, 1.0, 1.0]);
        let channel_pairs =
            scenario.channels.iter().map(|channel| (channel.node_a, channel.node_b));
        let mut pairs: Vec<_> =
            channel_pairs.filter(|_| self.random.random_bool(direct_share)).collect();
        pairs.extend((0..self.node_count).map(|_| self.draw_pair()));
        let max_up_us = self.choose_value(&[30, 600, 6000]) * SECOND_US;
        let max_down_us = self.choose_value(&[2, 20, 100]) * SECOND_US;
        let mut contacts = Vec::new();
        for (node_a, node_b) in pairs {
            let mut start_us = 0;
            while start_us < self.duration_us {
                let end_us = start_us + self.draw_scale(max_up_us / 30..max_up_us);
                contacts.push(Contact { start_us, end_us, node_a, node_b });
                start_us = end_us + self.draw_scale(100_000..max_down_us);
            }
        }
        for payment in scenario.payments.iter().filter(|payment| payment.method == Method::Invoice)
        {
            let start_us =
                payment.time_us.saturating_sub(scenario.settings.link.setup_us + SECOND_US);
            let end_us = payment.time_us + self.draw_scale(50_000..MAX_TIMEOUT_US);
            contacts.push(Contact {
                start_us,
                end_us,
                node_a: payment.payer,
                node_b: payment.payee,
            });
        }
        contacts
            .iter_mut()
            .for_each(|contact| contact.end_us = contact.end_us.min(self.duration_us));
        contacts
    }

    /// Removes the contacts between two random sides for a while, half of the time for longer than
    /// any timeout.
    fn cut_contacts(&mut self, contacts: Vec<Contact>) -> Vec<Contact> {
        let sides: Vec<bool> = (0..self.node_count).map(|_| self.random.random()).collect();
        let start_us = self.random.random_range(0..self.duration_us);
        let min_us = self.choose_value(&[0, MAX_TIMEOUT_US]);
        let end_us = start_us + min_us + self.draw_scale(SECOND_US..MAX_TIMEOUT_US);
        cut_between_sides(contacts, &sides, start_us..end_us)
    }
}

/// Removes the contacts during `period_us` between nodes that have different `sides`.
pub(super) fn cut_between_sides(
    contacts: Vec<Contact>,
    sides: &[bool],
    period_us: Range<u64>,
) -> Vec<Contact> {
    let cut_contact = |contact: Contact| {
        if sides[contact.node_a as usize] == sides[contact.node_b as usize] {
            return vec![contact];
        }
        vec![
            Contact { end_us: contact.end_us.min(period_us.start), ..contact },
            Contact { start_us: contact.start_us.max(period_us.end), ..contact },
        ]
    };
    contacts.into_iter().flat_map(cut_contact).collect()
}
