//! Each alert gains a revision, and keeps only the data of its stage. What a successor knew of a planned
//! handover becomes the list of what she has inherited.

use std::collections::{BTreeMap, HashMap};

use lantern_protocol::{Directories, Identity, SignedDirectory};
use rusqlite::Transaction;
use rusqlite_migration::{HookError, HookResult};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::groups::{ByName, Id, People, Place, Texts, Threads, To, Wait};
use crate::now_ms;
use crate::store::file;
use crate::store::migrations::frozen::ALERTS;
use crate::store::migrations::rows::rewrite;
use crate::store::vault::Vault;

const KEYS: i64 = 1;
const DIRECTORIES: i64 = 2;
const SERIES: i64 = 32;
/// It held the last review.
const INHERITED: i64 = 33;
const COPIED: i64 = 34;
const SCHEDULED: u32 = 0;
const QUEUED: u32 = 1;
const SAVED: u32 = 2;
const OUTRANKS_NONE: [u8; 2] = [0; 2];

/// As the step for groups leaves it.
#[derive(Deserialize)]
struct Old {
    id: Id,
    fingerprint: [u8; 16],
    to: To,
    kind: u32,
    urgent: bool,
    text: String,
    merge: bool,
    send_ms: u64,
    expires_ms: Option<u64>,
    corrects: Option<Id>,
    state: u32,
    express: bool,
    ended_ms: Option<u64>,
    recipients: People,
    unsaved: People,
    aliases: Vec<Id>,
    is_notice: bool,
    corrected_by: Option<Id>,
    started_ms: Option<u64>,
    first_saved_ms: Option<u64>,
    dropped: u64,
    unsure: People,
    sent_by: Option<String>,
    _after_ms: u64,
    texts: Option<Texts>,
    readers: Vec<People>,
    left_out: [ByName; 2],
    missing: Vec<String>,
    waits: [Wait; 2],
    place: Place,
    threads: Threads,
    former: People,
}

#[derive(Serialize)]
enum Stage {
    Planned(People, Vec<People>, Vec<String>, People),
    Started(
        (u64, Option<u64>, bool),
        [People; 4],
        u64,
        Vec<People>,
        Threads,
        Vec<String>,
        [u8; 2],
    ),
}

/// What is left of a version that has been erased.
#[derive(Serialize, Deserialize)]
struct Trace {
    id: Id,
    state: u32,
    urgent: bool,
    started_ms: Option<u64>,
    line: u32,
    meant: People,
    holders: People,
    threads: Threads,
}

#[derive(Deserialize)]
struct Review {
    at_ms: u64,
    next_number: u32,
    inherited: People,
    renewed: People,
    _in_time: Option<u32>,
    takeover_ms: u64,
    settled: Option<(u32, u32)>,
}

impl Old {
    /// The first releases did not note it.
    fn start_ms(&self) -> Option<u64> {
        let has_started = [QUEUED, SAVED].contains(&self.state)
            || self.recipients != self.unsaved
            || self.dropped > 0;
        self.started_ms.or(has_started.then_some(self.send_ms))
    }

    fn converted(mut self, revision: u64) -> Option<Vec<u8>> {
        let is_keyed = self.fingerprint != [0; 16];
        // The first releases gave an alert its key's id.
        let key = is_keyed.then(|| match self.aliases.is_empty() {
            true => (self.id.clone(), self.fingerprint),
            false => (self.aliases.remove(0), self.fingerprint),
        });
        let stage = match self.start_ms() {
            None => Stage::Planned(
                self.recipients,
                self.readers,
                self.missing,
                self.unsure | self.former,
            ),
            Some(started_ms) => Stage::Started(
                (started_ms, self.first_saved_ms, self.express),
                [self.recipients, self.unsaved, self.unsure, self.former],
                self.dropped,
                self.readers,
                self.threads,
                self.missing,
                OUTRANKS_NONE,
            ),
        };
        let origin = (self.sent_by, key, self.aliases, None::<()>);
        let head = (
            self.id,
            (revision, None::<()>),
            origin,
            self.is_notice,
            self.to,
            self.left_out,
        );
        let words = (self.kind, self.urgent, self.text, self.texts, self.merge);
        // Only those that were still unproved were kept.
        let waits = self.waits.map(|it| it.map(|basis| (basis, None::<u64>)));
        let times = (self.send_ms, self.expires_ms, waits);
        let place = (self.place, self.corrects, self.corrected_by);
        let end =
            (self.state > QUEUED).then(|| (self.state, self.ended_ms.unwrap_or(self.send_ms)));
        postcard::to_stdvec(&(head, words, times, place, stage, end)).ok()
    }
}

pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    let (mut starts, mut scheduled) = (HashMap::new(), BTreeMap::new());
    rewrite(db, vault, ALERTS, |number, plain| {
        let old: Old = postcard::from_bytes(plain).ok()?;
        starts.extend(old.place.0.and(old.start_ms()).map(|it| (number, it)));
        scheduled.extend(
            old.start_ms()
                .is_none()
                .then_some((number, (old.state, old.send_ms))),
        );
        None
    })?;
    // Phones have ordered the versions by their starts, so each of the others comes just after those before it.
    let mut revisions = HashMap::new();
    rewrite(db, vault, SERIES, |_, plain| {
        let (old, mut last_ms): (Vec<(u32, Option<Trace>)>, _) =
            (postcard::from_bytes(plain).ok()?, 0);
        let new = old.into_iter().map(|(number, erased)| {
            let started_ms =
                (erased.as_ref()).map_or(starts.get(&number).copied(), |it| it.started_ms);
            let revision = started_ms.unwrap_or(last_ms + 1);
            last_ms = last_ms.max(revision);
            revisions.insert(number, revision);
            let saved = |it: &Trace| (it.state == SAVED).then(|| it.holders.clone());
            let saved = erased.as_ref().and_then(saved).unwrap_or_default();
            (number, erased.map(|it| (it, revision, saved)))
        });
        postcard::to_stdvec(&Vec::from_iter(new)).ok()
    })?;
    rewrite(db, vault, ALERTS, |number, plain| {
        let old: Old = postcard::from_bytes(plain).ok()?;
        let revision = old.start_ms().or(revisions.get(&number).copied());
        old.converted(revision.unwrap_or(0))
    })?;
    db.execute("DELETE FROM rows WHERE place >> 32 = ?", [COPIED])?;
    inherit(db, vault, &scheduled)
}

/// `unstarted` has each such alert's state and time. A handover that is still planned keeps its time, and
/// the successor's first receipt settles it like any other.
fn inherit(db: &Transaction, vault: &Vault, unstarted: &BTreeMap<u32, (u32, u64)>) -> HookResult {
    let files: Vec<bytes::Bytes> = all(db, vault, DIRECTORIES)?;
    let review = all::<Review>(db, vault, INHERITED)?.pop();
    let due_after = |ms: u64| {
        unstarted
            .iter()
            .filter(move |it| it.1.1 > ms)
            .map(|it| *it.0)
    };
    let first_ms = (unstarted
        .values()
        .filter(|it| it.0 == SCHEDULED)
        .map(|it| it.1))
    .min();
    let seed = all::<[u8; 32]>(db, vault, KEYS)?.pop();
    let is_unlisted_at = |time_ms: u64| {
        let versions = files.iter().cloned().map(SignedDirectory::parse);
        let (directories, key) = (
            Directories::from_versions(versions).ok()?,
            Identity::from_seed(&seed?).public_key(),
        );
        Some(
            directories
                .at_time(time_ms)
                .organizer_with_key(&key)
                .is_none(),
        )
    };
    let is_unlisted = |time_ms: u64| is_unlisted_at(time_ms.min(now_ms())) == Some(true);
    let (numbers, takeover_ms) = match review {
        // She has had no review, or a release before 0.5.0 noted none.
        None if first_ms.is_some_and(is_unlisted) => (People::from_iter(due_after(0)), None),
        None => (People::new(), None),
        Some(it) if it.settled.is_some() => {
            let kept = due_after(it.at_ms).filter(|number| *number < it.next_number);
            (kept.collect(), Some(it.takeover_ms))
        }
        Some(it) => (
            (People::from_iter(due_after(it.at_ms)) & it.inherited) - it.renewed,
            None,
        ),
    };
    let (place, rival) = (INHERITED << 32, files.len() as u32);
    // A new store goes through these steps too.
    if files.is_empty() {
        return Ok(());
    }
    let plain = postcard::to_stdvec(&(numbers, takeover_ms, rival)).expect("it is plain data");
    Ok(file::seal_row(db, vault, place, plain)?)
}

fn all<T: DeserializeOwned>(
    db: &Transaction,
    vault: &Vault,
    table: i64,
) -> Result<Vec<T>, HookError> {
    let mut rows = Vec::new();
    rewrite(db, vault, table, |_, plain| {
        rows.extend(postcard::from_bytes(plain).ok());
        None
    })?;
    Ok(rows)
}

#[test]
fn what_waited_for_a_successor_or_for_her_takeover_still_does() {
    use crate::outbox::inherited::Inherited;
    // The review was at 10. Alert 3 was written after it.
    let unstarted = [5, 20, 40, 20].map(|send_ms| (SCHEDULED, send_ms));
    let unstarted = BTreeMap::from_iter((0..).zip(unstarted));
    for settled in [None, Some((2u32, 2u32))] {
        let (mut db, vault) = (
            rusqlite::Connection::open_in_memory().unwrap(),
            Vault::generate(),
        );
        db.execute_batch(super::super::FORMAT_1).unwrap();
        let db = db.transaction().unwrap();
        let (inherited, renewed) = (People::from_iter(0..3), People::new());
        let review = (10u64, 3u32, inherited, renewed, None::<u32>, 30u64, settled);
        for (place, plain) in [
            (INHERITED << 32, postcard::to_stdvec(&review).unwrap()),
            (DIRECTORIES << 32 | 1, vec![0]),
        ] {
            file::write_row(&db, place, &vault.seal(&place.to_be_bytes(), plain)).unwrap();
        }
        inherit(&db, &vault, &unstarted).unwrap();
        let mut new: Inherited = all(&db, &vault, INHERITED).unwrap().remove(0);
        assert_eq!((new.awaits_takeover(), new.rival), (settled.is_none(), 1));
        new.takeover_ms.get_or_insert(30);
        let waiting = unstarted.iter().filter(|it| new.was_overdue(*it.0, it.1.1));
        assert_eq!(Vec::from_iter(waiting.map(|it| *it.0)), [1]);
    }
}
