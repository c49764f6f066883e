//! Planned channels and their consents, and the status that a kiosk collects.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_ledger::wire::members::Member;
use meshpay_ledger::wire::{Command, Deposit, DepositId, Reply};
use meshpay_node::api::{
    ApiError, CloseMode, MemberStatus, QueryState, Request, Response, TownStatus,
};
use meshpay_protocol::state::{Opening, Party};
use meshpay_protocol::town::Role;
use meshpay_protocol::{Amount, NodeKey};
use meshpay_testnet::{DiskState, NodeIndex, Setup, TestNetwork};

const MINUTE: Duration = Duration::from_secs(60);
const RESIDENT: NodeIndex = 0;
const KIOSK: NodeIndex = 1;
const FUNDS: Amount = Amount(5000);

fn get_key(network: &mut TestNetwork, node: NodeIndex) -> NodeKey {
    network.get_info(node).key
}

fn sync_ledger(network: &mut TestNetwork, node: NodeIndex) {
    network.set_ledger_reachable(node, true);
    network.send_request(node, Request::SyncLedger).unwrap();
}

/// Lists each node under its index and its entry of `roles`, with those of `openings` that are its own.
fn set_roster(network: &mut TestNetwork, version: u64, roles: &[Role], openings: &[Opening]) {
    let members = roles.iter().enumerate().map(|(node, &role)| {
        let key = get_key(network, node);
        let openings = openings.iter().filter(|it| it.find_side(&key).is_some()).cloned().collect();
        Member {
            key,
            version,
            name: node.to_string(),
            role,
            daily_takings: Amount::ZERO,
            openings,
            max_takings: None,
        }
    });
    let command = Command::SetMembers(members.collect());
    network.ledger.apply_command(command).unwrap();
    (0..roles.len()).for_each(|node| sync_ledger(network, node));
}

/// Plans a channel of the resident and the kiosk with `deposits`, in that order.
fn plan_channel(network: &mut TestNetwork, version: u64, deposits: [u64; 2]) -> Opening {
    let [resident, kiosk] =
        [(RESIDENT, NodeKind::Phone), (KIOSK, NodeKind::Kiosk)].map(|(node, kind)| Party {
            key: get_key(network, node),
            kind,
            deposit: Amount(deposits[node]),
        });
    let opening = Opening::new(resident, kiosk, 0);
    set_roster(network, version, &[Role::Resident, Role::Kiosk], std::slice::from_ref(&opening));
    opening
}

fn start_funded_pair(does_kiosk_accept_roster: bool) -> TestNetwork {
    let mut setup = Setup::create(3, &[]);
    setup.configs[KIOSK].accept_roster = does_kiosk_accept_roster;
    let mut network = setup.start();
    for node in [RESIDENT, KIOSK] {
        let (id, account) = (DepositId([node as u8; 16]), get_key(&mut network, node));
        network.ledger.deposit(Deposit { id, account, amount: FUNDS }).unwrap();
    }
    network
}

/// Makes `node` propose a channel to the other one of the pair.
fn propose_channel(network: &mut TestNetwork, node: NodeIndex, deposits: [u64; 2]) {
    let (peer, [deposit, peer_deposit]) =
        (network.get_address(1 - node), [node, 1 - node].map(|end| Amount(deposits[end])));
    network
        .send_request(node, Request::OpenChannel { peer, deposit, peer_deposit, is_private: false })
        .unwrap();
}

fn accept_channel(
    network: &mut TestNetwork,
    node: NodeIndex,
    opening: &Opening,
) -> Result<(), ApiError> {
    network
        .send_request(node, Request::AcceptPlannedChannels { ids: vec![opening.to_channel_id()] })
        .map(drop)
}

/// Returns the accounts of the resident and the kiosk, after several ledger syncs of each.
fn settle_accounts(network: &mut TestNetwork) -> [u64; 2] {
    network.advance_time(10 * MINUTE);
    [RESIDENT, KIOSK]
        .map(|node| get_key(network, node))
        .map(|key| network.ledger.get_balance(&key).0)
}

#[test]
fn wallet_deposits_nothing_until_its_user_accepts_and_the_consent_survives_a_restart() {
    let mut network = start_funded_pair(false);
    let opening = plan_channel(&mut network, 1, [3000, 1000]);
    propose_channel(&mut network, RESIDENT, [3000, 1000]);
    assert_eq!(settle_accounts(&mut network), [5000, 5000]);
    accept_channel(&mut network, KIOSK, &opening).unwrap();
    network.restart_node(KIOSK, DiskState::Intact);
    assert_eq!(settle_accounts(&mut network), [2000, 4000]);
}

