//! An alert and its corrections, of which phones take the newest as the right one.
//!
//! Its row lists the versions in the order in which they were written. Who may have each is in that
//! version's own row, [ahead of every offer](super::write_ahead), and moves here when that is erased.

use lantern_notification::AlertId;
use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Serialize};

use super::alert::State;
use super::stored::Stored;
use super::table::Outbox;
use super::threads::Threads;
use crate::error::Error;
use crate::profile::Profile;
use crate::store::{Row, Store, Table, unless_damaged};

/// An alert's place in its series.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Place {
    /// The number of the series' first alert. `None` for an alert that is alone.
    pub series: Option<u32>,
    /// The number of the version whose audience it took over, if it has none of its own.
    pub line: Option<u32>,
    /// It is for those of that audience who may have any version, and for `due`.
    pub follows: bool,
    /// Those who get it in the place of a version that was still to go to them.
    pub due: RoaringBitmap,
}

/// Each version's number, and what is left of it if it has been erased.
#[derive(Default, Serialize, Deserialize)]
struct Versions(Vec<(u32, Option<Trace>)>);

impl Row for Versions {
    const TABLE: Table = Table::Series;
}

/// The number of the first alert that no backup has.
#[derive(Default, Serialize, Deserialize)]
pub struct Copied(u32);

impl Row for Copied {
    const TABLE: Table = Table::Copied;
}

impl Copied {
    /// Releases up to 0.4 noted only that there was a backup.
    pub(super) fn load(store: &Store) -> Result<Self, Error> {
        Ok(match unless_damaged(store.find(0))?.flatten() {
            Some(copied) => copied,
            None if Profile::load(store)?.last_backup.is_some() => {
                Self(store.next_number::<Stored>()?)
            }
            None => Self::default(),
        })
    }

    /// Call it before the store is copied.
    pub fn note(store: &Store) -> Result<Self, Error> {
        let copied = Self(store.next_number::<Stored>()?);
        store.put(0, &copied).map(|()| copied)
    }
}

/// What later versions need to know of one. It has no text.
#[derive(Clone, Serialize, Deserialize)]
pub struct Trace {
    pub id: AlertId,
    pub state: State,
    pub urgent: bool,
    pub started_ms: Option<u64>,
    line: u32,
    /// Whom it was for.
    meant: RoaringBitmap,
    /// Who may have it, or is being sent it.
    pub holders: RoaringBitmap,
    threads: Threads,
}

pub struct Version {
    pub number: u32,
    pub trace: Trace,
    /// `None` once it has been erased.
    pub row: Option<Stored>,
}

#[derive(Default)]
pub struct Series {
    pub number: u32,
    pub versions: Vec<Version>,
    /// A backup may have the alerts below this number.
    copied_below: u32,
}

impl Trace {
    fn of(number: u32, alert: &Stored) -> Self {
        let meant = &alert.recipients | &alert.former;
        Self {
            id: alert.id,
            state: alert.state,
            urgent: alert.urgent,
            started_ms: alert.started_ms,
            line: alert.place.line.unwrap_or(number),
            holders: match alert.state {
                State::Queued => meant.clone(),
                _ => alert.reached(),
            },
            meant,
            threads: alert.threads.clone(),
        }
    }

    /// It has gone, or is going, to all whom it is for.
    pub fn stands(&self) -> bool {
        self.state.is_open() || self.state == State::Saved
    }

    /// It was given up before it reached anyone.
    pub fn is_void(&self) -> bool {
        !self.stands() && self.state != State::Replaced && self.holders.is_empty()
    }
}

impl Outbox {
    /// The series of the alert that has this number. Versions that are damaged are left out.
    pub fn series(&self, store: &Store, number: u32, alert: &Stored) -> Result<Series, Error> {
        let mut series = self.series_of(store, alert)?;
        if series.versions.iter().all(|it| it.number != number) {
            series.number = alert.place.series.unwrap_or(number);
            series.versions.push(Version {
                number,
                trace: Trace::of(number, alert),
                row: Some(alert.clone()),
            });
        }
        Ok(series)
    }

