//! Notes below a table, whose numbers stand in the column of ids and whose texts in that of names.

use std::collections::HashMap;

use super::headings::{is_among, simplify};
use super::layout::Layout;
use super::table::Table;

/// As `simplify` leaves them.
const HEADINGS: &str = "note notes footnote footnotes nb key legend remarks comments source sources \
    notas remarques légende hinweise anmerkungen fußnoten";
/// Written without a capital in names too.
const PARTICLES: &str =
    "and of the de del la las los le y e da do dos di van von der den al el bin ibn";

/// Rows that would pass for people, by their numbers: `true` for a note, and `false` if it could be either.
///
/// Notes begin after a blank row or at a heading with a colon, and end at the first row that is
/// plainly a person's.
pub fn find(table: &Table, layout: &Layout) -> HashMap<u32, bool> {
    let (mut notes, mut last) = (HashMap::new(), None);
    // Whether the notes under way have a heading, and how many have been numbered.
    let mut run: Option<(bool, u32)> = None;
    let (mut people, mut sentences) = (0, 0);
    for row in table.rows().skip(layout.first) {
        let mut cells = row.filled();
        let (label, text) = (cells.next().unwrap_or_default(), cells.next());
        let follows_blank = (last.replace(row.number)).is_some_and(|it| it + 1 < row.number);
        // Without its colon, `NB` could be an id.
        if follows_blank || (is_heading(label) && label.trim_end().ends_with(':')) {
            run.get_or_insert((false, 0));
        }
        let reads_as_sentence = is_sentence(label) || text.is_some_and(is_sentence);
        // In some lists all names are written so.
        let is_prose = reads_as_sentence && 2 * sentences < people;
        let is_short = cells.next().is_none();
        match &mut run {
            _ if row.is_exported() => run = None,
            Some((has_heading, _)) if is_heading(label) && (is_short || is_prose) => {
                *has_heading = true;
                notes.insert(row.number, true);
            }
            Some(_) if text.is_none() => {}
            Some((true, count)) if is_prose || is_short => {
                let is_next = simplify(label) == (*count + 1).to_string();
                *count += u32::from(is_next);
                let is_mark = label.starts_with(|it: char| !it.is_alphanumeric());
                notes.insert(row.number, is_prose || is_next || is_mark);
            }
            Some((false, count)) if is_prose && simplify(label) == (*count + 1).to_string() => {
                *count += 1;
                notes.insert(row.number, false);
            }
            _ => {
                (run, people) = (None, people + 1);
                sentences += u32::from(reads_as_sentence);
            }
        }
    }
    notes
}

fn is_heading(label: &str) -> bool {
    label.len() < 20 && is_among(&simplify(label), HEADINGS)
}

fn is_sentence(text: &str) -> bool {
    let is_common = |it: &&str| it.chars().all(char::is_lowercase) && !is_among(it, PARTICLES);
    text.split_whitespace().skip(1).any(|it| is_common(&it))
}
