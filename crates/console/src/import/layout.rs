//! Which row has the headings, and what each column means.

use std::collections::{BTreeSet, HashSet};

use lantern_agent::{
    Choice, EXPORT_HEADINGS, INVITATION_HEADING, Meaning, Roles, group_key, holds_invitation,
    is_within,
};

use super::assigned::{self, Assigned, Source};
use super::cell::{self, FAULT_MARK};
use super::headings::{self, id_rank};
use super::options::Choices;
use super::table::{Row, STATUS_HEADING, Table};
use super::{Column, Role};
use super::{Error, Report, TOP_ROWS, quote};

/// The roles of the [`EXPORT_HEADINGS`]. An export's other columns are fields, whatever they are called.
const EXPORTED: [Role; 6] = [
    Role::Id,
    Role::Name,
    Role::Groups,
    Role::OptOut,
    Role::Skip,
    Role::Field,
];

pub struct Layout {
    /// The index of the first row below the headings.
    pub first: usize,
    pub header_row: u32,
    pub columns: Vec<Column>,
    /// The columns as far as the last that has a heading.
    pub headed: usize,
    pub id: usize,
    /// In the order in which they are joined.
    pub names: Vec<usize>,
    /// Those columns hold parts of a name, and are kept as fields.
    pub has_name_parts: bool,
    /// The first is headed "Name" or the like, and may have the surname in it already.
    may_be_whole: bool,
    /// For a row that has nothing in those, such as a household's. The first that is filled counts.
    pub spare_names: Vec<usize>,
    /// The file is the agent's own export, whose headings are exactly the names of fields.
    pub is_export: bool,
    /// Each column's name as a field.
    pub field_names: Vec<String>,
    /// An export's column of the fields that have none of their own.
    pub other_fields: Option<usize>,
    /// Each column's heading as the file has it, which may be blank or another's too.
    pub given: Vec<String>,
    pub sources: Vec<Source>,
}

/// The first row near the top that has the id column's heading. A title may be one such word alone.
pub fn row_with_id<'a>(table: &'a Table, choices: Choices) -> Option<Row<'a>> {
    let has_id = |row: &Row| row.filled().any(|it| id_rank(it, choices).is_some());
    let mut top = table.rows().take(TOP_ROWS).filter(has_id);
    (top.clone().find(|row| row.filled().count() > 1)).or(top.next())
}

impl Layout {
    pub fn find(table: &Table, choices: Choices, report: &mut Report) -> Result<Self, Error> {
        let header = header(table, choices)?;
        report.header_row = header.map_or(0, |row| row.number);
        let above = |row: &Row| row.number <= report.header_row;
        let first = table.rows().take_while(above).count();
        report.columns = columns(table, header, first);
        let (columns, options) = (&mut report.columns, choices.options);
        let given = |column: usize| header.map_or("", |row| row.cell(column));
        let export = header.filter(|row| row.filled().any(|it| it == STATUS_HEADING));
        let mut field_names = Vec::from_iter(columns.iter().map(|it| it.heading.clone()));
        let (names, other_fields) = match export {
            Some(header) => read_export(header, columns, &mut field_names),
            None => (guess(columns, choices), None),
        };
        let mut assigned = Assigned {
            sources: vec![Source::Guessed; columns.len()],
            columns,
            names,
        };
        if export.is_none() {
            assigned.remember(choices.roles);
        }
        let is_known = choices
            .roles
            .lists
            .of(&assigned::keys(&*assigned.columns))
            .is_some();
        let fellows = assigned.fellows_of_answers(is_known, choices);
        assigned.choose(choices)?;
        let (mut names, mut sources) = (assigned.names, assigned.sources);
        // No choice keeps these, since the roster takes none of them.
        let invitations = columns_of_invitations(table, first, columns);
        for &index in &invitations {
            (columns[index].role, sources[index]) = (Role::Skip, Source::Guessed);
            names.retain(|it| *it != index);
        }
        report.names = Vec::from_iter(names.iter().map(|it| columns[*it].heading.clone()));
        let headed = header.map_or(columns.len(), Row::filled_width);
        let mut questions = Vec::new();
        for (index, column) in columns.iter_mut().enumerate() {
            let full = table.rows().skip(first).filter(|row| !row.is_lone());
            let mut cells = full.map(|row| row.cell(index));
            let is_again = |it: usize| match export {
                Some(_) => given(it) == given(index) && !EXPORT_HEADINGS.contains(&given(it)),
                None => group_key(given(it)) == group_key(given(index)),
            };
            let contest = assigned::contest(column, is_known, choices.roles)
                .filter(|_| sources[index] == Source::Guessed && export.is_none());
            let question = match () {
                _ if invitations.contains(&index) => continue,
                _ if let Some(question) = contest => question,
                _ if export.is_none() && fellows.contains(&index) => {
                    "may have the role that you gave to another column"
                }
                _ if column.example.is_empty() => continue,
                _ if sources[index] != Source::Guessed => continue,
                _ if index >= headed && cells.any(|it| !it.is_empty()) => {
                    "has values and no heading"
                }
                _ if !given(index).is_empty() && (0..index).any(is_again) => {
                    "has the heading of an earlier column"
                }
                _ => continue,
            };
            column.role = Role::Undecided;
            questions.push(format!("{} {question}", quote(&column.heading)));
        }
        let ids = Vec::from_iter((0..columns.len()).filter(|it| columns[*it].role == Role::Id));
        let [id] = ids[..] else {
            return Err(Error::Ambiguous(format!(
                "choose the id column, which tells people apart (a member number, say), from {}",
                list_headings(columns)
            )));
        };
        if !questions.is_empty() {
            return Err(Error::Ambiguous(format!(
                "{}; choose what is in each such column, or leave it out",
                questions.join(", and ")
            )));
        }
        let is_spare = |it: &usize| columns[*it].role == Role::Field && export.is_none();
        let rank = |it: usize| Some((headings::spare_name_rank(&columns[it].heading)?, it));
        let spare_names = BTreeSet::from_iter((0..columns.len()).filter(is_spare).filter_map(rank));
        let was_part = |index: usize| {
            let known = choices.roles.find(given(index));
            options.name.is_empty() && known.is_some_and(|it| it.meaning == Meaning::NamePart)
        };
        Ok(Self {
            first,
            header_row: report.header_row,
            columns: columns.clone(),
            headed,
            id,
            has_name_parts: match names[..] {
                [only] if export.is_none() => headings::is_name_part(given(only)) || was_part(only),
                _ => names.len() > 1,
            },
            may_be_whole: (names.first()).is_some_and(|it| headings::is_plain_name(given(*it))),
            names,
            spare_names: spare_names.into_iter().map(|it| it.1).collect(),
            is_export: export.is_some(),
            field_names,
            other_fields: other_fields.filter(|it| columns[*it].role == Role::Field),
            given: Vec::from_iter((0..columns.len()).map(|it| given(it).into())),
            sources,
        })
    }

