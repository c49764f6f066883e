//! Targets for the protocol and the ledger. Where a signature or checksum would stop a mutated
//! input, the target also computes a valid one, as a dishonest sender can.

use std::sync::LazyLock;

use bech32::{Bech32m, Hrp};
use meshpay_base::NodeKind;
use meshpay_ledger::wire::{Request, WIRE_VERSION};
use meshpay_protocol::codec::{decode, decode_versioned, encode, encode_versioned};
use meshpay_protocol::envelope::Sealer;
use meshpay_protocol::ledger::{Action, ChannelList, Signed, Submission, SyncNonce, SyncRequest};
use meshpay_protocol::state::{BootNonce, Operation, OperationList};
use meshpay_protocol::text::{self, Contact, Invoice};
use meshpay_protocol::{
    Amount, Identity, InvoiceId, Message, Receipt, ReleaseCause, ReleaseReason,
};

use super::{Target, encode_record, iter_records};
use crate::{Forgery, NodeIndex, START, Setup, World};

const DISHONEST: NodeIndex = 0;
const RELAY: NodeIndex = 1;
const PATH: [NodeIndex; 3] = [DISHONEST, RELAY, 2];

/// The relay holds locks of both kinds that it offered the dishonest node, and that it took from it.
fn create_world() -> World {
    static WORLD: LazyLock<World> = LazyLock::new(|| {
        let mut world = World::new(&Setup::build_line(PATH.len()));
        world.reserve(&PATH, 10);
        world.reserve(&[RELAY, DISHONEST], 10);
        world.reserve(&[DISHONEST, RELAY], 10);
        world.deliver_all();
        world.make_dishonest(DISHONEST);
        world.pay(&PATH, 10);
        world.pay(&[RELAY, DISHONEST], 20);
        world.deliver_channel_messages();
        world
    });
    WORLD.clone_with_empty_cache()
}

/// Messages from an authenticated channel peer.
pub(super) const MESSAGE: Target = Target {
    name: "message",
    run: |input| {
        let messages =
            iter_records(input).take(8).filter_map(|(_, bytes)| decode::<Message>(bytes).ok());
        let (mut world, mut is_accepted) = (create_world(), false);
        for message in messages {
            assert_eq!(decode(&encode(&message)).as_ref(), Ok(&message));
            world.deliver_forged(DISHONEST, RELAY, message);
            world.deliver_matching(|packet| !packet.involves(DISHONEST));
            is_accepted = true;
        }
        assert_eq!(world.check_invariants(), Ok(()));
        is_accepted
    },
    list_seeds: || {
        let (mut world, mut seeds) = (create_world(), Vec::new());
        let certificate = world
            .get_ledger()
            .list_channels(&world.get_identity(RELAY).key())
            .remove(0)
            .certificate;
        seeds.push(encode_record(0, &encode(&Message::Certificate(Box::new(certificate)))));
        world.pay_by_voucher([DISHONEST, RELAY], 3, None);
        world.pay_by_voucher([RELAY, DISHONEST], 3, None);
        for _ in 0..2 {
            while !world.get_packets().is_empty() {
                let packet = world.remove_packet(0);
                seeds.push(encode_record(0, &encode(packet.get_message())));
                world.deliver(&packet);
            }
            world.start_payment([DISHONEST, RELAY], 1, None);
            world.close_reservation(DISHONEST, 2);
            world.wipe(DISHONEST);
        }
        seeds
    },
};

/// Lists that a channel peer signs. Afterwards no honest node may have lost money.
pub(super) const SIGNED_LIST: Target = Target {
    name: "signed-list",
    run: |input| {
        let mut world = create_world();
        let version = world.get_channel(RELAY, DISHONEST).version;
        for (tag, bytes) in iter_records(input).take(4) {
            let Ok(list) = decode::<OperationList>(bytes) else { continue };
            let newest = world.list_evidence(DISHONEST, RELAY).len() - 1;
            let forgeries = [Forgery::Concurrent, Forgery::Countersigning, Forgery::Resume(newest)];
            world.deliver_forged_list([DISHONEST, RELAY], forgeries[usize::from(tag) % 3], &list);
            world.deliver_matching(|packet| !packet.involves(DISHONEST));
        }
        let is_accepted = world.get_channel(RELAY, DISHONEST).version > version;
        if is_accepted {
            world.assert_heals();
        }
        is_accepted
    },
    list_seeds: || {
        let world = create_world();
        let reason = ReleaseReason::Clear { cause: ReleaseCause::Aborted, hop_count: 0 };
        let paths = [&PATH[..], &PATH[..2], &[DISHONEST, RELAY, DISHONEST, RELAY]];
        let adds = paths.map(|path| Operation::Add(world.forge_lock(path, 5, 1).0));
        let lists = [
            adds.to_vec(),
            vec![Operation::Release { index: 1, reason }, Operation::Close],
            vec![Operation::AddFunding(world.list_funding_locks(DISHONEST, RELAY).remove(0).lock)],
            vec![Operation::End { index: 0, claim: None, reason: Some(reason) }],
            vec![Operation::Fence(BootNonce([1; 8]))],
        ];
        let records = lists.map(|list| encode_record(0, &encode(&list)));
        records.iter().cloned().chain([records.concat()]).collect()
    },
};

const PLAINTEXT: &[u8] = b"plaintext";

