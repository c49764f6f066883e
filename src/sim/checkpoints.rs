//! The directory `checkpoint` of a long run: the last state, and the records before it.
//!
//! Each interval between two checkpoints has its records in a subdirectory that is named after its
//! start. `state` is replaced only once the records before it are durable.

use std::fs::{self, File};
use std::hash::{Hash, Hasher};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::JoinHandle;

use anyhow::{Context, bail, ensure};
use meshpay_history::{Reader, Record, Writer};
use meshpay_protocol::codec::{Digest, encode, hash};
use meshpay_report::Recorder;
use meshpay_scenario::{Contacts, SECOND_US, Scenario};
use meshpay_sim::town::{Checkpoint, TownOptions};

use crate::console::print_diagnostic;

const DIRECTORY_NAME: &str = "checkpoint";
/// Shows that a run has created the directory, which the run's end deletes.
const MARKER_NAME: &str = ".sim-run";
const STATE_NAME: &str = "state";
/// In the directory of a complete interval: the start of the next one.
const END_NAME: &str = "end";

const BATCH_RECORD_COUNT: usize = 4096;
/// A run that is this many batches ahead of the disk waits for it.
const QUEUE_BATCH_COUNT: usize = 256;

/// Returns a hash of everything that a resumed run must share with the interrupted one.
pub fn compute_run_id(scenario: &Scenario, options: &TownOptions) -> Digest {
    let Scenario { settings, channels, contacts, payments, faults, past_purchases, .. } = scenario;
    let contacts = match contacts {
        Contacts::Stored(contacts) => {
            let mut hasher = crc32fast::Hasher::new();
            for contact in contacts {
                (contact.start_us, contact.end_us, contact.node_a, contact.node_b)
                    .hash(&mut hasher);
            }
            hasher.finish().to_string()
        }
        generated => format!("{generated:?}"),
    };
    let kinds = Vec::from_iter(scenario.nodes.iter().map(|node| node.kind));
    let ledger = (&scenario.uplinks, &scenario.account_balances);
    let inputs = (settings, kinds, channels, contacts, payments, faults, past_purchases, ledger);
    let (version, seed) = (env!("CARGO_PKG_VERSION"), options.engine.seed);
    let node_options = (&options.config, options.has_random_batteries);
    hash("simulated-run", &format!("{version} {seed} {node_options:?} {inputs:?}"))
}

/// Reads the checkpoint of the run `run_id` in `output_directory`, and gives `recorder` the records
/// before it.
pub fn read_checkpoint(
    output_directory: &Path,
    run_id: Digest,
    recorder: &mut Recorder,
) -> anyhow::Result<Checkpoint> {
    let directory = output_directory.join(DIRECTORY_NAME);
    let path = directory.join(STATE_NAME);
    let bytes = fs::read(&path).with_context(|| format!("no checkpoint at {}", path.display()))?;
    let (content, checksum) = bytes.split_last_chunk().unwrap_or((&[], &[1; 4]));
    ensure!(crc32fast::hash(content).to_le_bytes() == *checksum, "{} is damaged", path.display());
    let (stored_id, checkpoint): (Digest, Checkpoint) = postcard::from_bytes(content)
        .with_context(|| format!("{} is from another version", path.display()))?;
    ensure!(
        stored_id == run_id,
        "{} is from another scenario, other options or another version",
        path.display()
    );
    let mut start_us = 0;
    while start_us < checkpoint.get_time_us() {
        let interval_directory = directory.join(start_us.to_string());
        for record in Reader::open(&interval_directory)? {
            recorder.push(record?);
        }
        let end_path = interval_directory.join(END_NAME);
        let end_us = fs::read_to_string(&end_path).ok().and_then(|text| text.parse().ok());
        start_us = (end_us.filter(|&end_us| end_us > start_us))
            .with_context(|| format!("{} is damaged", end_path.display()))?;
    }
    let time_s = checkpoint.get_time_us().unsigned_abs() / SECOND_US;
    print_diagnostic(format!("Resuming at {time_s} s, where every device reboots"));
    Ok(checkpoint)
}

enum Item {
    Records(Vec<Record>),
    Checkpoint(Box<Checkpoint>),
}

/// Writes records and checkpoints on a background thread. A failed write is reported at once and
/// ends the checkpoints, but not the run.
pub struct CheckpointWriter {
    directory: PathBuf,
    batch: Vec<Record>,
    sender: SyncSender<Item>,
    thread: JoinHandle<()>,
}

