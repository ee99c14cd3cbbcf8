//! Lists as CSV, ods and xlsx. In a workbook, each byte past ASCII stands for a piece of its XML.
#![no_main]

use std::io::{Cursor, Write};

use lantern_console::import::{self, Options, Report};
use zip::write::SimpleFileOptions;
use zip::{CompressionMethod, ZipWriter};

const ODS: &str = r#"<table-row>|</table-row>|<table-cell><p>|</p></table-cell>|<table-cell value="7"/>|<table-cell formula="x"/>|<table-cell number-rows-spanned="3" number-columns-repeated="2"><p>|<table-row number-rows-repeated="3">|<covered-table-cell/>|<s c="9"/>|<annotation><p>x</p></annotation>|</table><table name="B">|&amp;|é"#;
const XLSX: &str = r#"<row>|</row>|<c><v>|</v></c>|<c t="s"><v>|<c t="str"><f/><v>|<c t="d"><v>|<c r="B3"><v>|<row r="9">|<mergeCell ref="A2:A5"/>|<c t="inlineStr"><is><t>|</t></is></c>|_x0041_|é"#;
const RELATIONSHIPS: &str = r#"<r><r Id="a" Type="officeDocument" Target="book"/><r Id="b" Type="worksheet" Target="sheet"/><r Id="c" Type="styles" Target="styles"/></r>"#;

fn xml(data: &[u8], pieces: &str) -> String {
    let pieces = Vec::from_iter(pieces.split('|'));
    let piece = |byte: &u8| match byte.is_ascii() {
        true => char::from(*byte).to_string(),
        false => pieces[usize::from(*byte) % pieces.len()].to_owned(),
    };
    data.iter().map(piece).collect()
}

fn zipped(parts: &[(&str, &str)]) -> Vec<u8> {
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    let stored = SimpleFileOptions::default().compression_method(CompressionMethod::Stored);
    for (name, text) in parts {
        zip.start_file(*name, stored).unwrap();
        zip.write_all(text.as_bytes()).unwrap();
    }
    zip.finish().unwrap().into_inner()
}

fn xlsx(format: &str, rows: &str) -> Vec<u8> {
    let styles =
        format!("<s><numFmt numFmtId='164' formatCode='{format}'/><xf numFmtId='164'/></s>");
    let sheet = format!(r#"<s><row><c t="str"><v>id</v></c></row>{rows}</s>"#);
    zipped(&[
        ("_rels/.rels", RELATIONSHIPS),
        ("_rels/book.rels", RELATIONSHIPS),
        ("book", r#"<sheet name="A" id="b"/>"#),
        ("styles", &styles),
        ("sheet", &sheet),
    ])
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((kind, data)) = data.split_first() else {
        return;
    };
    let file = match (kind % 5, data.split_first_chunk()) {
        (0, _) => [b"id,name,tags,opted out\n", data].concat(),
        (1, _) => {
            let head = "<table-row><table-cell><p>id</p></table-cell></table-row>";
            let sheet = format!("<table name='A'>{head}{}</table>", xml(data, ODS));
            zipped(&[("content.xml", &sheet)])
        }
        (2, _) => xlsx("0.00", &xml(data, XLSX)),
        (3, Some((number, format))) => {
            let row = format!("<row><c><v>{}</v></c></row>", f64::from_le_bytes(*number));
            xlsx(&String::from_utf8_lossy(format), &row)
        }
        _ => data.into(),
    };
    let options = Options {
        skip_bad_rows: kind & 128 > 0,
        keep_doubtful_rows: kind & 64 > 0,
        ..Options::default()
    };
    let _ = import::read(
        file,
        &options,
        &[],
        &Default::default(),
        &mut Report::default(),
    );
});
