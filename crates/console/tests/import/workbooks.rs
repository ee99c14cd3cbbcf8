//! Workbooks as spreadsheets save them, and files that are not what they seem.

use std::io::{Cursor, Read, Write};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rust_xlsxwriter::{ExcelDateTime, Format, Workbook};
use zip::write::SimpleFileOptions;
use zip::{ZipArchive, ZipWriter};

use crate::support::{KEEP, assert_stops, people, read, report};

const ODS_SHEETS: &str = r#"
<style:style style:name="off"><style:table-properties table:display="false"/></style:style>
<table:table table:name="Old" table:style-name="off">
 <table:table-row><table:table-cell><text:p>ID</text:p></table:table-cell></table:table-row>
</table:table>
<table:table table:name="List">
 <table:table-row table:number-rows-repeated="2"><table:table-cell table:number-columns-repeated="16384"/></table:table-row>
 <table:table-row>
  <table:table-cell><text:p>ID</text:p></table:table-cell><table:table-cell><text:p>Name</text:p></table:table-cell>
  <table:table-cell><text:p>Group</text:p></table:table-cell><table:table-cell><text:p>Due</text:p></table:table-cell>
 </table:table-row>
 <table:table-row>
  <table:table-cell office:value="7"><text:p>007</text:p></table:table-cell>
  <table:table-cell><office:annotation><text:p>Ask first</text:p></office:annotation>
   <text:p>Ana <text:span>O&apos;Neill</text:span></text:p></table:table-cell>
  <table:table-cell table:number-rows-spanned="2"><text:p>north</text:p></table:table-cell>
  <table:table-cell office:value="5"><text:p>£5.00</text:p></table:table-cell>
 </table:table-row>
 <table:table-row>
  <table:table-cell office:value="8"/><table:table-cell><text:p>Bo</text:p></table:table-cell>
  <table:covered-table-cell><text:p>south</text:p></table:covered-table-cell>
  <table:table-cell><text:p>a<text:s text:c="2"/>b</text:p><text:p>c</text:p></table:table-cell>
 </table:table-row>
 <table:table-row>
  <table:table-cell office:value="9"/><table:table-cell><text:p>Cy</text:p></table:table-cell>
  <table:table-cell table:formula="of:=[.A1]"/>
  <table:table-cell table:formula="of:=1/0" office:string-value=""><text:p>#DIV/0!</text:p></table:table-cell>
 </table:table-row>
 <table:table-row table:number-rows-repeated="1048570"><table:table-cell table:number-columns-repeated="16384"/></table:table-row>
</table:table>"#;

fn ods(sheets: &str) -> Vec<u8> {
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    zip.start_file("content.xml", SimpleFileOptions::default())
        .unwrap();
    write!(
        zip,
        "<office:document-content>{sheets}</office:document-content>"
    )
    .unwrap();
    zip.finish().unwrap().into_inner()
}

/// A cover sheet, then a list that starts at B3.
fn workbook() -> Workbook {
    let mut book = Workbook::new();
    book.add_worksheet().write(0, 0, "Read me").unwrap();
    let sheet = book.add_worksheet();
    let format = |code| Format::new().set_num_format(code);
    sheet.write(0, 0, "Tenants").unwrap();
    sheet
        .write_row(2, 1, ["ID", "Name", "Due", "Group"])
        .unwrap();
    sheet.write_with_format(3, 1, 7, &format("00000")).unwrap();
    sheet.write(4, 1, 447_700_900_123_f64).unwrap();
    sheet.write(5, 1, "012").unwrap();
    sheet
        .write_column(3, 2, ["ليلى حداد", "Chen", "Ada"])
        .unwrap();
    let day = ExcelDateTime::from_ymd(2030, 2, 1).unwrap();
    sheet
        .write_with_format(3, 3, day, &format("dd/mm/yy"))
        .unwrap();
    sheet.write(4, 3, 0.1 + 0.2).unwrap();
    sheet
        .merge_range(3, 4, 4, 4, "north", &Format::new())
        .unwrap();
    book
}

