//! Fuzzes the target that `MESHPAY_FUZZ_TARGET` names. It writes the target's seeds to
//! `lab/fuzz/corpus/NAME`, relative to the working directory.

#![no_main]

use std::path::Path;
use std::sync::LazyLock;

use meshpay_conformance::fuzz::{TARGETS, Target, find_target};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = std::env::var("MESHPAY_FUZZ_TARGET").unwrap_or_default();
    find_target(&name).unwrap_or_else(|| {
        let names = TARGETS.map(|target| target.name).join(", ");
        eprintln!("MESHPAY_FUZZ_TARGET is {name:?}; expected one of {names}");
        std::process::exit(2)
    })
});

fn write_seeds() -> std::io::Result<()> {
    let directory = Path::new("lab/fuzz/corpus").join(TARGET.name);
    std::fs::create_dir_all(&directory)?;
    for (index, seed) in (TARGET.list_seeds)().into_iter().enumerate() {
        std::fs::write(directory.join(format!("seed-{index}")), seed)?;
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(init: write_seeds().expect("lab/fuzz/corpus is writable"), |input: &[u8]| {
    (TARGET.run)(input);
});
