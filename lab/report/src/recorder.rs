//! Stores and checks the records of a run on background threads, and writes its result files.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use meshpay_checker::{Run, Verdict};
use meshpay_history::{Entry, Record, Writer};
use meshpay_scenario::{Scenario, StagedOutput};

use crate::figures::{Analysis, StateSamples};
use crate::limits::{Limits, load_limits};
use crate::partial_days::PartialDays;
use crate::{Error, HistoryFormat, Report, RunChecker, RunMeasurements, RunOptions, html, rows};

/// The files of a result directory. One that has the first is complete.
pub const RESULT_NAMES: [&str; 6] = [
    "report.json",
    "report.html",
    "results.csv",
    "final_channels.csv",
    "history.jsonl",
    "history.jsonl.gz",
];

const BATCH_RECORD_COUNT: usize = 4096;
/// A runner that is this many batches ahead of the checker waits for it.
const QUEUE_BATCH_COUNT: usize = 64;

/// Produces the result directory of one run.
pub struct Recorder {
    scenario: Arc<Scenario>,
    options: RunOptions,
    output: StagedOutput,
    samples: StateSamples,
    days: PartialDays,
    batch: Vec<Record>,
    sender: SyncSender<Vec<Record>>,
    checker_thread: JoinHandle<Result<(Verdict, Run), Error>>,
    limits_thread: JoinHandle<Limits>,
}

impl Recorder {
    /// Creates `directory` and starts computing the scenario's bound. An earlier run's result files
    /// stay until [`Recorder::finish`] succeeds.
    pub fn start(
        scenario: Arc<Scenario>,
        options: RunOptions,
        directory: &Path,
    ) -> Result<Self, Error> {
        let output = StagedOutput::create(directory)?;
        let writer = match options.history_format {
            HistoryFormat::Omitted => Ok(None),
            format => {
                Writer::create(output.get_path(), format == HistoryFormat::Compressed).map(Some)
            }
        }?;
        let (sender, receiver) = sync_channel::<Vec<Record>>(QUEUE_BATCH_COUNT);
        let inputs = (Arc::clone(&scenario), options.clone());
        let mut days = PartialDays::new(directory);
        let checker_thread = thread::spawn(move || {
            let mut checker = RunChecker::with_writer(&inputs.0, &inputs.1, writer);
            for record in receiver.iter().flatten() {
                checker.push(&record);
                if let Some(run) = checker.get_run() {
                    days.update_file(&inputs.0, run, record.time);
                }
            }
            checker.finish_run()
        });
        let inputs = (Arc::clone(&scenario), options.cache_directory.clone());
        let limits_thread = thread::spawn(move || load_limits(&inputs.0, inputs.1.as_deref()));
        Ok(Self {
            samples: StateSamples::new(&scenario),
            scenario,
            options,
            output,
            days: PartialDays::new(directory),
            batch: Vec::new(),
            sender,
            checker_thread,
            limits_thread,
        })
    }

    /// Takes the next record, which is no earlier than the last. [`Recorder::finish`] reports an
    /// invalid record or a failed write.
    pub fn push(&mut self, record: Record) {
        if matches!(record.entry, Entry::Sample { .. }) {
            self.samples.add_sample(&self.scenario, &record);
        }
        let ends_day = self.days.advance_to(record.time);
        self.batch.push(record);
        if ends_day || self.batch.len() >= BATCH_RECORD_COUNT {
            self.send_batch();
        }
    }

    /// Ends the history, judges it and writes the other result files.
    pub fn finish(mut self, measurements: RunMeasurements) -> Result<Report, Error> {
        self.send_batch();
        drop(self.sender);
        let (verdict, run) = match join_thread(self.checker_thread) {
            Err(Error::InvalidRecord(cause))
                if self.options.history_format != HistoryFormat::Omitted =>
            {
                return Err(Error::InvalidRun { cause, directory: self.output.keep_files() });
            }
            result => result?,
        };
        let limits = join_thread(self.limits_thread);
        let verdict = if self.options.is_checked { verdict } else { Verdict::default() };
        let analysis = Analysis::new(&self.scenario, &run, &limits);
        let report = analysis.build_report(verdict, self.samples, measurements);

        let directory = self.output.get_path();
        write_file(directory, "results.csv", |file| rows::write_results(&analysis, file))?;
        if self.options.is_checked {
            write_file(directory, "final_channels.csv", |file| rows::write_channels(&run, file))?;
        }
        write_file(directory, "report.json", |file| {
            serde_json::to_writer_pretty(&mut *file, &report)?;
            writeln!(file)
        })?;
        let page = html::render_page(&analysis, &report);
        write_file(directory, "report.html", |file| file.write_all(page.as_bytes()))?;
        self.output.commit(&RESULT_NAMES)?;
        self.days.remove_file();
        Ok(report)
    }

    fn send_batch(&mut self) {
        let batch = std::mem::replace(&mut self.batch, Vec::with_capacity(BATCH_RECORD_COUNT));
        // The receiver is gone only after a panic, which `finish` passes on.
        self.sender.send(batch).ok();
    }
}

fn join_thread<T>(handle: JoinHandle<T>) -> T {
    handle.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}

fn write_file(
    directory: &Path,
    name: &str,
    write_content: impl FnOnce(&mut BufWriter<File>) -> std::io::Result<()>,
) -> Result<(), Error> {
    let path = directory.join(name);
    let result = File::create(&path).map(BufWriter::new).and_then(|mut file| {
        write_content(&mut file)?;
        file.flush()
    });
    result.map_err(Error::wrap_io(&path))
}
