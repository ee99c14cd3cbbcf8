//! Excel's workbooks (ECMA-376, part 1, section 18).

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};

use jiff::civil;
use ssfmt::DateSystem;

use super::archive::{Archive, Next, Node, Tag, append};
use super::book::{Book, MAX_SHEETS, Visitor, Wanted, damaged};
use super::grid::Grid;
use super::number::Format;
use crate::import::cell::{FAULT_MARK, UNCALCULATED, UNSHOWN};
use crate::import::cut_codes::looks_cut;
use crate::import::table::{Table, Texts};
use crate::import::{Error, MAX_COLUMNS, MAX_FILE_BYTES, MAX_ROWS};

const MAX_SHARED_TEXTS: usize = 8_000_000;
/// Several times what Excel allows of each.
const MAX_FORMATS: usize = 2_000;
const MAX_STYLES: usize = 1 << 20;
const MAX_RELATIONSHIPS: usize = 10_000;
const YES: &[&str] = &["1", "true"];

pub struct Xlsx<'a> {
    archive: Archive<'a>,
    /// The name and the part of each visible sheet.
    sheets: Vec<(String, String)>,
    shared: Shared,
}

/// What the cells of all sheets refer to.
#[derive(Default)]
struct Shared {
    texts: Texts,
    /// The id of each style's format, and whether its cells were typed with an apostrophe before them.
    styles: Vec<(u32, bool)>,
    formats: HashMap<u32, Format>,
    date_system: DateSystem,
    /// Set by programs that write formulas without working them out, and put 0 for each result.
    is_uncalculated: bool,
}

struct Relationship {
    id: String,
    kind: String,
    part: String,
}

/// A row and a column, from 0.
type Place = (u32, u32);
/// The last place of each merged cell, by its first.
type Merges = BTreeMap<Place, Place>;

#[derive(Default)]
struct Cell {
    place: Place,
    style: usize,
    kind: String,
    has_formula: bool,
    value: Text,
}

/// The text of `<t>` and `<v>` elements, less the hints for pronouncing it.
#[derive(Default)]
struct Text {
    text: String,
    is_open: bool,
}

impl<'a> Xlsx<'a> {
    pub fn open(mut archive: Archive<'a>) -> Result<Self, Error> {
        let root = relationships(&mut archive, "")?;
        let book = root.iter().find(|it| it.kind == "officeDocument");
        let book = &book.ok_or_else(|| damaged("it names no workbook"))?.part;
        let parts = relationships(&mut archive, book)?;
        let (mut sheets, mut shared) = (Vec::new(), Shared::default());
        let worksheets = parts.iter().filter(|it| it.kind == "worksheet");
        let worksheets = HashMap::<_, _>::from_iter(worksheets.map(|it| (&it.id, &it.part)));
        archive.walk(book, |node| {
            let Node::Open(tag) = node else {
                return Ok(Next::Continue);
            };
            match tag.name() {
                "workbookPr" if tag.is("date1904", YES)? => {
                    shared.date_system = DateSystem::Date1904;
                }
                "calcPr" => shared.is_uncalculated = tag.is("fullCalcOnLoad", YES)?,
                "sheet" if sheets.len() <= MAX_SHEETS => {
                    let is_shown = !tag.is("state", &["hidden", "veryHidden"])?;
                    if let Some(part) = worksheets.get(&tag.label("id")?).filter(|_| is_shown) {
                        sheets.push((tag.label("name")?, (*part).clone()));
                    }
                }
                _ => {}
            }
            Ok(Next::Continue)
        })?;
        let find = |kind| parts.iter().find(|it| it.kind == kind);
        if let Some(texts) = find("sharedStrings").filter(|it| archive.has(&it.part)) {
            shared.read_texts(&mut archive, &texts.part)?;
        }
        if let Some(styles) = find("styles") {
            shared.read_styles(&mut archive, &styles.part)?;
        }
        Ok(Self {
            archive,
            sheets,
            shared,
        })
    }

