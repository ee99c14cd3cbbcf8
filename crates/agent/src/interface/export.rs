//! The roster, invitations and the sent history as workbooks.
//!
//! Every cell that a person wrote is typed as text, so no spreadsheet takes it for a formula, a
//! date or a number. A CSV file cannot say that without changing the text.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::io::BufWriter;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use jiff::Timestamp;
use roaring::RoaringBitmap;
use serde::Serialize;
use tokio::sync::mpsc;

use super::spool::Spool;
use super::workbook::{self, Row};
use super::{Agent, aside};
use crate::{
    AlertStatus, AlertsQuery, Audience, Error, INVITATION_HEADING, Listed, MailMerge, PeoplePage,
    PeopleQuery, Result, Variant, any_of,
};

const PAGE: usize = 2_000;
/// The columns of the roster that are not fields. An import knows an export by them. The last is
/// there only if some fields have no column, and holds those as a JSON object.
pub const EXPORT_HEADINGS: [&str; 6] = [
    "id",
    "name",
    "groups",
    "opted out",
    "Lantern status",
    "Lantern other fields",
];
/// An import reads 256 columns.
const FIELD_COLUMNS: usize = 250;
const ALERT_HEADINGS: [&str; 14] = [
    "alert",
    "due",
    "went",
    "sent by",
    "to",
    "kind",
    "urgent",
    "state",
    "saved",
    "recipients",
    "expires",
    "corrects",
    "text",
    "other texts",
];

const NAMES_CHARACTERS: usize = 10_000;

/// Where a person's details go.
struct Columns {
    headings: Vec<String>,
    of_fields: HashMap<String, u16>,
    of_other_fields: Option<u16>,
}

impl Agent {
    /// An xlsx file.
    pub async fn export_people(&self) -> Result<Spool> {
        // No list of people is applied while it is read.
        let _whole = self.begin_import().await?;
        let mut fields = self.fields().await?;
        if fields.len() > FIELD_COLUMNS {
            let holders = self.holders_of_fields().await?;
            fields.sort_by_cached_key(|it| Reverse(holders.get(it).copied()));
        }
        let columns = Columns::new(fields);
        let page = async |from| {
            let page = self.people_from(from).await?;
            let rows = page.people.into_iter().map(|it| columns.row(it));
            Ok((rows.collect(), page.next))
        };
        export(columns.headings.clone(), page).await
    }

    /// Invites people, and gives their links beside the columns that were asked for, in an xlsx file.
    /// Whoever reads a link first can use it.
    pub async fn export_invitations(&self, wanted: MailMerge) -> Result<Spool> {
        // A list that is half applied may have opt-outs to come.
        let _whole = self.begin_import().await?;
        let mut headings = wanted.columns.clone();
        headings.push(INVITATION_HEADING.into());
        let (wanted, count) = (Arc::new(wanted), AtomicU64::new(0));
        let page = |rest: Option<RoaringBitmap>| {
            let (wanted, count) = (wanted.clone(), &count);
            let step = self.call(move |it| {
                let mut rest = rest.map_or_else(|| wanted.candidates(&it.books), Ok)?;
                let rows =
                    wanted.step((&mut it.dispatch, &mut it.books), &mut it.prints, &mut rest)?;
                Ok((rows, Some(rest).filter(|it| !it.is_empty())))
            });
            async move {
                let (rows, rest) = step.await?;
                count.fetch_add(rows.len() as u64, Ordering::Relaxed);
                Ok((rows.into_iter().map(cells).collect(), rest))
            }
        };
        let (file, done) = (
            export(headings, page).await,
            "people now count as invited, so export again with those who have an invitation",
        );
        match count.into_inner() {
            0 => file.and(Err(Error::Invalid(
                "there is nobody to invite, apart from any who have enrolled or opted out".into(),
            ))),
            count => file.map_err(|it| it.after(count, done)),
        }
    }

    async fn people_from(&self, from: Option<u32>) -> Result<PeoplePage> {
        let query = PeopleQuery {
            from: from.unwrap_or(0),
            limit: PAGE,
            ..PeopleQuery::default()
        };
        self.people(query).await
    }

    async fn holders_of_fields(&self) -> Result<HashMap<String, u32>> {
        let (mut holders, mut next) = (HashMap::new(), Some(0));
        while next.is_some() {
            let page = self.people_from(next).await?;
            next = page.next;
            for (field, _) in page.people.into_iter().flat_map(|it| it.person.fields) {
                *holders.entry(field).or_default() += 1;
            }
        }
        Ok(holders)
    }

    /// An xlsx file, with the newest alert first.
    pub async fn export_alerts(&self) -> Result<Spool> {
        let page = async |before| {
            let (limit, open) = (PAGE, false);
            let page = self
                .alerts(AlertsQuery {
                    before,
                    limit,
                    open,
                    lately: false,
                })
                .await?;
            Ok((page.alerts.into_iter().map(alert).collect(), page.next))
        };
        export(ALERT_HEADINGS.map(String::from).into(), page).await
    }
}

