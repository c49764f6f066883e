//! Output that tolerates a closed pipe, on which `println!` panics.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::Context;

/// Prints a line of the command's result on standard output.
pub fn print_line(text: impl Display) -> anyhow::Result<()> {
    ignore_broken_pipe(writeln!(io::stdout(), "{text}"))
}

/// Prints progress, a warning or an error on standard error, and ignores a failure to do so.
pub fn print_diagnostic(text: impl Display) {
    writeln!(io::stderr(), "{text}").ok();
}

/// A reader such as `head` may close the pipe, which must not change the command's exit code.
pub fn ignore_broken_pipe(result: io::Result<()>) -> anyhow::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}
