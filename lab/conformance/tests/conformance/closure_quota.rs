//! A stranger's requests to close payments that never existed. The test drives one engine directly,
//! since a `World` is too slow for that many steps.

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind, Now, Timestamp};
use meshpay_protocol::state::BootNonce;
use meshpay_protocol::{
    Admission, Context, Effect, Engine, EngineConfig, Identity, LockOffer, MemoryStore, Message,
    PaymentId, ReleaseCause,
};

struct AdmitAll;

impl Admission for AdmitAll {
    fn admit(&self, _: &LockOffer) -> Result<Duration, ReleaseCause> {
        Ok(Duration::ZERO)
    }

    fn is_reachable(&self, _: Address) -> bool {
        true
    }

    fn is_partitioned(&self) -> bool {
        false
    }
}

fn create_context(store: &MemoryStore, uptime_s: u64) -> Context<'_> {
    let now = Now { monotonic: Instant(0) + Duration::from_secs(uptime_s), wall: Timestamp(0) };
    Context { now, store, admission: &AdmitAll }
}

/// Boots an engine, and sends it 1,100 requests every 600 s. Returns how many it grants in each round.
fn flood_one_boot(store: &mut MemoryStore, rounds: std::ops::Range<u64>) -> Vec<usize> {
    let [identity, stranger] = [1, 2].map(|seed| Identity::from_seed(&[seed; 32]));
    let config = EngineConfig {
        kind: NodeKind::Phone,
        fees: Default::default(),
        slot_count: 1,
        funding: Default::default(),
        grace_period: None,
        record_history: false,
        experiments: Default::default(),
    };
    let list = Default::default();
    let mut engine =
        Engine::boot(create_context(store, 0), config, identity, list, [0; 32]).unwrap();
    let counts = rounds.map(|round| {
        let context = create_context(store, round * 600);
        for index in round * 1100..(round + 1) * 1100 {
            let payment_id = PaymentId(u128::from(index).to_le_bytes());
            let message = Message::ClosePayment { payment_id, payer_locator: Vec::new() };
            engine.handle_message(context, stranger.key(), BootNonce([0; 8]), message).unwrap();
        }
        let batch = engine.begin_commit(context).unwrap();
        store.apply(&batch);
        engine.finish_commit();
        std::iter::from_fn(|| engine.poll_effect())
            .filter(|it| matches!(it, Effect::Send(_)))
            .count()
    });
    counts.collect()
}

#[test]
fn closures_past_the_quota_get_one_record_a_minute_also_after_a_reboot() {
    let mut store = MemoryStore::default();
    let counts = flood_one_boot(&mut store, 0..67);
    assert_eq!([counts[0], counts[62], counts[66]], [1025, 1025, 10]);
    assert_eq!(flood_one_boot(&mut store, 200..202), [1025, 10]);
}

/// A known issue: the quota lowers the rate of new records, and does not limit their total.
#[test]
#[should_panic(expected = "the stranger still adds records")]
fn closures_past_the_quota_get_no_record() {
    let counts = flood_one_boot(&mut MemoryStore::default(), 0..67);
    assert_eq!(counts[66], 0, "the stranger still adds records");
}