    /// Also gives the sheet's merges, which follow its cells.
    fn read(
        &mut self,
        part: &str,
        most_rows: usize,
        merged: &Merges,
    ) -> Result<(Table, Merges), Error> {
        let (mut grid, mut cell, mut merges) =
            (Grid::new(most_rows), Cell::default(), Merges::new());
        let (mut next, mut ahead) = ((0, 0), merged.iter().peekable());
        // For each column, the last row that a merge has covered so far.
        let mut covered = [None; MAX_COLUMNS];
        self.archive.walk(part, |node| {
            match &node {
                Node::Open(tag) => match tag.name() {
                    "row" => next = (tag.number("r")?.map_or(next.0, |it: u32| it.max(1) - 1), 0),
                    "c" => cell.begin(tag, next)?,
                    "f" => cell.has_formula = true,
                    "v" if cell.kind == "inlineStr" => return Ok(Next::Skip),
                    "mergeCell" => note_merge(&mut merges, &tag.label("ref")?)?,
                    "extLst" => return Ok(Next::Skip),
                    _ => {}
                },
                Node::Close("c") => {
                    let (row, column) = cell.place;
                    while let Some((first, last)) = ahead.next_if(|it| *it.0 < cell.place) {
                        let columns = covered.iter_mut().take(last.1 as usize + 1);
                        (columns.skip(first.1 as usize)).for_each(|it| *it = Some(last.0));
                    }
                    // What a merge hides may still have its old text.
                    if covered
                        .get(column as usize)
                        .is_none_or(|it| *it < Some(row))
                    {
                        let last_row = merged.get(&cell.place).map_or(row, |it| it.0);
                        grid.put(row, column, &self.shared.show(&cell)?, last_row)?;
                    }
                    next.1 = column.saturating_add(1);
                }
                Node::Close("row") if grid.rows() >= most_rows => return Ok(Next::Stop),
                Node::Close("row") => next.0 = next.0.saturating_add(1),
                _ => {}
            }
            cell.value.handle(&node)
        })?;
        Ok((grid.finish()?, merges))
    }
}

impl Book for Xlsx<'_> {
    fn visit(&mut self, wanted: Wanted, visitor: Visitor) -> Result<(), Error> {
        for (name, part) in self.sheets.clone() {
            let Some(rows) = wanted.rows_of(&name) else {
                continue;
            };
            let (mut table, merges) = match rows {
                0 => Default::default(),
                _ => self.read(&part, rows, &Merges::new())?,
            };
            if !merges.is_empty() {
                drop(table);
                (table, _) = self.read(&part, rows, &merges)?;
            }
            visitor(&name, table)?;
            if matches!(wanted, Wanted::Whole(_)) {
                break;
            }
        }
        Ok(())
    }
}

impl Shared {
    fn read_texts(&mut self, archive: &mut Archive, part: &str) -> Result<(), Error> {
        let mut item = Text::default();
        archive.walk(part, |node| {
            if let Node::Close("si") = node {
                self.texts.reserve(&item.text)?;
                self.texts.push(&unescape(&item.text));
                item.text.clear();
            }
            match () {
                () if self.texts.bytes() > MAX_FILE_BYTES => Err(Error::file_too_large()),
                () if self.texts.len() > MAX_SHARED_TEXTS => Err(Error::TooLarge(format!(
                    "{MAX_SHARED_TEXTS} different texts in a workbook"
                ))),
                () => item.handle(&node),
            }
        })
    }

    fn read_styles(&mut self, archive: &mut Archive, part: &str) -> Result<(), Error> {
        archive.walk(part, |node| {
            let Node::Open(tag) = node else {
                return Ok(Next::Continue);
            };
            let id = tag.number("numFmtId")?.unwrap_or(0);
            match tag.name() {
                "cellStyleXfs" | "dxfs" | "extLst" => return Ok(Next::Skip),
                "numFmt" => drop(
                    self.formats
                        .insert(id, Format::custom(&tag.label("formatCode")?)),
                ),
                "xf" => {
                    self.styles
                        .push((id, tag.is("quotePrefix", &["1", "true"])?));
                    (self.formats.entry(id)).or_insert_with(|| Format::built_in(id));
                }
                _ => {}
            }
            match self.formats.len() > MAX_FORMATS || self.styles.len() > MAX_STYLES {
                true => Err(damaged("it has too many styles")),
                false => Ok(Next::Continue),
            }
        })
    }

    fn show<'a>(&'a self, cell: &'a Cell) -> Result<Cow<'a, str>, Error> {
        let value = cell.value.text.trim();
        let has_no_result = match self.is_uncalculated {
            true => matches!(value, "" | "0"),
            false => value.is_empty() && cell.kind != "str",
        };
        let style = self.styles.get(cell.style);
        let format = style.map_or(&Format::General, |it| &self.formats[&it.0]);
        let text = |text: Cow<'a, str>| match format.show_text(&text) {
            Some(shown) => shown.into(),
            None if style.is_some_and(|it| it.1) && looks_cut(&text) => format!("'{text}").into(),
            None => text,
        };
        Ok(match &*cell.kind {
            _ if cell.has_formula && has_no_result => UNCALCULATED.into(),
            "inlineStr" => text(unescape(&cell.value.text)),
            _ if value.is_empty() => "".into(),
            "s" => {
                let shared = value.parse().ok().and_then(|it| self.texts.get(it));
                text(
                    shared
                        .ok_or_else(|| damaged("a cell's text is missing"))?
                        .into(),
                )
            }
            "e" => format!("{FAULT_MARK}{value}").into(),
            "b" if matches!(value, "0" | "false") => "FALSE".into(),
            "b" => "TRUE".into(),
            "d" if format.is_date() => match serial(value) {
                Some(serial) => format.show(serial, DateSystem::Date1900).into(),
                None => UNSHOWN.into(),
            },
            "d" => value
                .trim_end_matches('Z')
                .trim_end_matches("T00:00:00")
                .into(),
            "n" | "" if let Ok(number) = value.parse() => {
                format.show(number, self.date_system).into()
            }
            _ => text(unescape(value)),
        })
    }
}

