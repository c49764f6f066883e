//! A fake camera for Chromium, which plays a video file.

use std::path::PathBuf;

use qrcode::{Color, EcLevel, QrCode};
use tempfile::TempDir;

use crate::support::browser::Browser;
use crate::support::network::{Node, get_text};

const WIDTH: usize = 640;
const HEIGHT: usize = 480;
const CODE_SIDE_PIXELS: f64 = 300.0;
const TILT_RADIANS: f64 = 0.2;

/// Chromium reads the file each time that a page turns the camera on.
pub struct Camera {
    directory: TempDir,
}

impl Camera {
    pub fn create() -> Self {
        Self { directory: tempfile::tempdir().unwrap() }
    }

    fn get_path(&self) -> PathBuf {
        self.directory.path().join("camera.y4m")
    }

    /// Opens the wallet of `node` in a browser that has this camera and prefers `language`.
    pub async fn open_wallet(&self, node: &Node, language: &str) -> Browser {
        let options = [
            "use-fake-device-for-media-stream",
            "use-fake-ui-for-media-stream",
            &format!("use-file-for-fake-video-capture={}", self.get_path().display()),
            &format!("accept-lang={language}"),
        ];
        Browser::open_link(&get_text(&node.run_json(&["wallet"])["url"]), &options).await
    }

    pub fn show_code(&self, text: &str) {
        self.show_blurred_code(text, 1);
    }

    /// Shows `text` as a tilted QR code in uneven light, with a box blur of `blur_radius` pixels.
    pub fn show_blurred_code(&self, text: &str, blur_radius: i32) {
        let code = QrCode::with_error_correction_level(text.to_uppercase(), EcLevel::L).unwrap();
        let module_count = code.width() as f64;
        let (sine, cosine) = TILT_RADIANS.sin_cos();
        let is_dark = |x: i32, y: i32| {
            let (x, y) = (f64::from(x - WIDTH as i32 / 2), f64::from(y - HEIGHT as i32 / 2));
            let position = [x * cosine + y * sine, y * cosine - x * sine]
                .map(|offset| (offset / CODE_SIDE_PIXELS + 0.5) * module_count);
            position.iter().all(|index| (0.0..module_count).contains(index))
                && code[(position[0] as usize, position[1] as usize)] == Color::Dark
        };
        let mut video =
            format!("YUV4MPEG2 W{WIDTH} H{HEIGHT} F10:1 Ip A1:1 C420jpeg\nFRAME\n").into_bytes();
        let offsets = -blur_radius..=blur_radius;
        for y in 0..HEIGHT as i32 {
            for x in 0..WIDTH as i32 {
                let count_row = |dy| offsets.clone().filter(|dx| is_dark(x + dx, y + dy)).count();
                let dark_count: usize = offsets.clone().map(count_row).sum();
                let paper = 150 + x as usize / 10;
                video.push((paper - 110 * dark_count / offsets.clone().count().pow(2)) as u8);
            }
        }
        // The two chroma planes are neutral.
        video.resize(video.len() + WIDTH * HEIGHT / 2, 128);
        std::fs::write(self.get_path(), video).unwrap();
    }
}