impl CheckpointWriter {
    /// Continues the checkpoints of a run that was resumed at `resume_us`, or starts those of a new one.
    pub fn start(
        output_directory: &Path,
        run_id: Digest,
        resume_us: Option<i64>,
    ) -> anyhow::Result<Self> {
        let directory = output_directory.join(DIRECTORY_NAME);
        let has_entry = directory.read_dir().is_ok_and(|mut entries| entries.next().is_some());
        ensure!(
            !has_entry || resume_us.is_some() || directory.join(MARKER_NAME).exists(),
            "{} exists and is not from a run, which would delete it; move it, or pass another --out",
            directory.display()
        );
        if resume_us.is_none() && directory.join(STATE_NAME).exists() {
            bail!(
                "{} holds an interrupted run: continue it with --resume, or delete it",
                directory.display()
            );
        }
        let (sender, receiver) = sync_channel(QUEUE_BATCH_COUNT);
        let thread_directory = directory.clone();
        let thread = std::thread::spawn(move || {
            let start_us = resume_us.unwrap_or(0);
            if let Err(error) = write_items(&thread_directory, run_id, start_us, receiver) {
                print_diagnostic(format!("The run goes on without further checkpoints: {error:#}"));
            }
        });
        Ok(Self { directory, batch: Vec::new(), sender, thread })
    }

    pub fn push_record(&mut self, record: &Record) {
        self.batch.push(record.clone());
        if self.batch.len() >= BATCH_RECORD_COUNT {
            self.send_batch();
        }
    }

    pub fn push_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.send_batch();
        self.sender.send(Item::Checkpoint(Box::new(checkpoint))).ok();
    }

    /// Deletes the checkpoint of a run whose results are complete.
    pub fn remove_files(self) -> anyhow::Result<()> {
        drop(self.sender);
        self.thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload));
        if !self.directory.is_dir() {
            return Ok(());
        }
        fs::remove_dir_all(&self.directory)
            .with_context(|| format!("cannot delete {}", self.directory.display()))
    }

    fn send_batch(&mut self) {
        // The receiver is gone after a failed write, which it has reported.
        self.sender.send(Item::Records(std::mem::take(&mut self.batch))).ok();
    }
}

fn write_items(
    directory: &Path,
    run_id: Digest,
    mut start_us: i64,
    receiver: Receiver<Item>,
) -> anyhow::Result<()> {
    fs::create_dir_all(directory)
        .and_then(|()| File::create(directory.join(MARKER_NAME)))
        .with_context(|| format!("cannot create {}", directory.display()))?;
    loop {
        let interval_directory = directory.join(start_us.to_string());
        fs::create_dir_all(&interval_directory)
            .with_context(|| format!("cannot create {}", interval_directory.display()))?;
        let mut writer = Writer::create(&interval_directory, true)?;
        let checkpoint = loop {
            match receiver.recv() {
                Ok(Item::Records(records)) => {
                    records.iter().try_for_each(|record| writer.write_record(record))?;
                }
                Ok(Item::Checkpoint(checkpoint)) => break checkpoint,
                Err(_) => return Ok(()),
            }
        };
        writer.finish()?;
        start_us = checkpoint.get_time_us();
        commit_checkpoint(directory, &interval_directory, run_id, &checkpoint)
            .with_context(|| format!("cannot write to {}", directory.display()))?;
    }
}

/// Makes the records in `interval_directory` durable, and then the state that follows them.
fn commit_checkpoint(
    directory: &Path,
    interval_directory: &Path,
    run_id: Digest,
    checkpoint: &Checkpoint,
) -> std::io::Result<()> {
    fs::write(interval_directory.join(END_NAME), checkpoint.get_time_us().to_string())?;
    for entry in fs::read_dir(interval_directory)? {
        File::open(entry?.path())?.sync_all()?;
    }
    File::open(interval_directory)?.sync_all()?;
    let new_path = directory.join(STATE_NAME).with_extension("new");
    let (mut file, content) = (File::create(&new_path)?, encode(&(run_id, checkpoint)));
    file.write_all(&content)?;
    file.write_all(&crc32fast::hash(&content).to_le_bytes())?;
    file.sync_all()?;
    File::open(directory)?.sync_all()?;
    fs::rename(new_path, directory.join(STATE_NAME))?;
    File::open(directory)?.sync_all()
}
