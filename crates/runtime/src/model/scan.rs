//! Camera frames and the QR codes in them.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The shape of a camera frame.
#[derive(Clone, Copy, Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FrameQuery {
    /// The pixels of one row.
    #[param(minimum = 1, maximum = 1024)]
    pub width: usize,
}

/// The QR codes in a camera frame.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Scan {
    /// The text of each code, which need not be meshpay's.
    pub texts: Vec<String>,
}