impl Cell {
    fn begin(&mut self, tag: &Tag, next: Place) -> Result<(), Error> {
        self.place = tag.get("r")?.map_or(Ok(next), |it| place(&it))?;
        self.style = tag.number("s")?.unwrap_or(0);
        (*tag.get("t")?.unwrap_or_default()).clone_into(&mut self.kind);
        self.has_formula = false;
        self.value.text.clear();
        Ok(())
    }
}

impl Text {
    fn handle(&mut self, node: &Node) -> Result<Next, Error> {
        match node {
            Node::Open(tag) if tag.name() == "rPh" => return Ok(Next::Skip),
            Node::Open(tag) => self.is_open = matches!(tag.name(), "t" | "v"),
            Node::Close(_) => self.is_open = false,
            Node::Text(text) if self.is_open => append(&mut self.text, text)?,
            Node::Text(_) => {}
        }
        Ok(Next::Continue)
    }
}

/// The parts that `part` refers to. The package's own name is empty.
fn relationships(archive: &mut Archive, part: &str) -> Result<Vec<Relationship>, Error> {
    let (folder, name) = part.split_at(part.rfind('/').map_or(0, |it| it + 1));
    let mut found = Vec::new();
    archive.walk(&format!("{folder}_rels/{name}.rels"), |node| {
        if let Node::Open(tag) = node {
            let (kind, target) = (tag.label("Type")?, tag.label("Target")?);
            found.push(Relationship {
                id: tag.label("Id")?,
                kind: kind.rsplit('/').next().unwrap_or_default().into(),
                part: (target.strip_prefix('/')).map_or(format!("{folder}{target}"), str::to_owned),
            });
        }
        match found.len() > MAX_RELATIONSHIPS {
            true => Err(damaged("it has too many parts")),
            false => Ok(Next::Continue),
        }
    })?;
    Ok(found)
}

fn note_merge(merges: &mut Merges, range: &str) -> Result<(), Error> {
    let (first, last) = range.split_once(':').unwrap_or((range, range));
    let (first, last) = (place(first)?, place(last)?);
    merges.extend((first < last).then_some((first, last)));
    match merges.len() > MAX_ROWS {
        true => Err(Error::TooLarge(format!("{MAX_ROWS} merged cells"))),
        false => Ok(()),
    }
}

/// The days since 1900 of a date or a time in the form of ISO 8601.
fn serial(text: &str) -> Option<f64> {
    let (text, start) = (text.trim_end_matches('Z'), civil::date(1899, 12, 30));
    let moment = (text.parse()).or_else(|_| text.parse().map(|time| start.to_datetime(time)));
    let moment: civil::DateTime = moment.ok()?;
    Some(moment.duration_since(start.into()).as_secs_f64() / 86_400.0)
}

/// Of a reference such as `AB12`.
fn place(reference: &str) -> Result<Place, Error> {
    let digits = reference.trim_start_matches(|it: char| it.is_ascii_uppercase());
    let letters = reference[..reference.len() - digits.len()].bytes();
    match (digits.parse::<u32>(), letters.len()) {
        (Ok(row @ 1..), 1..=3) => {
            let column = letters.fold(0, |sum, it| 26 * sum + u32::from(it - b'A') + 1);
            Ok((row - 1, column - 1))
        }
        _ => Err(damaged("a cell has no place")),
    }
}

/// Characters that XML cannot hold are written as `_x000D_`.
fn unescape(text: &str) -> Cow<'_, str> {
    let (mut plain, mut rest) = (String::new(), text);
    while let Some((before, after)) = rest.split_once("_x") {
        let digits = after.get(..5).and_then(|it| it.strip_suffix('_'));
        let digits = digits.filter(|it| !it.starts_with('+'));
        let code = digits.and_then(|it| u32::from_str_radix(it, 16).ok());
        plain += before;
        rest = match code.and_then(char::from_u32) {
            Some(character) => {
                plain.push(character);
                &after[5..]
            }
            None => {
                plain += "_x";
                after
            }
        };
    }
    match plain.is_empty() {
        true => text.into(),
        false => (plain + rest).into(),
    }
}
