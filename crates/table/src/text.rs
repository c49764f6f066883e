//! Reads text files, plain or gzip-compressed.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use flate2::read::MultiGzDecoder;

use crate::Error;

/// The largest input file after decompression.
const MAX_FILE_BYTES: u64 = 4 << 30;
/// Beyond `ALWAYS_ALLOWED_BYTES`, a gzip file may expand this many times. Real tables and traces
/// expand less than 30 times.
const MAX_EXPANSION_RATIO: u64 = 100;
const ALWAYS_ALLOWED_BYTES: u64 = 32 << 20;

/// The first bytes of an `.xlsx` or `.ods` file.
const ZIP_SIGNATURE: &[u8] = b"PK\x03\x04";

/// The most characters of a cell that an error message repeats.
const MAX_QUOTED_CHARACTER_COUNT: usize = 60;

/// Reads the UTF-8 file at `path` without its byte order mark; decompresses it if the name ends
/// in `.gz`.
pub fn read_text(path: &Path) -> Result<String, Error> {
    let file = File::open(path).map_err(|cause| Error::from_io(path, cause))?;
    let is_compressed = path.extension().is_some_and(|end| end.eq_ignore_ascii_case("gz"));
    let metadata = file.metadata().map_err(|cause| Error::from_io(path, cause))?;
    let mut max_bytes = MAX_FILE_BYTES;
    if is_compressed && metadata.is_file() {
        let expanded_bytes = metadata.len().saturating_mul(MAX_EXPANSION_RATIO);
        max_bytes = expanded_bytes.clamp(ALWAYS_ALLOWED_BYTES, MAX_FILE_BYTES);
    }
    let create_size_error = || {
        let message = if max_bytes < MAX_FILE_BYTES {
            format!(
                "expands more than {MAX_EXPANSION_RATIO} times; if that is right, decompress it first"
            )
        } else {
            format!("larger than {MAX_FILE_BYTES} bytes")
        };
        Error::from_file(path, message)
    };
    if metadata.len() > max_bytes {
        return Err(create_size_error());
    }
    let reader: Box<dyn Read> =
        if is_compressed { Box::new(MultiGzDecoder::new(file)) } else { Box::new(file) };
    let mut bytes = Vec::new();
    let result = reader.take(max_bytes + 1).read_to_end(&mut bytes);
    result.map_err(|cause| Error::from_io(path, cause))?;
    if bytes.len() as u64 > max_bytes {
        return Err(create_size_error());
    }
    let mut text = String::from_utf8(bytes).map_err(|error| {
        if error.as_bytes().starts_with(ZIP_SIGNATURE) {
            return Error::from_file(
                path,
                "a workbook or ZIP archive; save the sheet as CSV UTF-8",
            );
        }
        let valid_bytes = &error.as_bytes()[..error.utf8_error().valid_up_to()];
        Error::from_line(path, count_lines(valid_bytes), "invalid UTF-8; save the file as UTF-8")
    })?;
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}

/// Returns the number of lines that start in or right after `bytes`. LF, CRLF and CR end a line.
pub fn count_lines(bytes: &[u8]) -> u64 {
    let end_count = bytes.iter().filter(|byte| b"\r\n".contains(byte)).count();
    (1 + end_count - bytes.windows(2).filter(|pair| pair == b"\r\n").count()) as u64
}

/// Returns the start of `text` in quotes, with control characters escaped.
pub fn quote_text(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHARACTER_COUNT) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}
