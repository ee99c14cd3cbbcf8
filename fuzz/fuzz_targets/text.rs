//! The text codings. A reader expands a text only behind a proof, so the module is compiled in here.
#![no_main]

#[path = "../../crates/notification/src/text/mod.rs"]
mod text;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((coding, bytes)) = data.split_first() else {
        return;
    };
    if let Some(plain) = text::decompress(coding % 5, bytes) {
        let part = [text::Part::Fields, text::Part::Text, text::Part::Marked][plain.len() % 3];
        let (coding, coded) = text::compress(&plain, part);
        let coding = text::unmarked(coding).unwrap_or(coding);
        assert_eq!(text::decompress(coding, &coded), Some(plain));
    }
});
