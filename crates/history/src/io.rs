//! Reads and writes `history.jsonl`, plain or as `history.jsonl.gz`.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use flate2::Compression;
use flate2::read::MultiGzDecoder;
use flate2::write::GzEncoder;

use crate::{Entry, FORMAT_VERSION, Record};

/// The longest line that the reader accepts.
pub const MAX_LINE_BYTES: usize = 1 << 20;

const PLAIN_NAME: &str = "history.jsonl";
const COMPRESSED_NAME: &str = "history.jsonl.gz";
const BUFFER_BYTES: usize = 1 << 18;

/// Why a history cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file system refused an operation.
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    /// A line is not a record of this format version.
    #[error("{}, line {line_number}: {cause}", path.display())]
    InvalidLine { path: PathBuf, line_number: u64, cause: String },
}

fn wrap_error(path: &Path) -> impl FnOnce(io::Error) -> Error + '_ {
    move |cause| Error::Io { path: path.to_owned(), cause }
}

enum Sink {
    Plain(BufWriter<File>),
    Compressed(Box<BufWriter<GzEncoder<File>>>),
}

/// Appends records to the history of a result directory.
pub struct Writer {
    path: PathBuf,
    sink: Sink,
    line: Vec<u8>,
}

impl Writer {
    /// Replaces the history in `directory`, which must exist, with an empty one.
    pub fn create(directory: &Path, is_compressed: bool) -> Result<Self, Error> {
        Self::remove_history(directory)?;
        let path = directory.join(if is_compressed { COMPRESSED_NAME } else { PLAIN_NAME });
        let file = File::create(&path).map_err(wrap_error(&path))?;
        let sink = if is_compressed {
            let encoder = GzEncoder::new(file, Compression::fast());
            Sink::Compressed(Box::new(BufWriter::with_capacity(BUFFER_BYTES, encoder)))
        } else {
            Sink::Plain(BufWriter::with_capacity(BUFFER_BYTES, file))
        };
        Ok(Self { path, sink, line: Vec::new() })
    }

    /// Removes the history of an earlier run from `directory`, if there is one.
    fn remove_history(directory: &Path) -> Result<(), Error> {
        for path in [directory.join(PLAIN_NAME), directory.join(COMPRESSED_NAME)] {
            if path.exists() {
                std::fs::remove_file(&path).map_err(wrap_error(&path))?;
            }
        }
        Ok(())
    }

    /// Appends `record` as one line.
    pub fn write_record(&mut self, record: &Record) -> Result<(), Error> {
        self.line.clear();
        serde_json::to_writer(&mut self.line, record)
            .map_err(|error| wrap_error(&self.path)(error.into()))?;
        self.line.push(b'\n');
        match &mut self.sink {
            Sink::Plain(sink) => sink.write_all(&self.line),
            Sink::Compressed(sink) => sink.write_all(&self.line),
        }
        .map_err(wrap_error(&self.path))
    }

    /// Writes what is buffered.
    pub fn finish(self) -> Result<(), Error> {
        match self.sink {
            Sink::Plain(mut sink) => sink.flush(),
            Sink::Compressed(mut sink) => sink.flush().and_then(|()| sink.get_mut().try_finish()),
        }
        .map_err(wrap_error(&self.path))
    }
}

/// Iterates over the records of a history, in constant memory.
pub struct Reader {
    path: PathBuf,
    source: Box<dyn BufRead + Send>,
    line: Vec<u8>,
    line_number: u64,
}

impl Reader {
    /// Opens the history in `directory`.
    pub fn open(directory: &Path) -> Result<Self, Error> {
        let is_compressed =
            !directory.join(PLAIN_NAME).exists() && directory.join(COMPRESSED_NAME).exists();
        let path = directory.join(if is_compressed { COMPRESSED_NAME } else { PLAIN_NAME });
        let file = File::open(&path).map_err(wrap_error(&path))?;
        let source: Box<dyn Read + Send> =
            if is_compressed { Box::new(MultiGzDecoder::new(file)) } else { Box::new(file) };
        let source = Box::new(BufReader::with_capacity(BUFFER_BYTES, source));
        Ok(Self { path, source, line: Vec::new(), line_number: 0 })
    }

    /// Returns an error that names the file, the line that was read last, and `cause`.
    pub fn build_line_error(&self, cause: impl ToString) -> Error {
        let (path, line_number) = (self.path.clone(), self.line_number);
        Error::InvalidLine { path, line_number, cause: cause.to_string() }
    }

    fn read_record(&mut self) -> Result<Option<Record>, Error> {
        self.line.clear();
        let mut source = self.source.by_ref().take(MAX_LINE_BYTES as u64 + 1);
        if source.read_until(b'\n', &mut self.line).map_err(wrap_error(&self.path))? == 0 {
            return Ok(None);
        }
        self.line_number += 1;
        if self.line.len() > MAX_LINE_BYTES {
            return Err(self.build_line_error(format!("longer than {MAX_LINE_BYTES} bytes")));
        }
        let record: Record = serde_json::from_slice(self.line.trim_ascii_end())
            .map_err(|error| self.build_line_error(describe_json_error(&error)))?;
        match &record.entry {
            Entry::Header(header) if header.version != FORMAT_VERSION => Err(self
                .build_line_error(format!(
                    "version is {}; expected {FORMAT_VERSION}",
                    header.version
                ))),
            _ => Ok(Some(record)),
        }
    }
}

/// Describes `error` without its line number, which is always 1.
fn describe_json_error(error: &serde_json::Error) -> String {
    error.to_string().replace(" at line 1 column ", " at column ")
}

impl Iterator for Reader {
    type Item = Result<Record, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_record().transpose()
    }
}
