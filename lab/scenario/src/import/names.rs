//! Maps a trace's node ids, in all their spellings, to indices.

use std::collections::HashMap;

use meshpay_table::Cell;
use unicode_normalization::UnicodeNormalization;

use crate::{MAX_NODE_COUNT, NodeId};

/// The largest id that is recognized when it has a decimal mark or thousands separators.
const MAX_FORMATTED_ID: u64 = 1 << 50;

/// The nodes of a trace, in order of appearance.
#[derive(Default)]
pub(super) struct NodeNames {
    is_case_sensitive: bool,
    /// The first spelling of each node.
    names: Vec<String>,
    /// The index of each spelling seen, and of each normalized one.
    indices: HashMap<String, NodeId>,
    /// The index of each normalized spelling without its final punctuation.
    indices_by_stem: HashMap<String, NodeId>,
}

impl NodeNames {
    pub fn new(is_case_sensitive: bool) -> Self {
        Self { is_case_sensitive, ..Self::default() }
    }

    pub fn count_nodes(&self) -> usize {
        self.names.len()
    }

    /// Returns the index of the node that `cell` names. Equal integers (`7`, `007`, `7.0`) name
    /// one node, and so do texts that differ only in Unicode normalization or letter case.
    pub fn add_node(&mut self, cell: Cell) -> Result<NodeId, String> {
        if let Some(index) = self.indices.get(cell.text) {
            return Ok(*index);
        }
        if cell.text.is_empty() {
            return Err(cell.describe_error("a node id"));
        }
        let name = parse_numeric_id(cell).map_or(cell.text.to_owned(), |id| id.to_string());
        let key: String = name.nfkc().collect();
        let key = if self.is_case_sensitive { key } else { key.to_lowercase() };
        let stem = key.trim_end_matches(['.', ',', ';', ':', '!', '?']).to_owned();
        let next_index = self.names.len() as NodeId;
        let index = *self.indices.entry(key).or_insert(next_index);
        if index == next_index {
            if self.names.len() == MAX_NODE_COUNT {
                return Err(format!("more than {MAX_NODE_COUNT} nodes"));
            }
            if !self.is_case_sensitive
                && let Some(other) = self.indices_by_stem.insert(stem, index)
            {
                return Err(format!(
                    "the ids {:?} and {name:?} differ only in their final punctuation; spell them \
                     alike, or pass --case-sensitive-ids if they are two nodes",
                    self.names[other as usize]
                ));
            }
            self.names.push(name);
        }
        self.indices.insert(cell.text.to_owned(), index);
        Ok(index)
    }

    /// Returns each name with its index, shortest name first, so that integers ascend.
    pub fn sort_names(&self) -> Vec<(usize, &String)> {
        let mut names: Vec<_> = self.names.iter().enumerate().collect();
        names.sort_by_key(|(_, name)| (name.len(), *name));
        names
    }
}

fn parse_numeric_id(cell: Cell) -> Option<u64> {
    // A hexadecimal id such as `12e3` is not a number in scientific notation.
    let is_numeric = !cell.text.contains(char::is_alphabetic);
    cell.text
        .parse()
        .ok()
        .or_else(|| cell.parse_integer(MAX_FORMATTED_ID).ok().filter(|_| is_numeric))
}