    /// The columns that give this row's name.
    pub fn names_in(&self, row: Row) -> &[usize] {
        let is_filled = |it: &usize| !cell::is_placeholder(row.cell(*it));
        match self.spare_names.iter().find(|it| is_filled(it)) {
            Some(spare) if !self.names.iter().any(is_filled) => std::slice::from_ref(spare),
            _ => match self.names[..] {
                [whole, part]
                    if self.may_be_whole && is_within(row.cell(part), row.cell(whole)) =>
                {
                    &self.names[..1]
                }
                _ => &self.names,
            },
        }
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = usize> {
        (0..self.columns.len()).filter(move |it| self.columns[*it].role == role)
    }

    /// Notes this file's roles among those that are remembered. `groups` gives a column's.
    pub fn note_roles(&self, roles: &mut Roles, groups: impl Fn(usize) -> BTreeSet<String>) {
        let others = (0..self.columns.len()).filter(|it| !self.names.contains(it));
        let mut choices = Vec::new();
        for index in others.chain(self.names.iter().copied()) {
            let (Column { heading, role, .. }, source) =
                (&self.columns[index], self.sources[index]);
            // A column with no heading is known only by its place, which says nothing of another file.
            let is_hers = source != Source::Guessed && !self.given[index].is_empty();
            // The next guess at the ids may differ, once another list has been imported.
            if is_hers || (*role == Role::Id && self.header_row > 0) {
                let (key, role) = (group_key(heading), *role);
                choices.push(Choice { key, role });
            }
            let meaning = match role {
                Role::Id => Some(Meaning::Id),
                Role::Name if self.has_name_parts => Some(Meaning::NamePart),
                Role::Name => Some(Meaning::Name),
                Role::Groups => Some(Meaning::Groups(groups(index))),
                Role::Field => roles.find(heading).map(|it| it.meaning.clone()),
                Role::OptOut | Role::Skip | Role::Undecided => continue,
            };
            roles.set(heading, meaning, *role == Role::Field);
        }
        roles.lists.set(assigned::keys(&self.columns), choices);
    }
}

fn header<'a>(table: &'a Table, choices: Choices) -> Result<Option<Row<'a>>, Error> {
    let mut top = table.rows().take(TOP_ROWS);
    let fullest = top.clone().map(|row| row.filled().count()).max();
    let fullest = fullest.ok_or(Error::Unreadable("the file is empty".into()))?;
    match choices.options.header_row {
        Some(0) => Ok(None),
        Some(number) => match table.rows().find(|row| row.number == number) {
            None => Err(Error::Ambiguous(format!(
                "row {number} is blank; choose another header row"
            ))),
            row => Ok(row),
        },
        None => {
            Ok(row_with_id(table, choices).or(top.find(|row| 2 * row.filled().count() > fullest)))
        }
    }
}

