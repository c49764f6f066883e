//! QR codes of invoices, addresses and receipts.

use meshpay_protocol::text::MAX_TEXT_LENGTH;
use qrcode::render::{svg, unicode};
use qrcode::{EcLevel, QrCode};

/// The text is not a meshpay text form.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected 1 to {MAX_TEXT_LENGTH} ASCII letters and digits")]
pub struct QrError;

fn encode_text(text: &str) -> Result<QrCode, QrError> {
    let is_valid = (1..=MAX_TEXT_LENGTH).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric());
    // Bech32m ignores case, and upper case takes 5.5 bits a character instead of 8.
    let encode = || QrCode::with_error_correction_level(text.to_ascii_uppercase(), EcLevel::L).ok();
    is_valid.then(encode).flatten().ok_or(QrError)
}

/// Renders `text` as an SVG document.
pub fn render_svg(text: &str) -> Result<String, QrError> {
    Ok(encode_text(text)?.render::<svg::Color>().build())
}

/// Renders `text` with two modules per character, for light characters on a dark background.
pub fn render_blocks(text: &str) -> Result<String, QrError> {
    use unicode::Dense1x2::{Dark, Light};
    Ok(encode_text(text)?.render().dark_color(Light).light_color(Dark).build())
}