#[test]
fn consent_does_not_cover_the_deposits_of_a_later_roster() {
    let mut network = start_funded_pair(false);
    let seen = plan_channel(&mut network, 1, [3000, 1000]);
    accept_channel(&mut network, RESIDENT, &seen).unwrap();
    plan_channel(&mut network, 2, [4000, 1000]);
    propose_channel(&mut network, KIOSK, [4000, 1000]);
    assert_eq!(settle_accounts(&mut network), [5000, 5000]);
    let expected_error = ApiError::UnplannedChannel(seen.to_channel_id());
    assert_eq!(accept_channel(&mut network, RESIDENT, &seen), Err(expected_error));
}

#[test]
fn kiosk_that_accepts_the_roster_accepts_only_its_exact_deposits() {
    let mut network = start_funded_pair(true);
    plan_channel(&mut network, 1, [3000, 1000]);
    assert_eq!(settle_accounts(&mut network), [5000, 5000]);
    for deposits in [[3000, 1001], [2999, 1000]] {
        propose_channel(&mut network, RESIDENT, deposits);
        assert_eq!(settle_accounts(&mut network), [5000, 5000]);
    }
    propose_channel(&mut network, RESIDENT, [3000, 1000]);
    assert_eq!(settle_accounts(&mut network), [2000, 4000]);
}

#[test]
fn private_channel_without_an_own_deposit_needs_a_consent() {
    let mut network = start_funded_pair(false);
    let opening = Opening { is_private: true, ..plan_channel(&mut network, 1, [3000, 0]) };
    set_roster(&mut network, 2, &[Role::Resident, Role::Kiosk], std::slice::from_ref(&opening));
    let (peer, deposit, peer_deposit) = (network.get_address(KIOSK), Amount(3000), Amount::ZERO);
    let request = Request::OpenChannel { peer, deposit, peer_deposit, is_private: true };
    network.send_request(RESIDENT, request).unwrap();
    assert_eq!(settle_accounts(&mut network), [5000, 5000]);
    accept_channel(&mut network, KIOSK, &opening).unwrap();
    assert_eq!(settle_accounts(&mut network), [2000, 5000]);
}

#[test]
fn withdrawing_a_proposal_revokes_the_consent() {
    let mut network = start_funded_pair(false);
    let opening = plan_channel(&mut network, 1, [3000, 1000]);
    accept_channel(&mut network, RESIDENT, &opening).unwrap();
    propose_channel(&mut network, RESIDENT, [3000, 1000]);
    let request =
        Request::CloseChannel { id: opening.to_channel_id(), mode: CloseMode::Cooperative };
    network.send_request(RESIDENT, request).unwrap();
    propose_channel(&mut network, KIOSK, [3000, 1000]);
    assert_eq!(settle_accounts(&mut network), [5000, 5000]);
}

#[test]
fn consent_is_revoked_without_an_error_before_the_peer_has_proposed() {
    let mut network = start_funded_pair(false);
    let opening = plan_channel(&mut network, 1, [3000, 1000]);
    accept_channel(&mut network, KIOSK, &opening).unwrap();
    let request =
        Request::CloseChannel { id: opening.to_channel_id(), mode: CloseMode::Cooperative };
    let response = network.send_request(KIOSK, request);
    assert!(matches!(response, Ok(Response::Withdrawn(_))), "{response:?}");
    propose_channel(&mut network, RESIDENT, [3000, 1000]);
    assert_eq!(settle_accounts(&mut network), [5000, 5000]);
}

#[test]
fn replayed_roster_does_not_replace_a_later_one() {
    let mut network = start_funded_pair(false);
    let later = plan_channel(&mut network, 2, [4000, 1000]);
    plan_channel(&mut network, 1, [3000, 1000]);
    let Ok(Reply::Members(members)) = network.ledger.apply_command(Command::ListMembers(None))
    else {
        panic!("expected the members");
    };
    assert_eq!(
        Vec::from_iter(members.into_iter().map(|it| it.member.openings)),
        [[later.clone()], [later]]
    );
}

fn get_town_status(network: &mut TestNetwork, kiosk: NodeIndex) -> TownStatus {
    let Ok(Response::TownStatus(status)) = network.send_request(kiosk, Request::GetTownStatus)
    else {
        panic!("expected the town's status");
    };
    status
}

/// Runs one whole round at `kiosk`, and returns the members by their node index.
fn run_round(
    network: &mut TestNetwork,
    kiosk: NodeIndex,
) -> impl Fn(NodeIndex) -> MemberStatus + use<> {
    network.advance_time(MINUTE / 2);
    network
        .wait_until("the round ends", |it| get_town_status(it, kiosk).remaining_query_count == 0);
    let members = get_town_status(network, kiosk).members;
    move |node| members.iter().find(|it| it.entry.name == node.to_string()).unwrap().clone()
}