fn columns(table: &Table, header: Option<Row>, first: usize) -> Vec<Column> {
    let width = match (header, table.separator) {
        (Some(header), Some(_)) => header.width(),
        _ => table.rows().map(Row::filled_width).max().unwrap_or(0),
    };
    let (mut columns, mut taken) = (Vec::new(), HashSet::new());
    for index in 0..width {
        let words = header.map_or("", |row| row.cell(index)).split_whitespace();
        let given = Vec::from_iter(words).join(" ");
        let mut cells = table.rows().skip(first).map(|row| row.cell(index));
        let example = cells.find(|cell| !cell.is_empty()).unwrap_or_default();
        let mut heading = match given.as_str() {
            "" => format!("Column {}", letters(index)),
            given => given[..given.floor_char_boundary(100)].into(),
        };
        let mut is_first = !given.is_empty();
        while !taken.insert(group_key(&heading)) {
            heading += &format!(" ({})", letters(index));
            is_first = false;
        }
        let role = match &given {
            _ if !is_first && example.is_empty() => Role::Skip,
            it if headings::is_groups(it) => Role::Groups,
            it if headings::is_opt_out(it) => Role::OptOut,
            it if headings::is_whereabouts(it) => Role::Skip,
            _ => Role::Field,
        };
        let example = format!("{:.60}", example.trim_start_matches(FAULT_MARK));
        columns.push(Column {
            heading,
            role,
            example,
        });
    }
    columns
}

/// The last of a mail merge's sheet, and any in which most of the filled cells have an invitation.
fn columns_of_invitations(table: &Table, first: usize, columns: &[Column]) -> Vec<usize> {
    let mut leads = vec![0_i64; columns.len()];
    for row in table.rows().skip(first) {
        for (index, lead) in leads.iter_mut().enumerate() {
            match row.cell(index) {
                "" => {}
                cell if holds_invitation(cell) => *lead += 1,
                _ => *lead -= 1,
            }
        }
    }
    let key = group_key(INVITATION_HEADING);
    let has_them = |it: &usize| leads[*it] > 0 || group_key(&columns[*it].heading) == key;
    (0..columns.len()).filter(has_them).collect()
}

/// Returns the columns of the name, and that of the other fields.
fn read_export(
    header: Row,
    columns: &mut [Column],
    field_names: &mut [String],
) -> (Vec<usize>, Option<usize>) {
    for (index, (column, name)) in columns.iter_mut().zip(field_names).enumerate() {
        if !header.cell(index).is_empty() {
            (column.role, *name) = (Role::Field, header.cell(index).into());
        }
    }
    let own = EXPORT_HEADINGS.map(|own| (0..columns.len()).find(|it| header.cell(*it) == own));
    for (index, role) in own.into_iter().zip(EXPORTED) {
        index.inspect(|it| columns[*it].role = role);
    }
    let [_, name, .., other_fields] = own;
    (Vec::from_iter(name), other_fields)
}

/// Marks the columns of the name, which it returns, and the likeliest for ids. She must choose if
/// there are several of those.
fn guess(columns: &mut [Column], choices: Choices) -> Vec<usize> {
    // "First" and "Last" may be years.
    let is_number = |it: &Column| {
        it.example.contains(char::is_numeric) && !it.example.contains(char::is_alphabetic)
    };
    let is_named = |it: &Column| !(headings::is_name_part(&it.heading) && is_number(it));
    let headings = columns
        .iter()
        .map(|it| if is_named(it) { &*it.heading } else { "" });
    let names = headings::names(&Vec::from_iter(headings));
    names.iter().for_each(|it| columns[*it].role = Role::Name);
    let rank = |column: &Column| id_rank(&column.heading, choices);
    if let Some(best) = columns.iter().filter_map(rank).min() {
        // The roster's ids may have come from a sign-up sheet, and this be the list of members.
        let is_for_ids = |it: &Column| headings::is_for_ids(&it.heading);
        let is_plain = (columns.iter()).any(|it| rank(it) == Some(best) && is_for_ids(it));
        let is_likely = |it: &Column| {
            rank(it) == Some(best)
                || headings::is_plain_id(&it.heading)
                || (!is_plain && is_for_ids(it))
        };
        let likeliest = columns.iter_mut().filter(|it| is_likely(it));
        likeliest.for_each(|it| it.role = Role::Id);
    }
    names
}

pub fn list_headings(columns: &[Column]) -> String {
    Vec::from_iter(columns.iter().map(|it| quote(&it.heading))).join(", ")
}

/// A column's name in a spreadsheet: A to Z, then AA.
fn letters(index: usize) -> String {
    let before = (index / 26).checked_sub(1).map(letters).unwrap_or_default();
    format!("{before}{}", char::from(b'A' + (index % 26) as u8))
}
