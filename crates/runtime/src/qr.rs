//! QR codes of invoices, addresses and receipts.

use meshpay_protocol::text::MAX_NAMED_TEXT_LENGTH;
use qrcode::render::{svg, unicode};
use qrcode::{EcLevel, QrCode};

use crate::model::{ErrorBody, ErrorCode, Scan};

/// The largest width and height of a camera frame, in pixels.
pub const MAX_FRAME_SIDE_PIXELS: usize = 1024;

/// The text is not a meshpay text form.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected 1 to {MAX_NAMED_TEXT_LENGTH} ASCII letters and digits")]
pub struct QrError;

fn encode_text(text: &str) -> Result<QrCode, QrError> {
    let is_valid = (1..=MAX_NAMED_TEXT_LENGTH).contains(&text.len())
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

/// Reads the QR codes in a camera frame. `pixels` has one byte of luminance per pixel, row by row.
/// It takes tens of milliseconds, so do not call it on a node's thread.
pub fn scan_frame(width: usize, pixels: &[u8]) -> Result<Scan, ErrorBody> {
    let sides = 1..=MAX_FRAME_SIDE_PIXELS;
    let height = pixels.len().checked_div(width).unwrap_or(0);
    if !sides.contains(&width) || !sides.contains(&height) || width * height != pixels.len() {
        let message = format!(
            "the frame has {} bytes and width {width}; expected whole rows, and a width and a \
             height of 1 to {MAX_FRAME_SIDE_PIXELS}",
            pixels.len()
        );
        return Err(ErrorBody::new(ErrorCode::InvalidRequest, message));
    }
    let decode_grids = || {
        let get_pixel = |x, y| pixels[y * width + x];
        let mut image = rqrr::PreparedImage::prepare_from_greyscale(width, height, get_pixel);
        let grids = image.detect_grids();
        let texts = Vec::from_iter(grids.iter().filter_map(|grid| Some(grid.decode().ok()?.1)));
        Scan { unreadable_count: grids.len() - texts.len(), texts }
    };
    // rqrr asserts properties of a code's geometry, which a distorted frame can violate.
    Ok(std::panic::catch_unwind(decode_grids).unwrap_or_default())
}