fn set_sharing(network: &mut TestNetwork, node: NodeIndex, is_enabled: bool) {
    network.send_request(node, Request::SetFillLevelSharing { is_enabled }).unwrap();
}

/// Starts a line of a resident, three kiosks and a vendor, and ends the internet.
fn start_line_in_storm() -> TestNetwork {
    let mut network = Setup::create_line(5).start();
    set_roster(
        &mut network,
        1,
        &[Role::Resident, Role::Kiosk, Role::Kiosk, Role::Kiosk, Role::Vendor],
        &[],
    );
    (0..5).for_each(|node| network.set_ledger_reachable(node, false));
    network
}

#[test]
fn vendor_reports_a_rounded_fill_level_only_while_it_shares_it() {
    let mut network = start_line_in_storm();
    network.pay_invoice(RESIDENT, 4, 7500);
    for (is_shared, expected_percent) in [(false, None), (true, Some(80)), (false, None)] {
        set_sharing(&mut network, 4, is_shared);
        let status = run_round(&mut network, KIOSK);
        assert_eq!(status(4).state, QueryState::Answered);
        assert_eq!(status(4).record.unwrap().0.fill_percent, expected_percent);
        assert_eq!(status(3).record.unwrap().0.relay_counts.received, 1);
    }
}

#[test]
fn vendor_is_full_once_sales_have_taken_the_room_beside_its_reservations() {
    let mut network = start_line_in_storm();
    set_sharing(&mut network, 4, true);
    network.open_reservation(RESIDENT, 4, 2000);
    let measure_fill_percent =
        |network: &mut TestNetwork| run_round(network, KIOSK)(4).record.unwrap().0.fill_percent;
    assert_eq!(measure_fill_percent(&mut network), Some(50));
    let room = network.list_channels(4)[0].peer_balance;
    network.pay_invoice(3, 4, room.0);
    assert_eq!(measure_fill_percent(&mut network), Some(100));
}

#[test]
fn kiosk_reports_only_its_recent_locks() {
    let mut network = start_line_in_storm();
    (0..90).for_each(|_| drop(network.pay_invoice(2, 4, 1)));
    assert_eq!(run_round(&mut network, KIOSK)(3).record.unwrap().0.relay_counts.received, 50);
}

#[test]
fn vendor_answers_no_kiosk_that_its_directory_lacks() {
    let mut setup = Setup::create_line(3);
    setup.configs[KIOSK].is_gateway = false;
    let mut network = setup.start();
    set_roster(&mut network, 1, &[Role::Vendor], &[]);
    set_sharing(&mut network, 0, true);
    network.set_ledger_reachable(0, false);
    let key = get_key(&mut network, KIOSK);
    let (name, role, daily_takings) = ("1".to_owned(), Role::Kiosk, Amount::ZERO);
    let member = Member {
        key,
        version: 1,
        name,
        role,
        daily_takings,
        openings: Vec::new(),
        max_takings: None,
    };
    network.ledger.apply_command(Command::SetMembers(vec![member])).unwrap();
    sync_ledger(&mut network, KIOSK);
    assert_eq!(run_round(&mut network, KIOSK)(0).state, QueryState::Unanswered);
    sync_ledger(&mut network, 0);
    assert_eq!(run_round(&mut network, KIOSK)(0).state, QueryState::Answered);
}

#[test]
fn restarted_kiosk_keeps_the_directory_and_one_with_an_empty_disk_still_answers() {
    let mut network = start_line_in_storm();
    network.restart_node(KIOSK, DiskState::Intact);
    network.restart_node(2, DiskState::Empty);
    network.stop_node(3);
    let status = run_round(&mut network, KIOSK);
    let expected_states = [QueryState::Answered, QueryState::Unreachable, QueryState::Unanswered];
    assert_eq!([2, 3, 4].map(|node| status(node).state), expected_states);
}

