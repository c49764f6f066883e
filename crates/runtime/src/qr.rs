//! QR codes of invoices, addresses and receipts.

use meshpay_protocol::text::MAX_NAMED_TEXT_LENGTH;
use qrcode::render::{svg, unicode};
use qrcode::{EcLevel, QrCode};
use rxing::common::HybridBinarizer;
use rxing::multi::MultipleBarcodeReader;
use rxing::qrcode::cpp_port::QrReader;
use rxing::{BinaryBitmap, Luma8LuminanceSource};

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
/// It takes milliseconds, so do not call it on a node's thread.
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
    let decode_codes = |pixels: Vec<u8>| {
        let source = Luma8LuminanceSource::new(pixels, width as u32, height as u32).ok()?;
        let codes =
            QrReader.decode_multiple(&mut BinaryBitmap::new(HybridBinarizer::new(source))).ok()?;
        Some(Vec::from_iter(codes.iter().map(|code| code.getText().to_owned())))
    };
    // The output of `render_blocks` is inverted when it is printed as dark text on white.
    let frames = [pixels.to_vec(), pixels.iter().map(|luminance| !luminance).collect()];
    // Anyone can hold anything in front of a camera, so a panic of the decoder is an empty frame.
    let texts = (frames.into_iter())
        .filter_map(|frame| std::panic::catch_unwind(|| decode_codes(frame)).ok().flatten());
    Ok(Scan { texts: texts.flatten().collect() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tilted_code_of_any_length_and_polarity_is_read() {
        const SIDE: usize = 400;
        for length in (100..=MAX_NAMED_TEXT_LENGTH).rev().step_by(20) {
            let text =
                String::from_iter((0..length).map(|it| char::from(b'A' + (it * it % 23) as u8)));
            let code = encode_text(&text).unwrap();
            let (module_count, (sine, cosine)) = (code.width() as f64, (length as f64).sin_cos());
            let pixels = Vec::from_iter((0..SIDE * SIDE).map(|index| {
                let [x, y] = [index % SIDE, index / SIDE].map(|it| (it as f64 - 200.0) / 240.0);
                let position = [x * cosine + y * sine, y * cosine - x * sine]
                    .map(|offset| (offset + 0.5) * module_count);
                let is_dark = position.iter().all(|it| (0.0..module_count).contains(it))
                    && code[(position[0] as usize, position[1] as usize)] == qrcode::Color::Dark;
                if is_dark == (length / 20 % 2 == 0) { 60 } else { 180 }
            }));
            assert_eq!(scan_frame(SIDE, &pixels).unwrap().texts, [text], "length {length}");
        }
    }
}