    /// It has no versions if the alert is alone.
    pub fn series_of(&self, store: &Store, alert: &Stored) -> Result<Series, Error> {
        let listed = alert.place.series.map(|it| versions(store, it));
        let mut found = Vec::new();
        for (number, erased) in listed.transpose()?.unwrap_or_default().0 {
            let row = match erased.is_none() && self.has(store, number)? {
                true => unless_damaged(self.read(store, number))?,
                false => None,
            };
            let trace = erased.or(row.as_ref().map(|it| Trace::of(number, it)));
            found.extend(trace.map(|trace| Version { number, trace, row }));
        }
        Ok(Series {
            number: alert.place.series.unwrap_or(0),
            versions: found,
            copied_below: self.copied.0,
        })
    }
}

impl Series {
    /// Whom a correction is for, if it names no audience of its own.
    pub fn owed(&self, place: &Place) -> RoaringBitmap {
        let holders = self.traces().map(|it| &it.holders).union();
        (holders & self.meant(place.line)) | &place.due
    }

    /// Whom the versions of one line were for.
    pub fn meant(&self, line: Option<u32>) -> RoaringBitmap {
        let theirs = self.traces().filter(|it| Some(it.line) == line);
        theirs.map(|it| &it.meant).union()
    }

    pub fn traces(&self) -> impl DoubleEndedIterator<Item = &Trace> {
        self.versions.iter().map(|it| &it.trace)
    }

    /// The versions that were written after this one.
    pub fn after(&self, id: AlertId) -> impl Iterator<Item = &Trace> {
        self.traces().skip_while(move |it| it.id != id).skip(1)
    }

    /// The version that has or had this id.
    pub fn find(&self, id: AlertId) -> Option<&Version> {
        let had_it = |row: &Stored| row.ids().any(|it| it == id);
        (self.versions.iter()).find(|it| it.trace.id == id || it.row.as_ref().is_some_and(had_it))
    }

    /// The newest version that was not given up unsent.
    pub fn latest(&self) -> Option<&Version> {
        self.versions.iter().rfind(|it| !it.trace.is_void())
    }

    /// Settles how phones will know `alert` as a part of the series. Each knows that by the first version
    /// that was sent to it, and one that gets this in the place of that takes it for a plain alert.
    pub fn thread(&self, alert: &mut Stored) {
        if alert.corrects.is_none() || self.versions.is_empty() {
            return;
        }
        let others = || self.traces().filter(|it| it.id != alert.id);
        let (mut rest, mut named) = (alert.recipients.clone(), Vec::new());
        for it in self
            .versions
            .iter()
            .rev()
            .filter(|it| it.trace.id != alert.id)
        {
            let version = &it.trace;
            // Whoever restores a backup of it can still send it to the rest.
            let theirs = match it.number < self.copied_below && version.started_ms.is_some() {
                true => &rest & &version.meant,
                false => &rest & &version.holders,
            };
            rest -= &theirs;
            let threads = version.threads.split(&theirs);
            named.extend(threads.map(|(it, people)| (it.or(Some(version.id)), people)));
        }
        let first = others().find(|it| it.started_ms.is_some() || !it.holders.is_empty());
        let first = first.map(|it| it.threads.usual().unwrap_or(it.id));
        named.push((first, &rest - &alert.place.due));
        named.push((None, rest & &alert.place.due));
        let after_ms = others().filter_map(|it| it.started_ms).max();
        alert.after_ms = alert.after_ms.max(after_ms.unwrap_or(0));
        alert.threads = Threads::new(named);
    }
}

fn versions(store: &Store, series: u32) -> Result<Versions, Error> {
    Ok(unless_damaged(store.find(series))?
        .flatten()
        .unwrap_or_default())
}

/// Makes the alert with this number the newest of a series, which `original` is in too.
pub fn append(store: &Store, series: u32, original: u32, number: u32) -> Result<(), Error> {
    let mut versions = versions(store, series)?;
    if versions.0.iter().all(|it| it.0 != original) {
        versions.0.push((original, None));
    }
    versions.0.retain(|it| it.0 != number);
    versions.0.push((number, None));
    store.put(series, &versions)
}

/// For an alert that is being erased. The series goes with its last version.
pub(super) fn keep_trace(store: &Store, number: u32, alert: &Stored) -> Result<(), Error> {
    let Some(series) = alert.place.series else {
        return Ok(());
    };
    let mut versions = versions(store, series)?;
    for version in versions.0.iter_mut().filter(|it| it.0 == number) {
        version.1 = Some(Trace::of(number, alert));
    }
    match versions.0.iter().all(|it| it.1.is_some()) {
        true => store.delete::<Versions>(series..=series),
        false => store.put(series, &versions),
    }
}