/// The workbook, with `change` applied to each of its parts.
fn repacked(mut change: impl FnMut(&str, &mut Vec<u8>)) -> Vec<u8> {
    let mut old = ZipArchive::new(Cursor::new(workbook().save_to_buffer().unwrap())).unwrap();
    let mut new = ZipWriter::new(Cursor::new(Vec::new()));
    for index in 0..old.len() {
        let (mut part, mut bytes) = (old.by_index(index).unwrap(), Vec::new());
        part.read_to_end(&mut bytes).unwrap();
        let name = String::from_utf8(part.name_raw().into()).unwrap();
        change(&name, &mut bytes);
        new.start_file(name, SimpleFileOptions::default()).unwrap();
        new.write_all(&bytes).unwrap();
    }
    new.finish().unwrap().into_inner()
}

fn edited(part: &str, old: &str, new: &str) -> Vec<u8> {
    repacked(|name, bytes| {
        if name.ends_with(part) {
            let text = str::from_utf8(bytes).unwrap();
            assert!(text.contains(old), "{text}");
            *bytes = text.replacen(old, new, 1).into();
        }
    })
}

#[test]
fn a_workbook_reads_as_it_looks() {
    let mut book = workbook();
    let expected = [
        "00007/ليلى حداد/Due=01/02/30/north",
        "447700900123/Chen/Due=0.3/north",
        "012/Ada",
    ];
    assert_eq!(people(book.save_to_buffer().unwrap(), ""), expected);
    book.add_worksheet()
        .write_column(0, 0, ["id", "x"])
        .unwrap();
    let file = book.save_to_buffer().unwrap();
    assert_stops(
        &file,
        "",
        "choose the sheet from “Sheet1”, “Sheet2”, “Sheet3”",
    );
    assert_eq!(people(&file, "sheet=Sheet3"), ["x/"]);
}

