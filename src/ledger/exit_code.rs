//! The exit codes of the operator's commands, which are those of the wallet commands.

use std::process::ExitCode;

use meshpay_ledger::{ClientError, RequestError};

use crate::console::print_diagnostic;
use crate::wallet::Outcome;

/// The context of an error after which the command may have taken effect.
#[derive(Debug)]
pub struct Unconfirmed(pub String);

impl std::fmt::Display for Unconfirmed {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Prints `error`, and returns its exit code.
pub fn report_error(error: &anyhow::Error) -> ExitCode {
    print_diagnostic(format!("error: {error:#}"));
    let outcome = match error.downcast_ref::<ClientError>() {
        _ if error.is::<Unconfirmed>() => Outcome::Undecided,
        Some(ClientError::Connection { .. }) => Outcome::Unreachable,
        // The request only read. A retry does not resolve these two errors.
        Some(ClientError::OtherVersion(_) | ClientError::Unsigned(RequestError::NotOperator)) => {
            Outcome::Error
        }
        Some(error) if error.is_ambiguous() => Outcome::Unreachable,
        _ => Outcome::Error,
    };
    ExitCode::from(outcome as u8)
}