#[test]
fn kiosk_that_has_just_booted_reports_no_running_kiosk_as_unreachable() {
    for (stopped_kiosk, last_state) in
        [(None, QueryState::Answered), (Some(3), QueryState::Unreachable)]
    {
        let mut network = start_line_in_storm();
        stopped_kiosk.into_iter().for_each(|kiosk| network.stop_node(kiosk));
        network.advance_time(5 * MINUTE);
        network.restart_node(KIOSK, DiskState::Intact);
        let states = list_kiosk_states(&mut network);
        assert_eq!(states[1..], [QueryState::Unknown; 2]);
        network.wait_until("the round ends", |network| {
            let states = list_kiosk_states(network);
            let running_states = &states[..stopped_kiosk.map_or(3, |_| 2)];
            assert!(
                !running_states.contains(&QueryState::Unreachable),
                "a running kiosk is unreachable"
            );
            get_town_status(network, KIOSK).remaining_query_count == 0
        });
        assert_eq!(list_kiosk_states(&mut network)[1..], [QueryState::Answered, last_state]);
    }
}

/// The states that the first kiosk of the line reports, in the order of the line.
fn list_kiosk_states(network: &mut TestNetwork) -> Vec<QueryState> {
    let mut members = get_town_status(network, KIOSK).members;
    members.sort_by(|first, second| first.entry.name.cmp(&second.entry.name));
    members.iter().filter(|it| it.entry.role == Role::Kiosk).map(|it| it.state).collect()
}

/// The kiosk that asks has a single link, which thus carries every query and reply.
#[test]
#[ignore = "slow"]
fn round_over_300_kiosks_and_100_vendors_takes_under_one_percent_of_a_link() {
    const KIOSK_COUNT: usize = 300;
    const VENDOR_COUNT: usize = 100;
    const ROW_LENGTH: usize = 30;
    const MAX_BYTES_PER_S: usize = 250_000 / 8 / 100;
    let vendor_links =
        Vec::from_iter((0..VENDOR_COUNT).map(|index| [KIOSK_COUNT + index, 3 * index + 1]));
    let mut setup = Setup::create(KIOSK_COUNT + VENDOR_COUNT, &vendor_links);
    let roles = [vec![Role::Kiosk; KIOSK_COUNT], vec![Role::Vendor; VENDOR_COUNT]].concat();
    for (config, role) in setup.configs.iter_mut().zip(&roles) {
        config.kind = if *role == Role::Kiosk { NodeKind::Kiosk } else { NodeKind::Phone };
    }
    let rows = (1..KIOSK_COUNT).filter(|node| node % ROW_LENGTH > 0).map(|node| [node - 1, node]);
    let columns = (ROW_LENGTH + 1..KIOSK_COUNT).map(|node| [node - ROW_LENGTH, node]);
    setup.links = rows.chain(columns).chain(vendor_links).collect();
    let trunks = setup.links.iter().filter(|ends| ends[0] < KIOSK_COUNT && ends[0] + 1 == ends[1]);
    let deposits = setup.channels[0].deposits;
    setup
        .channels
        .extend(trunks.map(|&nodes| meshpay_ledger::provision::ChannelPlan::new(nodes, deposits)));
    let mut network = setup.start();
    set_roster(&mut network, 1, &roles, &[]);
    (0..roles.len()).for_each(|node| network.set_ledger_reachable(node, false));
    network.advance_time(5 * MINUTE);

    let stopped_kiosks = [3, KIOSK_COUNT - 1];
    let stopped_nodes = stopped_kiosks.into_iter().chain((KIOSK_COUNT..roles.len()).step_by(10));
    stopped_nodes.clone().for_each(|node| network.stop_node(node));
    let (mut byte_counts, mut detection_times_s) = (Vec::new(), [None; 2]);
    let members = loop {
        let TownStatus { members, remaining_query_count } = get_town_status(&mut network, 0);
        if remaining_query_count == 0 {
            break members;
        }
        for (kiosk, time_s) in stopped_kiosks.iter().zip(&mut detection_times_s) {
            let member = members.iter().find(|it| it.entry.name == kiosk.to_string()).unwrap();
            *time_s =
                time_s.or((member.state == QueryState::Unreachable).then_some(byte_counts.len()));
        }
        byte_counts.push(network.get_link_byte_count([0, 1]));
        network.advance_time(Duration::from_secs(1));
    };
    let max_rate = byte_counts.windows(61).map(|it| (it[60] - it[0]) / 60).max().unwrap();
    let (duration_s, byte_count) =
        (byte_counts.len(), byte_counts.last().unwrap() - byte_counts[0]);
    eprintln!(
        "{byte_count} B in {duration_s} s, at most {max_rate} B/s; detected after {detection_times_s:?} s"
    );
    let answer_count = members.iter().filter(|it| it.state == QueryState::Answered).count();
    assert_eq!(answer_count, roles.len() - stopped_nodes.count());
    assert!(max_rate < MAX_BYTES_PER_S, "the busiest minute has {max_rate} B/s");
    assert!(detection_times_s[0].is_some_and(|time_s| time_s < 60));
}
