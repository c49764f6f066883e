//! Every fuzz target on its seeds and on seeded mutations of them. `PROPTEST_CASES` lengthens this.

use meshpay_conformance::fuzz::TARGETS;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::{RngSeed, TestRunner};

/// At one position, removes up to 3 bytes and inserts others.
type Edit = (Index, usize, Vec<u8>);

fn generate_edit() -> impl Strategy<Value = Edit> {
    let boundary_values: &[&[u8]] = &[&[0], &[0xff; 9], b"-1", b"1e308", b"NaN", b"\n", b","];
    prop_oneof![
        4 => (any::<Index>(), Just(1), any::<u8>().prop_map(|byte| vec![byte])),
        1 => (any::<Index>(), 0..4usize, prop::collection::vec(any::<u8>(), 0..4)),
        1 => (any::<Index>(), 0..4usize, select(boundary_values).prop_map(<[u8]>::to_vec)),
    ]
}

#[test]
fn every_target_accepts_its_seeds_and_rejects_an_empty_input() {
    for target in TARGETS {
        let seeds = (target.list_seeds)();
        assert!(!seeds.is_empty() && !(target.run)(&[]), "{}", target.name);
        for (index, seed) in seeds.iter().enumerate() {
            assert!((target.run)(seed), "{} rejects seed {index}", target.name);
        }
    }
}

#[test]
fn no_target_panics_on_a_mutated_seed() {
    for target in TARGETS {
        let config = ProptestConfig {
            rng_seed: RngSeed::Fixed(1),
            failure_persistence: None,
            ..ProptestConfig::default()
        };
        let edits = prop::collection::vec(generate_edit(), 1..4);
        let result = TestRunner::new(config).run(
            &(select((target.list_seeds)()), edits),
            |(mut input, edits)| {
                for (index, removed_count, inserted) in edits {
                    let start = index.index(input.len() + 1);
                    input.splice(start..(start + removed_count).min(input.len()), inserted);
                }
                (target.run)(&input);
                Ok(())
            },
        );
        assert!(result.is_ok(), "{}: {result:?}", target.name);
    }
}
