//! UniFFI's generator, at the version of the library.

fn main() {
    uniffi::uniffi_bindgen_main();
}
