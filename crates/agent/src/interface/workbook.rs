//! An xlsx file whose cells are all text, written in one pass.
//!
//! The libraries for workbooks keep the rows either in memory or in a plain temporary file.

use std::fmt::Write as _;
use std::io::{self, Write};

use zip::ZipWriter;
use zip::write::SimpleFileOptions;

/// Cells, each with its column.
pub type Row = Vec<(u16, String)>;

/// As many as a sheet holds below its headings. More go on to another.
const SHEET_ROWS: u32 = (1 << 20) - 1;
const SHEET_COLUMNS: u16 = 1 << 14;
const PIECE_BYTES: usize = 64 << 10;

const DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8" standalone="yes"?>"#;
const MAIN: &str = "http://schemas.openxmlformats.org/spreadsheetml/2006/main";
const PACKAGE: &str = "http://schemas.openxmlformats.org/package/2006";
const RELATIONSHIPS: &str = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
const MEDIA: &str = "application/vnd.openxmlformats-officedocument.spreadsheetml";
const FROZEN_HEADINGS: &str = r#"<sheetViews><sheetView workbookViewId="0"><pane ySplit="1" topLeftCell="A2" activePane="bottomLeft" state="frozen"/></sheetView></sheetViews>"#;
/// Format 49 is text. The cells' styles are the default, [`TEXT`] and [`BOLD_TEXT`].
const STYLES: &str = concat!(
    r#"<fonts count="2"><font><sz val="11"/><name val="Calibri"/></font><font><b/><sz val="11"/><name val="Calibri"/></font></fonts>"#,
    r#"<fills count="2"><fill><patternFill patternType="none"/></fill><fill><patternFill patternType="gray125"/></fill></fills>"#,
    r#"<borders count="1"><border><left/><right/><top/><bottom/><diagonal/></border></borders>"#,
    r#"<cellStyleXfs count="1"><xf numFmtId="0" fontId="0" fillId="0" borderId="0"/></cellStyleXfs>"#,
    r#"<cellXfs count="3"><xf numFmtId="0" fontId="0" fillId="0" borderId="0" xfId="0"/>"#,
    r#"<xf numFmtId="49" fontId="0" fillId="0" borderId="0" xfId="0" applyNumberFormat="1"/>"#,
    r#"<xf numFmtId="49" fontId="1" fillId="0" borderId="0" xfId="0" applyNumberFormat="1" applyFont="1"/></cellXfs>"#,
    r#"<cellStyles count="1"><cellStyle name="Normal" xfId="0" builtinId="0"/></cellStyles>"#,
);
const TEXT: u8 = 1;
const BOLD_TEXT: u8 = 2;

