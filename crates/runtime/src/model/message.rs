//! Texts for a user, with a code and parameters so that an app can translate them.

mod texts;

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize, Serializer};
use serde_json::Value;
use utoipa::ToSchema;

pub use self::texts::Text;
use super::{format_amount, format_duration};

/// A text for the user. `/locales/en.json` has the template of each code, under `node.CODE`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct Message {
    /// A stable name, such as `reservation_short`. Show `text` for a code that you do not know.
    pub code: String,
    /// The values of the template's placeholders. A name's suffix gives its unit: `_cents`, `_s`,
    /// `_count`, `_address` (a short address) or `_kind` (`phone` or `kiosk`). `detail` is English.
    #[serde(serialize_with = "serialize_sorted")]
    pub parameters: HashMap<String, String>,
    /// The message in English.
    pub text: String,
}

/// Equal messages must have equal JSON, by which clients detect a change. UniFFI has no sorted map.
fn serialize_sorted<S: Serializer>(
    map: &HashMap<String, String>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    BTreeMap::from_iter(map).serialize(serializer)
}

impl Message {
    /// Returns the English template of every code.
    pub fn list_templates() -> impl Iterator<Item = (String, &'static str)> {
        Text::TEMPLATES.iter().map(|(name, template)| (convert_to_snake_case(name), *template))
    }

    /// Returns the English text of each of `messages`.
    pub fn list_texts(messages: &[Self]) -> Vec<String> {
        messages.iter().map(|message| message.text.clone()).collect()
    }
}

fn convert_to_snake_case(name: &str) -> String {
    let mut code = String::new();
    for character in name.chars() {
        code.extend((character.is_uppercase() && !code.is_empty()).then_some('_'));
        code.push(character.to_ascii_lowercase());
    }
    code
}

fn format_parameter(name: &str, value: &str) -> String {
    match value.parse::<u64>() {
        Ok(cents) if name.ends_with("_cents") => format_amount(cents),
        Ok(duration_s) if name.ends_with("_s") => format_duration(duration_s),
        _ => value.to_owned(),
    }
}

impl From<Text> for Message {
    fn from(source: Text) -> Self {
        let json = serde_json::to_value(&source).expect("a text has only numbers and strings");
        let to_text =
            |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        let fields = json["parameters"].as_object().into_iter().flatten();
        let parameters: HashMap<_, _> =
            fields.map(|(name, value)| (name.clone(), to_text(value))).collect();
        // The pieces alternate between literal text and a parameter's name.
        let pieces = source.get_template().split(['{', '}']).enumerate();
        let text = String::from_iter(pieces.map(|(index, piece)| match index % 2 {
            0 => piece.to_owned(),
            _ => format_parameter(piece, parameters.get(piece).map_or(piece, String::as_str)),
        }));
        Self { code: to_text(&json["code"]), parameters, text }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_has_raw_parameters_and_a_formatted_text() {
        let message = Message::from(Text::FeeAboveLimit { fee_cents: 125, max_fee_cents: 50 });
        let expected = r#"{"code":"fee_above_limit","parameters":{"fee_cents":"125","max_fee_cents":"50"},"text":"The relays charge 1.25, and your maximum fee is 0.50."}"#;
        assert_eq!(serde_json::to_string(&message).unwrap(), expected);
        assert!(Message::list_templates().any(|(code, _)| code == message.code));
    }

    #[test]
    fn braces_in_a_parameter_are_not_a_placeholder() {
        let detail = "{detail} {".to_owned();
        assert_eq!(Message::from(Text::LinkProblem { detail: detail.clone() }).text, detail);
    }
}
