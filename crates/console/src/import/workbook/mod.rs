//! Workbooks, xlsx and ods, read as a stream of cells in the form that the sheet shows them.

mod archive;
mod book;
mod grid;
mod number;
mod ods;
mod xlsx;

use super::headings::id_rank;
use super::table::Table;
use super::{Error, Options, contain_panics, layout, quote};
use archive::Archive;
use book::{Book, MAX_SHEETS, Wanted, damaged};

pub fn read(file: &[u8], options: &Options, sheets: &mut Vec<String>) -> Result<Table, Error> {
    refuse_on_panic(|| read_list(file, options, sheets))
}

fn refuse_on_panic(read: impl FnOnce() -> Result<Table, Error>) -> Result<Table, Error> {
    contain_panics(read).unwrap_or_else(|| Err(damaged("the parser panicked")))
}

fn read_list(file: &[u8], options: &Options, sheets: &mut Vec<String>) -> Result<Table, Error> {
    let archive = Archive::open(file)?;
    let mut book: Box<dyn Book> = match archive.has(ods::CONTENT) {
        true => Box::new(ods::Ods(archive)),
        false => Box::new(xlsx::Xlsx::open(archive)?),
    };
    // Each sheet that has anything on it, with how sure its heading for ids is.
    let mut filled = Vec::new();
    let survey = (options.sheet.as_ref()).map_or(Wanted::Tops, |_| Wanted::Names);
    book.visit(survey, &mut |name, top| {
        sheets.push(name.into());
        let headings = layout::row_with_id(&top, options);
        let rank =
            headings.and_then(|row| row.filled().filter_map(|it| id_rank(it, options)).min());
        filled.extend(top.rows().next().map(|_| (rank, name.to_owned())));
        match sheets.len() > MAX_SHEETS {
            true => Err(Error::TooLarge(format!("{MAX_SHEETS} sheets"))),
            false => Ok(()),
        }
    })?;
    let best = filled.iter().filter_map(|it| it.0).min();
    filled.retain(|it| it.0 == best);
    let sheet = match (&options.sheet, &filled[..]) {
        (Some(sheet), _) | (None, [(_, sheet)]) => sheet,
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