pub fn write(
    headings: &[String],
    rows: impl Iterator<Item = Row>,
    to: impl Write,
) -> io::Result<()> {
    let (mut zip, options) = (ZipWriter::new_stream(to), SimpleFileOptions::default());
    let (mut rows, mut sheets) = (rows.peekable(), 0);
    while sheets == 0 || rows.peek().is_some() {
        sheets += 1;
        zip.start_file(format!("xl/worksheets/sheet{sheets}.xml"), options)?;
        let mut xml =
            format!(r#"{DECLARATION}<worksheet xmlns="{MAIN}">{FROZEN_HEADINGS}<sheetData>"#);
        let top = (0..=SHEET_COLUMNS).zip(headings.iter().cloned());
        push_row(&mut xml, 1, top.collect(), BOLD_TEXT)?;
        for (number, row) in (2..=SHEET_ROWS + 1).zip(&mut rows) {
            push_row(&mut xml, number, row, TEXT)?;
            if xml.len() >= PIECE_BYTES {
                zip.write_all(xml.as_bytes())?;
                xml.clear();
            }
        }
        write!(zip, "{xml}</sheetData></worksheet>")?;
    }
    for (name, xml) in other_parts(sheets) {
        zip.start_file(name, options)?;
        write!(zip, "{DECLARATION}{xml}")?;
    }
    zip.finish()?.flush()
}

fn other_parts(sheets: u32) -> [(&'static str, String); 5] {
    let each = |line: &dyn Fn(u32) -> String| String::from_iter((1..=sheets).map(line));
    let part = |name: &str, kind: &str| {
        format!(r#"<Override PartName="/xl/{name}.xml" ContentType="{MEDIA}.{kind}+xml"/>"#)
    };
    let link = |id: u32, kind: &str, to: &str| {
        format!(r#"<Relationship Id="rId{id}" Type="{RELATIONSHIPS}/{kind}" Target="{to}.xml"/>"#)
    };
    let links = |all: String| {
        format!(r#"<Relationships xmlns="{PACKAGE}/relationships">{all}</Relationships>"#)
    };
    let parts = part("workbook", "sheet.main")
        + &part("styles", "styles")
        + &each(&|it| part(&format!("worksheets/sheet{it}"), "worksheet"));
    let types = format!(
        r#"<Types xmlns="{PACKAGE}/content-types"><Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/><Default Extension="xml" ContentType="application/xml"/>{parts}</Types>"#
    );
    let names = each(&|it| format!(r#"<sheet name="Sheet{it}" sheetId="{it}" r:id="rId{it}"/>"#));
    let book = format!(
        r#"<workbook xmlns="{MAIN}" xmlns:r="{RELATIONSHIPS}"><bookViews><workbookView/></bookViews><sheets>{names}</sheets></workbook>"#
    );
    let of_book = each(&|it| link(it, "worksheet", &format!("worksheets/sheet{it}")))
        + &link(sheets + 1, "styles", "styles");
    let styles = format!(r#"<styleSheet xmlns="{MAIN}">{STYLES}</styleSheet>"#);
    [
        ("[Content_Types].xml", types),
        (
            "_rels/.rels",
            links(link(1, "officeDocument", "xl/workbook")),
        ),
        ("xl/workbook.xml", book),
        ("xl/_rels/workbook.xml.rels", links(of_book)),
        ("xl/styles.xml", styles),
    ]
}

fn push_row(xml: &mut String, number: u32, mut row: Row, style: u8) -> io::Result<()> {
    row.sort_unstable_by_key(|it| it.0);
    if row.last().is_some_and(|it| it.0 >= SHEET_COLUMNS) {
        return Err(io::Error::other("it has more columns than a sheet holds"));
    }
    _ = write!(xml, r#"<row r="{number}">"#);
    for (column, text) in row.iter().filter(|it| !it.1.is_empty()) {
        xml.push_str("<c r=\"");
        push_letters(xml, *column);
        _ = write!(
            xml,
            r#"{number}" s="{style}" t="inlineStr"><is><t xml:space="preserve">"#
        );
        push_text(xml, text);
        xml.push_str("</t></is></c>");
    }
    xml.push_str("</row>");
    Ok(())
}

fn push_letters(xml: &mut String, column: u16) {
    if column >= 26 {
        push_letters(xml, column / 26 - 1);
    }
    xml.push(char::from(b'A' + (column % 26) as u8));
}

/// A workbook spells what XML cannot hold as `_x0007_`, and so must spell out the first mark of such a text.
fn push_text(xml: &mut String, text: &str) {
    for (at, letter) in text.char_indices() {
        let is_escape = || match text.as_bytes()[at..] {
            [b'_', b'x', a, b, c, d, b'_', ..] => [a, b, c, d].iter().all(u8::is_ascii_hexdigit),
            _ => false,
        };
        match letter {
            '&' => xml.push_str("&amp;"),
            '<' => xml.push_str("&lt;"),
            '>' => xml.push_str("&gt;"),
            '_' if is_escape() => xml.push_str("_x005F_"),
            '\0'..='\x08' | '\x0b'..='\x1f' | '\u{fffe}' | '\u{ffff}' => {
                _ = write!(xml, "_x{:04X}_", u32::from(letter));
            }
            _ => xml.push(letter),
        }
    }
}

#[cfg(test)]
mod tests {
    use calamine::{Data, Reader, Xlsx};

    use super::*;

    fn written(rows: impl Iterator<Item = Row>) -> Xlsx<io::Cursor<Vec<u8>>> {
        let mut file = Vec::new();
        write(&["=heading".into()], rows, &mut file).unwrap();
        Xlsx::new(io::Cursor::new(file)).unwrap()
    }

    #[test]
    fn what_looks_like_a_formula_a_number_or_markup_stays_text() {
        let texts = [
            "=HYPERLINK(\"x\")",
            "+44 7700",
            "@SUM(A1)",
            "007",
            "1-2",
            "TRUE",
            " </t>&amp; ]]>\n\t\u{1f600} ",
            "a\rb_x000D_c",
        ];
        let mut workbook = written(texts.iter().map(|it| vec![(0, it.to_string())]));
        assert!(workbook.worksheet_formula("Sheet1").unwrap().is_empty());
        let sheet = workbook.worksheet_range("Sheet1").unwrap();
        let cells = Vec::from_iter(sheet.rows().skip(1).map(|row| row[0].clone()));
        assert_eq!(cells, texts.map(|text| Data::String(text.into())));
    }

    #[test]
    fn only_a_real_escape_is_spelled_out_since_some_readers_undo_none() {
        let mut xml = String::new();
        push_text(&mut xml, "li_xiang_88 _x00aF_");
        assert_eq!(xml, "li_xiang_88 _x005F_x00aF_");
    }

    #[test]
    fn cells_keep_their_columns_and_rows_go_on_to_a_second_sheet() {
        let columns = [702, 25, 26, 701];
        let last = Vec::from(columns.map(|it| (it, it.to_string())));
        let blanks = std::iter::repeat_n(Row::new(), SHEET_ROWS as usize);
        let sheet = (written(blanks.chain([last])).worksheet_range("Sheet2")).unwrap();
        assert_eq!(sheet.get((0, 0)).unwrap(), "=heading");
        for column in columns {
            assert_eq!(sheet.get((1, column.into())).unwrap(), &*column.to_string());
        }
    }
}
