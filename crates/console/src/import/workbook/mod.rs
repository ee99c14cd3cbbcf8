//! Workbooks, xlsx and ods, read as a stream of cells in the form that the sheet shows them.

mod archive;
mod book;
mod code;
mod grid;
mod number;
mod ods;
mod xlsx;

use lantern_agent::headings::name_heading;

use super::form::is_code;
use super::options::Choices;
use super::table::{Row, Table};
use super::{Error, contain_panics, layout, quote};
use archive::Archive;
use book::{Book, MAX_SHEETS, Wanted, damaged};

pub fn read(file: &[u8], choices: Choices, sheets: &mut Vec<String>) -> Result<Table, Error> {
    refuse_on_panic(|| read_list(file, choices, sheets))
}

fn refuse_on_panic(read: impl FnOnce() -> Result<Table, Error>) -> Result<Table, Error> {
    contain_panics(read).unwrap_or_else(|| Err(damaged("the parser panicked")))
}

fn read_list(file: &[u8], choices: Choices, sheets: &mut Vec<String>) -> Result<Table, Error> {
    let archive = Archive::open(file)?;
    let mut book: Box<dyn Book> = match archive.has(ods::CONTENT) {
        true => Box::new(ods::Ods(archive)),
        false => Box::new(xlsx::Xlsx::open(archive)?),
    };
    // The sheets that have anything on them, and those that may list people.
    let (options, mut filled, mut lists) = (choices.options, Vec::new(), Vec::new());
    let survey = (options.sheet.as_ref()).map_or(Wanted::Tops, |_| Wanted::Names);
    book.visit(survey, &mut |name, top| {
        sheets.push(name.into());
        filled.extend(top.rows().next().map(|_| name.to_owned()));
        lists.extend(may_list_people(&top, choices).then(|| name.to_owned()));
        match sheets.len() > MAX_SHEETS {
            true => Err(Error::TooLarge(format!("{MAX_SHEETS} sheets"))),
            false => Ok(()),
        }
    })?;
    let sheet = match (
        &options.sheet,
        if lists.is_empty() {
            &filled[..]
        } else {
            &lists
        },
    ) {
        (Some(sheet), _) | (None, [sheet]) => sheet,
        (None, []) => return Err(Error::Unreadable("the workbook is empty".into())),
        (None, _) => return Err(choose("more than one sheet could be the list", sheets)),
    };
    let mut list = None;
    book.visit(Wanted::Whole(sheet), &mut |_, table| {
        list.get_or_insert(table);
        Ok(())
    })?;
    list.ok_or_else(|| choose(&format!("no sheet is called {}", quote(sheet)), sheets))
}

/// A list that goes on from another sheet has no headings.
fn may_list_people(top: &Table, choices: Choices) -> bool {
    let is_name = |it: &str| name_heading(it).is_some();
    let is_entry =
        |row: Row| !row.is_lone() && row.filled().any(|it| it.contains(char::is_alphabetic));
    layout::row_with_id(top, choices).is_some()
        || top.rows().filter(|row| row.filled().any(is_code)).count() > 1
        || top
            .rows()
            .any(|row| is_entry(row) || row.filled().any(is_name))
}

fn choose(trouble: &str, sheets: &[String]) -> Error {
    let names = Vec::from_iter(sheets.iter().map(|name| quote(name))).join(", ");
    Error::Ambiguous(format!("{trouble}; choose the sheet from {names}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_in_the_parser_is_a_damaged_file() {
        let outcome = refuse_on_panic(|| panic!("index out of bounds"));
        assert!(matches!(outcome, Err(Error::Unreadable(why)) if why.contains("parser panicked")));
    }
}
