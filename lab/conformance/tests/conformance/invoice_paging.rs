//! Only the last page of the invoices is short.

use std::time::Duration;

use meshpay_base::{Instant, NodeKind, Now, Timestamp};
use meshpay_conformance::AdmitAll;
use meshpay_protocol::limits::RETAINED_INVOICE_COUNT;
use meshpay_protocol::{Amount, Context, Engine, EngineConfig, FeePolicy, Identity, MemoryStore};

const LIFETIME: Duration = Duration::from_secs(600);

fn create_context(store: &MemoryStore) -> Context<'_> {
    let now = Now { monotonic: Instant(0), wall: Timestamp(0) };
    Context { now, store, admission: &AdmitAll { is_reachable: true } }
}

#[test]
fn page_is_full_while_the_pruning_of_an_invoice_is_not_durable() {
    let (mut store, identity) = (MemoryStore::default(), Identity::from_seed(&[1; 32]));
    let (funding, experiments, list) = Default::default();
    let config = EngineConfig {
        slot_count: 1,
        funding,
        kind: NodeKind::Phone,
        fees: FeePolicy { base_cents: 0, rate_ppm: 0 },
        grace_period: None,
        record_history: false,
        experiments,
    };
    let mut engine = Engine::boot(create_context(&store), config, identity, list, [2; 32]).unwrap();
    let create_cancelled_invoice = |engine: &mut Engine, context: Context<'_>| {
        let result = engine.create_invoice(context, Amount(1), String::new(), LIFETIME);
        engine.cancel_invoice(context, result.unwrap().id);
    };
    engine.create_invoice(create_context(&store), Amount(1), String::new(), LIFETIME).unwrap();
    for _ in 1..RETAINED_INVOICE_COUNT {
        create_cancelled_invoice(&mut engine, create_context(&store));
    }
    let batch = engine.begin_commit(create_context(&store)).unwrap();
    store.apply(&batch);
    engine.finish_commit();
    // Invoice 0 is open and stays. Invoice 1 is pruned.
    for _ in 0..2 {
        create_cancelled_invoice(&mut engine, create_context(&store));
    }
    let page = engine.list_invoices(create_context(&store), Some(3), 2).unwrap();
    assert_eq!(Vec::from_iter(page.iter().map(|(record, _)| record.sequence)), [2, 0]);
}