/// Holds a page or two in memory, however many there are.
async fn export<Next, P: Future<Output = Result<(Vec<Row>, Option<Next>)>>>(
    headings: Vec<String>,
    page: impl Fn(Option<Next>) -> P,
) -> Result<Spool> {
    let (sender, mut pages) = mpsc::channel(1);
    let read = async move {
        let (mut rows, mut next) = page(None).await?;
        while sender.send(rows).await.is_ok() && next.is_some() {
            (rows, next) = page(next).await?;
        }
        Ok::<_, Error>(())
    };
    let written = aside(move || {
        let mut spool = Spool::new()?;
        let rows = std::iter::from_fn(|| pages.blocking_recv()).flatten();
        workbook::write(&headings, rows, BufWriter::new(&mut spool))
            .map_err(|error| Error::Storage(format!("the workbook was not written: {error}")))?;
        Ok(spool.rewound()?)
    });
    let (read, written) = tokio::join!(read, written);
    read.and(written)
}

impl Columns {
    /// The first of `fields` get columns.
    fn new(fields: Vec<String>) -> Self {
        let [usual @ .., others] = EXPORT_HEADINGS;
        let mut headings = Vec::from(usual.map(String::from));
        // An import takes the first column under each of those headings for ours.
        let has_others = fields.len() > FIELD_COLUMNS || fields.iter().any(|it| it == others);
        let of_other_fields = has_others.then_some(usual.len() as u16);
        headings.extend(has_others.then(|| others.into()));
        let fields = fields.into_iter().take(FIELD_COLUMNS);
        let of_fields = fields.clone().zip(headings.len() as u16..).collect();
        headings.extend(fields);
        Self {
            headings,
            of_fields,
            of_other_fields,
        }
    }

    fn row(&self, listed: Listed) -> Row {
        let mut person = listed.person;
        let groups = Vec::from_iter(person.groups.iter().map(|it| group(it))).join(", ");
        let (opted_out, stage) = (yes(listed.opted_out), word(listed.stage));
        let mut row = cells([person.id, person.name, groups, opted_out, stage]);
        let in_columns = (person.fields).extract_if(.., |it, _| self.of_fields.contains_key(it));
        row.extend(in_columns.map(|(field, value)| (self.of_fields[&field], value)));
        if let Some(column) = self.of_other_fields.filter(|_| !person.fields.is_empty()) {
            row.push((column, serde_json::json!(person.fields).to_string()));
        }
        row
    }
}

/// In quotes, unless it is plain words that no import would split or drop.
fn group(name: &str) -> String {
    let is_plain = |it: char| it.is_alphanumeric() || " -_'./&()".contains(it);
    match name.chars().all(is_plain) && name.contains(char::is_alphanumeric) {
        true => name.into(),
        false => format!("\"{}\"", name.replace('"', "\"\"")),
    }
}

fn cells(texts: impl IntoIterator<Item = String>) -> Row {
    (0..).zip(texts).collect()
}

fn alert(alert: AlertStatus) -> Row {
    let to = match alert.to {
        Audience::Everyone => "everyone".into(),
        Audience::Group(name) => format!("the group {name}"),
        Audience::People(ids) => cut(ids.join(", ")),
        Audience::RecipientsOf(earlier) => format!("the recipients of {earlier}"),
        Audience::Mix(mix) => cut(mix.to_string()),
    };
    let others = Vec::from_iter(alert.texts.iter().flat_map(|texts| {
        let worded =
            |it: &Variant| format!("{} {}: {}", texts.field, cut(any_of(&it.values)), it.text);
        texts.variants.iter().map(worded)
    }));
    let usual = [
        alert.alert.to_string(),
        time(Some(alert.send_ms)),
        time(alert.first_saved_ms),
        alert.sent_by.unwrap_or_default(),
        to,
        word(alert.kind),
        yes(alert.urgent),
        word(alert.state),
        alert.saved.to_string(),
        alert.recipients.to_string(),
        time(alert.expires_ms),
        alert.corrects.map(|id| id.to_string()).unwrap_or_default(),
        alert.text,
    ];
    cells(usual.into_iter().chain(others))
}

/// A cell holds 32,767 characters.
fn cut(mut names: String) -> String {
    if let Some((end, _)) = names.char_indices().nth(NAMES_CHARACTERS) {
        names.replace_range(end.., "…");
    }
    names
}

fn time(unix_ms: Option<u64>) -> String {
    let time = unix_ms.and_then(|ms| Timestamp::from_second((ms / 1000) as i64).ok());
    time.map(|it| it.to_string()).unwrap_or_default()
}

fn yes(value: bool) -> String {
    if value { "yes" } else { "no" }.into()
}

/// The HTTP interface's word for a state or a kind.
fn word(value: impl Serialize) -> String {
    let word = serde_json::json!(value);
    word.as_str().unwrap_or_default().replace('_', " ")
}

#[cfg(test)]
mod tests {
    use std::io::{Cursor, Read, Seek};

    use calamine::{Data, Reader, Xlsx};

    use super::*;

    #[tokio::test]
    async fn the_file_that_an_export_waits_in_shows_no_link() {
        let link = "https://app.example/#secret";
        let page = async |_: Option<()>| Ok((vec![cells([link.to_owned()])], None));
        let mut spool = export(vec![INVITATION_HEADING.into()], page).await.unwrap();
        let shows_it = |file: &mut dyn Read| {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes).unwrap();
            Xlsx::new(Cursor::new(bytes)).is_ok_and(|mut it| {
                let sheet = it.worksheet_range("Sheet1").unwrap();
                sheet.get((1, 0)) == Some(&Data::String(link.into()))
            })
        };
        assert!(!shows_it(&mut spool.file));
        spool.file.rewind().unwrap();
        assert!(shows_it(&mut spool));
    }
}