fn create_sealer(seed: u8) -> (Identity, Sealer) {
    let identity = Identity::from_seed(&[seed; 32]);
    (identity.clone(), Sealer::new(identity, BootNonce([seed; 8])))
}

/// No change to an envelope gives another plaintext, sender or boot.
pub(super) const ENVELOPE: Target = Target {
    name: "envelope",
    run: |input| {
        let ((sender, _), (_, sealer)) = (create_sealer(1), create_sealer(2));
        let Ok(opened) = sealer.open(sender.address(), Some(sender.key()), input) else {
            return false;
        };
        assert_eq!(
            (opened.sender, opened.boot_nonce, &opened.plaintext[..]),
            (sender.key(), BootNonce([1; 8]), PLAINTEXT)
        );
        true
    },
    list_seeds: || {
        let ((_, mut sealer), (receiver, _)) = (create_sealer(1), create_sealer(2));
        [false, true]
            .map(|include_key| sealer.seal(&receiver.key(), PLAINTEXT, include_key).unwrap())
            .to_vec()
    },
};

/// Whether `text` parses. If so, printing and parsing again gives the same value.
fn check_text(text: &str) -> bool {
    fn check<T: std::str::FromStr + ToString + PartialEq>(text: &str) -> bool {
        let Ok(value) = text.parse::<T>() else { return false };
        assert!(value.to_string().parse::<T>().is_ok_and(|again| again == value));
        true
    }
    let is_target = check::<Contact>(text) | check::<Invoice>(text);
    assert_eq!(text.parse::<text::Target>().is_ok(), is_target);
    is_target | check::<Receipt>(text)
}

/// Addresses, invoices and receipts: the input as text, and as content under a valid checksum.
pub(super) const TEXT: Target = Target {
    name: "text",
    run: |input| {
        let encoded = ["mpa", "mpi", "mpr"]
            .map(|prefix| bech32::encode::<Bech32m>(Hrp::parse_unchecked(prefix), input).ok());
        let texts = encoded.iter().flatten().map(String::as_str).chain(str::from_utf8(input));
        texts.filter(|text| check_text(text)).count() > 0
    },
    list_seeds: || {
        let world = create_world();
        let identity = world.get_identity(RELAY);
        let payee = Contact {
            key: identity.key(),
            kind: NodeKind::Kiosk,
            locator: vec![1; 4],
            hints: vec![2; 40],
        };
        let receipt = Receipt::sign(identity, world.forge_lock(&PATH[..2], 10, 1).1);
        let invoice = Invoice {
            payee: payee.clone(),
            id: InvoiceId([3; 8]),
            amount: Amount(250),
            expires_at: START,
            memo: "água".to_owned(),
            original: None,
        };
        let replacement = Invoice { original: Some(InvoiceId([4; 8])), ..invoice.clone() };
        let texts =
            [payee.to_string(), invoice.to_string(), replacement.to_string(), receipt.to_string()];
        texts
            .into_iter()
            .flat_map(|text| [bech32::decode(&text).unwrap().1, text.into_bytes()])
            .collect()
    },
};

/// The channel list file.
pub(super) const CHANNEL_LIST: Target = Target {
    name: "channel-list",
    run: |input| {
        let Ok(list) = ChannelList::decode(input) else { return false };
        assert_eq!(list.ledger_time, START, "the checksum let a changed list through");
        assert_eq!(ChannelList::decode(&list.encode()), Ok(list));
        true
    },
    list_seeds: || {
        let mut world = create_world();
        world.close_channel(RELAY, DISHONEST, true);
        let build_seed = |_| {
            world.pass_sync_interval();
            let channels = world.get_ledger().list_channels(&world.get_identity(RELAY).key());
            ChannelList { ledger_time: START, channels, ..ChannelList::default() }.encode()
        };
        (0..2).map(build_seed).collect()
    },
};

/// Syncs of a dishonest party. Afterwards no honest node may have lost money.
pub(super) const LEDGER_REQUEST: Target = Target {
    name: "ledger-request",
    run: |input| {
        let Ok(Request::SyncRequest(sync_request)) = decode_versioned(WIRE_VERSION, input) else {
            return false;
        };
        let mut world = create_world();
        let before = world.get_ledger().clone();
        let view = world.submit_actions(DISHONEST, sync_request.body.actions);
        if *world.get_ledger() != before {
            world.assert_heals();
        }
        view.rejections.is_empty()
    },
    list_seeds: || {
        let world = create_world();
        let (lock, _, proof) = world.forge_lock(&PATH, 5, 1);
        let channel = world.get_channel(DISHONEST, RELAY).id;
        let build_seed = |evidence: &meshpay_protocol::state::SignedState| {
            let offered =
                [(); 2].map(|()| vec![meshpay_protocol::state::Operation::Add(lock.clone())]);
            let submission = Box::new(Submission { offered, ..Submission::new(evidence.clone()) });
            let actions = vec![
                Action::Submit { channel, submission },
                Action::FileProof { condition: lock.condition, proof: proof.clone() },
            ];
            let sync_request = Signed::sign(
                world.get_identity(DISHONEST),
                SyncRequest::new(SyncNonce([0; 16]), actions),
            );
            encode_versioned(WIRE_VERSION, &Request::SyncRequest(sync_request))
        };
        world.list_evidence(DISHONEST, RELAY).into_iter().map(build_seed).collect()
    },
};
