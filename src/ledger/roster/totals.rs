//! Tells the rows that a spreadsheet computed from those of wallets.
//!
//! A match of amounts alone is weak evidence, since 10, 10, 20 is an ordinary roster. It counts with
//! a label, with three summands, or if subtotals partition a whole column.

use meshpay_base::NodeKind;
use meshpay_protocol::Amount;

/// Labels that are rarely a word of a name.
const SUMMARY_WORDS: &[&str] = &[
    "average",
    "ergebnis",
    "gesamt",
    "gesamtergebnis",
    "gesamtsumme",
    "somme",
    "subtotal",
    "subtotals",
    "sum",
    "summe",
    "totaal",
    "total",
    "totale",
    "totals",
    "zwischensumme",
];
/// Parts of labels. They also occur in names, so they count only beside a matching amount.
const SUMMARY_STEMS: &str = "celkem ergebnis gesamt jumla razem result soma somm sum toplam tota \
    yhteens összes σύνολο всего итог разом مجموع कुल 合計 合计 小計 小计 总计 総計 總計 汇总 集計 소계 총계 합계";
/// From this many summands on, a sum needs no label.
const MIN_UNLABELED_SUMMAND_COUNT: usize = 3;

/// One row of a roster. `name` and `peer` are folded.
pub struct RosterRow {
    pub member_index: usize,
    pub name: String,
    pub kind: Option<NodeKind>,
    pub peer: String,
    pub amounts: [Amount; 3],
}

/// Returns the indices of the rows that look computed, in ascending order. `is_bare` tells whether
/// a row's member has neither a kind nor a channel.
pub fn find_computed_rows(rows: &[RosterRow], is_bare: impl Fn(&RosterRow) -> bool) -> Vec<usize> {
    let mut indices = Vec::from_iter((0..rows.len()).filter(|&index| {
        let row = &rows[index];
        let mut words = row.name.split(|it: char| !it.is_alphabetic());
        if is_bare(row) {
            return words.any(|word| SUMMARY_WORDS.contains(&word));
        }
        has_summary_stem(row)
            && words.all(|word| SUMMARY_WORDS.contains(&word) || ["", "grand"].contains(&word))
            && row.amounts != [Amount::ZERO; 3]
            && may_be_filled_down(rows, index)
    }));
    for column_index in 0..3 {
        let cells = rows.iter().map(|row| u128::from(row.amounts[column_index].0)).enumerate();
        let (mut row_indices, mut values): (Vec<_>, Vec<_>) = cells.filter(|it| it.1 > 0).unzip();
        // A sum stands below its summands, or above them.
        for _ in 0..2 {
            let column = Column::new(&values);
            for (position, &index) in row_indices.iter().enumerate() {
                let row = &rows[index];
                let is_total = values.len() > 2 && 2 * values[position] == column.get_sum();
                let is_computed = if has_summary_stem(row) {
                    let is_labeled = has_summary_word(row) && may_be_filled_down(rows, index);
                    let min_summand_count = if is_labeled { 1 } else { 2 };
                    is_total || column.count_summands(position) >= Some(min_summand_count)
                } else {
                    let is_long = values.len() > MIN_UNLABELED_SUMMAND_COUNT;
                    is_total && (is_bare(row) || is_long && may_be_filled_down(rows, index))
                };
                indices.extend(is_computed.then_some(index));
            }
            let subtotals = find_subtotals(&values).into_iter().map(|it| row_indices[it]);
            if subtotals.clone().all(|index| may_be_filled_down(rows, index)) {
                indices.extend(subtotals);
            }
            row_indices.reverse();
            values.reverse();
        }
    }
    indices.sort_unstable();
    indices.dedup();
    indices
}

/// Whether a whole word of the name is a label. "Sum" counts only as the first word, since it is also a surname.
fn has_summary_word(row: &RosterRow) -> bool {
    let mut words = row.name.split(|it: char| !it.is_alphabetic()).enumerate();
    words.any(|(index, word)| SUMMARY_WORDS.contains(&word) && (index == 0 || word != "sum"))
}

fn has_summary_stem(row: &RosterRow) -> bool {
    let mut stems = SUMMARY_STEMS.split_whitespace().chain(SUMMARY_WORDS.iter().copied());
    stems.any(|stem| row.name.contains(stem))
}

/// Whether the kind and the peer of the row at `index` are empty, or copies of an adjacent row's.
fn may_be_filled_down(rows: &[RosterRow], index: usize) -> bool {
    let (row, source) = (&rows[index], rows.get(index.checked_sub(1).unwrap_or(1)));
    (row.kind.is_none() || source.is_some_and(|it| it.kind == row.kind))
        && (row.peer.is_empty() || source.is_some_and(|it| it.peer == row.peer))
}

/// Returns the positions of the subtotals that partition `values`, and of their grand total.
fn find_subtotals(values: &[u128]) -> Vec<usize> {
    let Some(last) = values.len().checked_sub(1) else { return Vec::new() };
    let sum: u128 = values.iter().sum();
    let layouts = [(0..last, Some(last)), (1..last + 1, Some(0)), (0..last + 1, None)];
    for (range, total) in layouts {
        if total.is_some_and(|position| 3 * values[position] != sum) {
            continue;
        }
        let Some(groups) = Column::new(&values[range.clone()]).split_groups() else { continue };
        // Any two equal amounts look like a group of one.
        let large_count = groups.iter().filter(|(_, size)| *size > 1).count();
        let has_long_group = groups.iter().any(|(_, size)| *size >= MIN_UNLABELED_SUMMAND_COUNT);
        if large_count > 1.max(groups.len() / 2) && (total.is_some() || has_long_group) {
            return groups
                .iter()
                .map(|(position, _)| range.start + position)
                .chain(total)
                .collect();
        }
    }
    Vec::new()
}

/// The amounts of one column that are not zero.
struct Column {
    /// Strictly ascending, from 0 to the sum of the column.
    prefix_sums: Vec<u128>,
}

impl Column {
    fn new(values: &[u128]) -> Self {
        let mut prefix_sums = vec![0];
        for (position, value) in values.iter().enumerate() {
            prefix_sums.push(prefix_sums[position] + value);
        }
        Self { prefix_sums }
    }

    fn get_sum(&self) -> u128 {
        self.prefix_sums[self.prefix_sums.len() - 1]
    }

    /// Returns how many values directly before `position` add up to its value, if some do.
    fn count_summands(&self, position: usize) -> Option<usize> {
        let start_sum =
            (2 * self.prefix_sums[position]).checked_sub(self.prefix_sums[position + 1])?;
        Some(position - self.prefix_sums.binary_search(&start_sum).ok()?)
    }

    /// Splits the whole column into groups that each end with their sum. Returns the position of each
    /// sum and its number of summands.
    fn split_groups(&self) -> Option<Vec<(usize, usize)>> {
        let (mut groups, mut end) = (Vec::new(), self.prefix_sums.len() - 1);
        while let Some(position) = end.checked_sub(1) {
            let size = self.count_summands(position)?;
            groups.push((position, size));
            end = position - size;
        }
        Some(groups)
    }
}
