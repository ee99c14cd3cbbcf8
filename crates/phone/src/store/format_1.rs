//! What releases 0.1.0 and 0.2.0 stored, and its migration to rows.

use lantern_notification::{AlertId, Contact, Kind, MemberKey};
use lantern_protocol::{Hash, OrganizerId, PageNumber, Round};
use rusqlite::Transaction;
use rusqlite_migration::{HookError, HookResult};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::table;
use crate::chain::Cursor;
use crate::keeper::{Alert, Inbox, Member, NO_ENROLMENT, Progress, Record};
use crate::rows::{FORK, Rows, Value};

pub(super) const SCHEMA: &str = "
    CREATE TABLE record (id INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE directories (id INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE pages (id INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE inbox (id INTEGER PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE forks (id INTEGER PRIMARY KEY, value BLOB NOT NULL);";
const DROP: &str = "
    DROP TABLE record; DROP TABLE directories; DROP TABLE pages; DROP TABLE inbox; DROP TABLE forks;";

type OldFork = (PageNumber, Vec<u8>, Vec<u8>);

#[derive(Deserialize)]
struct OldRecord {
    key: MemberKey,
    /// Each with whether she is blocked.
    organizers: Vec<(OrganizerId, bool, Contact)>,
    _created_ms: u64,
    cursor: Option<(PageNumber, Option<Hash>)>,
    as_of_ms: Option<u64>,
    _moved_ms: u64,
    pruned_pages: u64,
    overflow: Option<PageNumber>,
    pause_ms: u64,
}

#[derive(Deserialize)]
struct OldAlert {
    organizer: OrganizerId,
    organizer_name: String,
    id: AlertId,
    kind: Kind,
    sent_ms: u64,
    expires_ms: Option<u64>,
    corrects: Option<AlertId>,
    text: String,
    page: PageNumber,
}

pub(super) fn migrate(transaction: &Transaction<'_>) -> HookResult {
    let values = |table: &str| -> rusqlite::Result<Vec<Value>> {
        let mut query = transaction.prepare(&format!("SELECT value FROM {table} ORDER BY id"))?;
        (query.query_map([], |row| row.get::<_, Vec<u8>>(0).map(Value::new))?).collect()
    };
    if let Some(old) = decode::<OldRecord>(&values("record")?)?.pop() {
        let mut inbox = Inbox::default();
        for alert in decode::<OldAlert>(&values("inbox")?)? {
            let got_ms = alert.sent_ms;
            inbox.add(alert.into(), got_ms);
        }
        let mut record = old.record();
        record.checkpoint.last_page = values("pages")?.pop().map(|page| page.to_vec().into());
        let mut rows = Rows::of_first(&old.member(&inbox), &Default::default(), &record, &inbox);
        rows.put_directories(values("directories")?);
        rows.put_all(FORK, &decode::<OldFork>(&values("forks")?)?);
        rows.seal(0);
        table::write(transaction, &Rows::default(), &rows)?;
    }
    Ok(transaction.execute_batch(DROP)?)
}

fn decode<T: DeserializeOwned>(values: &[Value]) -> Result<Vec<T>, HookError> {
    let decoded: Result<_, _> = values.iter().map(|it| postcard::from_bytes(it)).collect();
    decoded.map_err(|error| HookError::Hook(error.to_string()))
}

impl OldRecord {
    /// Its clock's readings are dropped, since they may have been wrong.
    fn record(&self) -> Record {
        let cursor = self.cursor.map(|(next, previous)| Cursor {
            next,
            previous,
            round: Round(0),
        });
        Record {
            checkpoint: Progress {
                cursor,
                as_of_ms: self.as_of_ms,
                ..Progress::default()
            },
            pruned_pages: self.pruned_pages,
            overflow: self.overflow,
            pause_ms: self.pause_ms,
            ..Record::default()
        }
    }

    /// An organizer who has never been heard from says that the phone is enrolled once she upgrades.
    fn member(self, inbox: &Inbox) -> Member {
        let mut member = Member::new(self.key);
        for (id, blocked, contact) in self.organizers {
            let enrolment = member.enrol(id, contact.pair().clone());
            enrolment.contact = contact;
            enrolment.blocked = blocked;
            let number = enrolment.number;
            if inbox.iter().any(|(alert, _)| alert.organizer == id) {
                member.people.note_alert(number, 0);
            }
        }
        member
    }
}

impl From<OldAlert> for Alert {
    fn from(old: OldAlert) -> Self {
        Self {
            pass_on: None,
            marked_under: 0,
            passed_on: None,
            outranks: Vec::new(),
            revision: old.sent_ms,
            organizer: old.organizer,
            organizer_name: old.organizer_name,
            enrolment: NO_ENROLMENT,
            person: None,
            id: old.id,
            kind: old.kind,
            urgent: false,
            sent_ms: old.sent_ms,
            published_ms: None,
            expires_ms: old.expires_ms,
            corrects: old.corrects,
            text: old.text,
            page: old.page,
        }
    }
}
