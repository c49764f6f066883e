//! Feeds the checker, from a runner or from a stored history.

use std::collections::HashMap;
use std::iter::Peekable;
use std::path::Path;

use meshpay_checker::{Checker, InvalidRecord, Run, Verdict};
use meshpay_history::{Entry, Reader, Record, Time, Writer};
use meshpay_scenario::{Contact, Scenario};

use crate::{Error, RunOptions};

/// Checks a runner's records, together with those that follow from the scenario.
pub struct RunChecker<'a> {
    /// The first error ends the history.
    checker: Result<Checker, Error>,
    /// The header and the channels, until the first record dates them.
    opening_entries: Vec<Entry>,
    contacts: Peekable<Box<dyn Iterator<Item = Contact> + Send + 'a>>,
    writer: Option<Writer>,
}

impl<'a> RunChecker<'a> {
    /// Starts a history that is not stored.
    pub fn new(scenario: &'a Scenario, options: &RunOptions) -> Self {
        Self::with_writer(scenario, options, None)
    }

    pub(crate) fn with_writer(
        scenario: &'a Scenario,
        options: &RunOptions,
        writer: Option<Writer>,
    ) -> Self {
        let header = options.build_header(scenario);
        let channels = scenario.channels.iter().map(|channel| Entry::Channel {
            node_a: channel.node_a,
            node_b: channel.node_b,
            balance_a: channel.balance_a_cents,
            balance_b: channel.balance_b_cents,
        });
        Self {
            checker: Checker::new(header.clone()).map_err(Error::from),
            opening_entries: [Entry::Header(header)].into_iter().chain(channels).collect(),
            contacts: iter_neighbor_contacts(scenario).peekable(),
            writer,
        }
    }

    /// Takes the next record. [`RunChecker::finish`] reports an invalid one.
    pub fn push(&mut self, record: &Record) {
        for entry in std::mem::take(&mut self.opening_entries) {
            self.append_record(&Record { time: record.time.min(Time(0)), entry });
        }
        while let Some(contact) =
            self.contacts.next_if(|c| Time::from_us(c.start_us) <= record.time)
        {
            let Contact { start_us, end_us, node_a, node_b } = contact;
            let entry = Entry::Contact { node_a, node_b, end: Some(Time::from_us(end_us)) };
            self.append_record(&Record { time: Time::from_us(start_us), entry });
        }
        self.append_record(record);
    }

    /// Returns what the records so far say, unless one was invalid.
    pub(crate) fn get_run(&self) -> Option<&Run> {
        self.checker.as_ref().ok().map(Checker::get_run)
    }

    /// Ends the history and judges it.
    pub fn finish(self) -> Result<Verdict, Error> {
        Ok(self.finish_run()?.0)
    }

    /// As [`RunChecker::finish`], and also returns the run, for [`crate::format_timeline`].
    pub fn finish_run(self) -> Result<(Verdict, Run), Error> {
        self.writer.map(Writer::finish).transpose()?;
        Ok(self.checker?.finish())
    }

    fn append_record(&mut self, record: &Record) {
        let written = self.writer.as_mut().map_or(Ok(()), |writer| writer.write_record(record));
        let Ok(checker) = &mut self.checker else { return };
        let result = written.map_err(Error::from).and_then(|()| match record.entry {
            Entry::Header(_) => Ok(()),
            _ => Ok(checker.push(record)?),
        });
        if let Err(error) = result {
            self.checker = Err(error);
        }
    }
}

/// Iterates over the contacts that can carry an exchange: those of channel peers, and those of a payer and
/// its payee from their first payment on.
fn iter_neighbor_contacts(scenario: &Scenario) -> Box<dyn Iterator<Item = Contact> + Send + '_> {
    let channels = scenario.channels.iter().map(|channel| (channel.node_a, channel.node_b, 0));
    let payments = scenario.payments.iter().map(|p| (p.payer, p.payee, p.time_us));
    let mut start_times = HashMap::new();
    for (node_a, node_b, time_us) in channels.chain(payments) {
        let start_us =
            start_times.entry((node_a.min(node_b), node_a.max(node_b))).or_insert(time_us);
        *start_us = time_us.min(*start_us);
    }
    let is_relevant = move |contact: &Contact| {
        let start_us = start_times.get(&(contact.node_a, contact.node_b));
        start_us.is_some_and(|&start_us| start_us < contact.end_us)
    };
    Box::new(scenario.iter_contacts().filter(is_relevant))
}

/// Reads the history in `directory` and judges it.
pub fn check_directory(directory: &Path) -> Result<(Verdict, Run), Error> {
    let mut reader = Reader::open(directory)?;
    let checker = match reader.next().transpose()? {
        Some(Record { entry: Entry::Header(header), .. }) => Checker::new(header),
        _ => Err(InvalidRecord::MisplacedHeader),
    };
    let mut checker = checker.map_err(|error| reader.build_line_error(error))?;
    while let Some(record) = reader.next().transpose()? {
        checker.push(&record).map_err(|error| reader.build_line_error(error))?;
    }
    Ok(checker.finish())
}
