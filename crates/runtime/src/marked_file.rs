//! A small TOML file with a copy marker, which each write replaces.

use std::io;
use std::path::{Path, PathBuf};

use meshpay_platform::copy_marker::CopyMarkers;
use meshpay_protocol::CopyMarkerId;
use meshpay_protocol::codec::Digest;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::files::{read_optional_text, write_durably};
use crate::{Home, HomeError};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct MarkerTable {
    number: u64,
    #[serde(with = "hex")]
    digest: [u8; 32],
}

#[derive(Default, Serialize, Deserialize)]
struct Document<T> {
    copy_marker: Option<MarkerTable>,
    #[serde(flatten)]
    content: T,
}

/// What a [`MarkedFile`] holds.
pub(crate) enum Content<T> {
    /// The content of the last write.
    Current(T),
    /// The file is absent, which gives the default value, or is of an earlier release. No write has followed.
    Unmarked(T),
    /// The file is a copy, or was deleted after a write.
    Copy,
}

#[derive(Clone, Debug)]
pub(crate) struct MarkedFile {
    path: PathBuf,
    markers: CopyMarkers,
}

impl MarkedFile {
    pub fn new(home: &Home, name: &str, marker_prefix: &'static str) -> Self {
        let directory = home.get_directory();
        Self { path: directory.join(name), markers: CopyMarkers::new(directory, marker_prefix) }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Reads the file. Another process may write it meanwhile.
    pub fn read_content<T: DeserializeOwned + Default>(&self) -> Result<Content<T>, HomeError> {
        let mut text = read_optional_text(&self.path)?;
        loop {
            // The error's full text would quote the line, with its secret.
            let document = text.as_deref().map(toml::from_str::<Document<T>>).transpose();
            let document = document.map_err(|error| error.message().to_owned());
            let Document { copy_marker, content } =
                document.map_err(HomeError::wrap_invalid(&self.path))?.unwrap_or_default();
            let id =
                copy_marker.map(|it| CopyMarkerId { number: it.number, digest: Digest(it.digest) });
            if !self.markers.is_copy(id).map_err(HomeError::wrap_io(&self.path))? {
                let wrap_content = if id.is_some() { Content::Current } else { Content::Unmarked };
                return Ok(wrap_content(content));
            }
            // A write replaces the file before it removes the old marker.
            let previous_text = std::mem::replace(&mut text, read_optional_text(&self.path)?);
            if text == previous_text {
                return Ok(Content::Copy);
            }
        }
    }

    /// Replaces the file and its marker, durably. The caller excludes other writers.
    pub fn write_content<T: Serialize>(&self, content: &T) -> Result<(), HomeError> {
        let wrap_error = |cause: io::Error| HomeError::wrap_io(&self.path)(cause);
        let write_file = |id: CopyMarkerId| {
            let copy_marker = Some(MarkerTable { number: id.number, digest: id.digest.0 });
            let text = toml::to_string(&Document { copy_marker, content });
            write_durably(&self.path, text.map_err(HomeError::wrap_invalid(&self.path))?.as_bytes())
        };
        self.markers.replace_marker(write_file, wrap_error).map(drop)
    }
}
