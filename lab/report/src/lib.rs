//! Turns the records of a run into its result files. A runner starts a [`Recorder`], pushes records
//! and finishes it. `docs/reference/results.md` describes the files and defines each figure.

mod affordability;
mod causes;
mod connectivity;
mod error;
mod figures;
mod html;
mod limits;
mod options;
mod partial_days;
mod recorder;
mod rows;
mod run_checker;
mod stages;
mod summary;
mod timeline;

pub use causes::Cause;
pub use error::Error;
pub use figures::*;
pub use options::{HistoryFormat, RunMeasurements, RunOptions};
pub use recorder::{RESULT_NAMES, Recorder};
pub use run_checker::{RunChecker, check_directory};
pub use stages::Stage;
pub use timeline::format_timeline;
