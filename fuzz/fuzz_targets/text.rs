//! The text codings. A reader expands a text only behind a proof, so the module is compiled in here.
#![no_main]

#[path = "../../crates/notification/src/text/mod.rs"]
mod text;

use lantern_protocol::RecordFormat;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((coding, bytes)) = data.split_first() else {
        return;
    };
    if let Some(plain) = text::decompress(coding % 5, bytes) {
        let format = [RecordFormat::Short, RecordFormat::Bundled][plain.len() % 2];
        let (coding, coded) = text::compress(&plain, format);
        assert_eq!(text::decompress(coding, &coded), Some(plain));
    }
});