#[test]
fn a_zip_bomb_is_refused_whatever_size_it_claims() {
    let mut size = 0;
    let file = repacked(|name, bytes| {
        if name.ends_with("sheet2.xml") {
            bytes.extend("<!---->".repeat(10_000).bytes());
            size = bytes.len() as u32;
        }
    });
    for (claim, words) in [(1_000, "damaged"), (600 << 20, "512 MiB unpacked")] {
        let mut bomb = file.clone();
        while let Some(at) = bomb.windows(4).position(|it| it == size.to_le_bytes()) {
            bomb[at..at + 4].copy_from_slice(&u32::to_le_bytes(claim));
        }
        assert_stops(&bomb, "", words);
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn what_would_fill_the_memory_is_refused() {
    let cases = [
        (
            "sharedStrings.xml",
            "Chen",
            "x".repeat(2 << 20),
            "128 KiB in a cell",
        ),
        (
            "sharedStrings.xml",
            "Chen",
            "x&amp;".repeat(100_000),
            "128 KiB in a cell",
        ),
        (
            "sharedStrings.xml",
            "</sst>",
            "<si/>".repeat(8_000_001),
            "different texts",
        ),
        (
            "sheet2.xml",
            "</sheetData>",
            "<a>".repeat(100),
            "nested too deeply",
        ),
        (
            "styles.xml",
            "</cellXfs>",
            "<xf/>".repeat(1 << 20),
            "too many styles",
        ),
    ];
    for (part, before, filler, words) in cases {
        assert_stops(edited(part, before, &(filler + before)), "", words);
    }
    let repeated = |rows: u32, columns: u32| {
        ods(&format!(
            r#"<table name="A"><table-row number-rows-repeated="{rows}">
            <table-cell number-columns-repeated="{columns}"><p>id</p></table-cell></table-row></table>"#
        ))
    };
    assert_stops(repeated(u32::MAX, 1), "", "1048576 rows");
    assert_stops(repeated(1, u32::MAX), "", "256 columns");
}

#[test]
fn numbers_are_read_as_their_format_shows_them() {
    let cases = [
        (7_700_900_123.0, r"00000\ 000000", "07700 900123"),
        (
            5_551_234_567.0,
            r"[<=9999999]###\-####;\(###\)\ ###\-####",
            "(555) 123-4567",
        ),
        (1250.0, "[$£-809]#,##0.00", "£1,250.00"),
        (
            612.5,
            r#"_("$"* #,##0.00_);_("$"* \(#,##0.00\);_("$"* "-"??_);_(@_)"#,
            "$612.50",
        ),
        (1.005, "0.00", "1.01"),
        (1.5, "# ?/?", "1 1/2"),
        (0.125, "0.0%", "12.5%"),
        (43528.0, r"d\ mmmm\ yyyy", "4 March 2019"),
        (43528.75, "h:mm AM/PM", "6:00 PM"),
        (43528.0, r"[$-40C]d\ mmmm\ yyyy", "2019-03-04"),
        (47515.42014, "hh:mm dd/mm/yyyy", "10:05 01/02/2030"),
        (47515.604167, "h:mm AM/PM mmm d", "2:30 PM Feb 1"),
        (0.604167, "hh.mm", "14.30"),
        (47514.9999999998, "dd/mm/yyyy hh:mm", "01/02/2030 00:00"),
        (47515.0, "[$-409]ddd, d.m.yy;@", "Fri, 1.2.30"),
        (1.5, "[h]:mm", "36:00"),
        (0.000_712, "mm:ss.0", "01:01.5"),
        (250.0, r#""£"General"#, "£250"),
        (-250.5, r#"General" due""#, "-250.5 due"),
        (-42.25, "General;-General;", "-42.25"),
        (-42.25, "[<1000]0.00;#,##0", "-42.25"),
        (-42.25, "#,##0.00_);[Red](#,##0.00)", "(42.25)"),
        (-1250.0, r#"#,##0.00\ "€""#, "-1,250.00 €"),
        (1_500.0, r#"0,"k""#, "2k"),
        (3.0, r#""Flat "@"#, "Flat 3"),
        (12.0, r#""No. "000"#, "No. 012"),
    ];
    let short_date = (
        43528.0,
        Format::new().set_num_format_index(14),
        "2019-03-04",
    );
    let cases =
        cases.map(|(number, code, shown)| (number, Format::new().set_num_format(code), shown));
    for (number, format, shown) in cases.into_iter().chain([short_date]) {
        let mut book = Workbook::new();
        let sheet = book.add_worksheet().write_row(0, 0, ["id", "x"]).unwrap();
        sheet
            .write_with_format(1, 0, 1234, &Format::new().set_num_format("#,##0.00"))
            .unwrap();
        sheet.write_with_format(1, 1, number, &format).unwrap();
        assert_eq!(
            people(book.save_to_buffer().unwrap(), ""),
            [format!("1234//x={shown}")]
        );
    }
    let long = edited("sheet2.xml", "447700900123", "4477009001234567890");
    assert_stops(long, "", "rounded its id");
}

#[test]
fn a_format_that_cannot_be_followed_makes_a_bad_row() {
    let cases = [
        (123_456.5, "0/00000"),
        (0.5, "ss.000000000000000"),
        (-5.0, "dd/mm/yyyy"),
        (3.0, ";;;"),
        (-42.25, "0.00;[Red]0.00"),
        (47515.0, "[$-1070000]d/m/yyyy"),
        (47515.0, "[$-411]ge.m.d"),
        (47515.0, "TT.MM.JJJJ"),
        (47515.5, "h AM/PM mm/dd"),
    ];
    for (number, code) in cases {
        let mut book = Workbook::new();
        let sheet = book.add_worksheet().write_row(0, 0, ["id", "x"]).unwrap();
        let format = Format::new().set_num_format(code);
        sheet.write(1, 0, 1).unwrap();
        sheet.write_with_format(1, 1, number, &format).unwrap();
        let file = book.save_to_buffer().unwrap();
        assert_stops(&file, "", "row 2: its “x” has a format");
        assert_eq!(people(&file, "skip=x"), ["1/"], "{code}");
    }
}

#[test]
fn what_a_merge_hides_is_not_read_and_a_text_has_its_format() {
    let mut book = Workbook::new();
    let (sheet, plain) = (book.add_worksheet(), Format::new());
    sheet.merge_range(1, 1, 3, 1, "", &plain).unwrap();
    sheet.merge_range(2, 2, 2, 3, "", &plain).unwrap();
    let rows = [
        ["id", "group", "hearing", "room"],
        ["1", "North", "May", "2"],
        ["2", "South", "Postponed", "Court 4"],
        ["3", "", "June", "B"],
        ["4", "West", "", ""],
    ];
    sheet.write_row_matrix(0, 0, rows).unwrap();
    let court = Format::new().set_num_format(r#""Court "@"#);
    sheet.write_with_format(3, 3, "B", &court).unwrap();
    let expected = [
        "1//hearing=May/room=2/North",
        "2//hearing=Postponed/North",
        "3//hearing=June/room=Court B/North",
        "4//West",
    ];
    assert_eq!(people(book.save_to_buffer().unwrap(), ""), expected);
}

#[test]
fn texts_are_read_in_every_form_that_xlsx_has() {
    let rich = r#"<r><t>Ch</t></r><r><rPr><b/></rPr><t>&#101;n_x0020_&amp;_x005F_x0041_</t></r><rPh><t>hint</t></rPh>"#;
    let file = edited("sharedStrings.xml", "<t>Chen</t>", rich);
    assert_eq!(
        people(file, KEEP)[1],
        "447700900123/Chen &_x0041_/Due=0.3/north"
    );
    let row = r#"<row><c/><c t="inlineStr"><is><t>13</t></is></c><c t="str"><f>A1</f><v>Bo</v></c><c t="b"><v>1</v></c></row></sheetData>"#;
    assert_eq!(
        people(edited("sheet2.xml", "</sheetData>", row), KEEP)[3],
        "13/Bo/Due=TRUE"
    );
}

#[test]
fn a_formula_with_no_result_is_not_a_value() {
    let cells = [
        ("<c><f>1+1</f><v/></c>", "never calculated"),
        ("<c><f>1+1</f></c>", "never calculated"),
        ("<c><f>1+1</f><v>0</v></c>", "never calculated"),
        (r#"<c t="e"><f>1/0</f><v>#DIV/0!</v></c>"#, "#DIV/0!"),
    ];
    for (cell, words) in cells {
        let row = format!("<row><c/><c><v>13</v></c><c><v>5</v></c>{cell}</row></sheetData>");
        let file = edited("sheet2.xml", "</sheetData>", &row);
        assert_eq!(people(&file, KEEP)[3], "13/5");
        assert!(
            report(&file, KEEP).unread.first[0].contains(words),
            "{cell}"
        );
    }
}

#[test]
fn an_ods_sheet_reads_as_it_looks() {
    let file = ods(ODS_SHEETS);
    let expected = [
        "007/Ana O'Neill/Due=£5.00/north",
        "8/Bo/Due=a  b\nc/north",
        "9/Cy",
    ];
    assert_eq!(people(&file, ""), expected);
    let report = report(&file, "");
    assert_eq!(
        (report.header_row, &report.sheets[..]),
        (3, &["List".to_owned()][..])
    );
    assert_eq!(report.unread.count, 2);
}

#[test]
fn damaged_files_never_panic() {
    let seeds = std::env::var("LANTERN_IMPORT_SEEDS").map_or(400, |it| it.parse().unwrap());
    let mut refused = 0;
    for seed in 0..seeds {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut mutate = |bytes: &mut Vec<u8>| {
            let alphabet = b"\"<>/,;\n\r 019-.EZ#\xc3\xff";
            let (at, byte) = (
                rng.random_range(0..bytes.len()),
                alphabet[rng.random_range(0..alphabet.len())],
            );
            let replaced = at..at + rng.random_range(0..2);
            bytes.splice(replaced, vec![byte; rng.random_range(0..12)]);
        };
        let mut text = "id,name,tags\n7,Inés,\"a, b\"\n8,Bo,\n".into();
        let (mut packed, mut sheets) = (workbook().save_to_buffer().unwrap(), ODS_SHEETS.into());
        mutate(&mut sheets);
        mutate(&mut text);
        mutate(&mut packed);
        let part = [
            "sheet2.xml",
            "styles.xml",
            "sharedStrings.xml",
            "workbook.xml",
            "xml.rels",
        ][seed as usize % 5];
        let inside = repacked(|name, bytes| {
            if name.ends_with(part) {
                mutate(bytes);
            }
        });
        for file in [text, packed, inside, ods(&String::from_utf8_lossy(&sheets))] {
            let outcome = std::panic::catch_unwind(|| read(file, "").map(drop));
            if let Err(problem) = outcome.unwrap_or_else(|_| panic!("seed {seed}")) {
                assert!(!problem.contains("parser panicked"), "seed {seed}");
                refused += 1;
            }
        }
    }
    assert!(refused > seeds / 2, "the damage was too gentle");
}

#[test]
fn a_wide_sheet_stops_only_its_own_import() {
    let mut book = workbook();
    let days = book.add_worksheet().set_name("Days").unwrap();
    days.write_row(0, 0, 1..=366).unwrap();
    let days = r#"<table:table table:name="Days"><table:table-row>
        <table:table-cell table:number-columns-repeated="366" office:value="1"/>
        </table:table-row></table:table>"#;
    let files = [
        (book.save_to_buffer().unwrap(), "sheet=Sheet2"),
        (ods(&format!("{days}{ODS_SHEETS}")), "sheet=List"),
    ];
    for (file, chosen) in files {
        assert_eq!(people(&file, "").len(), 3);
        assert_eq!(people(&file, chosen).len(), 3);
        assert_stops(&file, "sheet=Days", "256 columns");
    }
}

#[test]
fn an_error_in_an_edited_export_is_no_text() {
    let mut book = Workbook::new();
    let sheet = book.add_worksheet();
    sheet
        .write_row(0, 0, ["id", "Lantern status", "A", "B"])
        .unwrap();
    sheet.write_row(1, 0, ["1", "invited", "#N/A"]).unwrap();
    let failed = rust_xlsxwriter::Formula::new("NA()").set_result("#N/A");
    sheet.write(1, 3, failed).unwrap();
    let file = book.save_to_buffer().unwrap();
    assert_eq!(people(&file, ""), ["1//A=#N/A"]);
    assert!(report(&file, "").unread.first[0].ends_with("error “#N/A”"));
}

#[test]
fn a_long_code_that_was_typed_after_an_apostrophe_is_whole() {
    let saved = |format: Format| {
        let mut book = Workbook::new();
        let sheet = book.add_worksheet();
        sheet.write_row(0, 0, ["ID", "Code"]).unwrap();
        sheet.write_column(1, 0, ["a", "b"]).unwrap();
        for (row, code) in [(1, "1234567890123450000"), (2, "9876543210987654321")] {
            sheet.write_with_format(row, 1, code, &format).unwrap();
        }
        book.save_to_buffer().unwrap()
    };
    assert_stops(saved(Format::new()), "", "choose to skip rounded numbers");
    let typed = saved(Format::new().set_quote_prefix());
    assert_eq!(people(typed, "")[0], "a//Code=1234567890123450000");
}
