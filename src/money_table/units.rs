//! Finds the words that give a table's amounts another unit than the ledger's currency.

use meshpay_table::quote_text;

/// Fractions and multiples of a currency, in lower case.
const SCALE_WORDS: &[&str] = &[
    "cents",
    "centavos",
    "centimes",
    "céntimos",
    "centimos",
    "centesimi",
    "pence",
    "pennies",
    "kobo",
    "pesewas",
    "paise",
    "senti",
    "minor units",
    "hundreds",
    "thousands",
    "millions",
    "lakhs",
    "crores",
    "miles de",
    "millones",
    "milhares",
    "milhões",
    "milliers",
    "tausend",
    "tsd",
    "millionen",
    "maelfu",
    "000s",
    "in cent",
    "in 000",
    "in 1000",
    "in thousand",
    "in million",
    "x1000",
    "x 1000",
];

/// Singular forms, which are units only as a whole cell.
const SCALE_CELLS: &[&str] = &["cent", "centavo", "centime", "paisa", "thousand", "million"];

/// Fails if `text`, a cell of a title, mentions a fraction or a multiple of a currency.
pub fn check_title(text: &str) -> Result<(), String> {
    let lower_case = text.to_lowercase();
    let words = lower_case.split(|character: char| !character.is_alphanumeric());
    let padded = format!(" {} ", Vec::from_iter(words.filter(|word| !word.is_empty())).join(" "));
    let has_unit = SCALE_WORDS.iter().any(|word| padded.contains(&format!(" {word} ")))
        || ["'000", "’000"].iter().any(|mark| text.contains(mark));
    if has_unit { Err(describe_unit(text)) } else { Ok(()) }
}

/// Fails if `cell`, which the command does not read, consists of such a unit.
pub fn check_cell(cell: &str) -> Result<(), String> {
    let word = cell.trim_matches([' ', '"']).to_lowercase();
    let is_unit = SCALE_WORDS.iter().chain(SCALE_CELLS).any(|unit| *unit == word);
    if is_unit { Err(describe_unit(cell)) } else { Ok(()) }
}

fn describe_unit(text: &str) -> String {
    format!(
        "{} may give the amounts another unit; write every amount in the ledger's currency, such as \
         12.50, and remove that text",
        quote_text(text)
    )
}
