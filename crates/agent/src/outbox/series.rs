//! An alert and its corrections, of which phones take the last written as the right one.
//!
//! Its row lists the versions in the order in which they were written. Who may have each is in that
//! version's own row, [ahead of every offer](super::write_ahead), and moves here when that is erased.

use lantern_notification::{AlertId, MAX_OUTRANKED};
use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Serialize};

use super::alert::State;
use super::stored::{Place, Stored};
use super::threads::Threads;
use crate::error::Result;
use crate::store::{Store, row};

/// Each version's number, and what is left of it if it has been erased.
#[derive(Default, Serialize, Deserialize)]
struct Versions(Vec<(u32, Option<Trace>)>);

row!(Versions, Series);

/// Where a series' words have been, under its number. The row has only what its erased versions showed.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Travels {
    pub with_followers: Held,
    /// A version is a copy of a desk's alert.
    pub is_anothers: bool,
}

row!(Travels, Travels);

/// Whether a follower holds a marked version.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Held {
    #[default]
    No,
    /// One is being sent, or was offered with no answer.
    Perhaps,
    Surely,
}

/// What later versions need to know of one. It has no text.
#[derive(Clone, Serialize, Deserialize)]
pub struct Trace {
    pub id: AlertId,
    pub state: State,
    pub urgent: bool,
    pub started_ms: Option<u64>,
    pub(super) line: u32,
    /// Whom it was for.
    meant: RoaringBitmap,
    /// Who may have it, or is being sent it.
    pub holders: RoaringBitmap,
    threads: Threads,
    /// Later versions must exceed it. Once a phone has it, it is proved.
    pub(super) revision: u64,
    pub(super) saved: RoaringBitmap,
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
    pub(super) erased: Travels,
}

impl Travels {
    /// With this version too, which `holders` may have. It counts those who `follow` now.
    pub fn with(self, row: &Stored, holders: &RoaringBitmap, follow: &RoaringBitmap) -> Self {
        let has_follower = |people: &RoaringBitmap| {
            row.followers_text().is_some_and(|text| {
                let mut followers = row.readers().0.get(text).into_iter().chain([follow]);
                followers.any(|it| !it.is_disjoint(people))
            })
        };
        let held = match () {
            () if !has_follower(holders) => Held::No,
            () if has_follower(&row.saved()) => Held::Surely,
            () => Held::Perhaps,
        };
        Self {
            with_followers: self.with_followers.max(held),
            is_anothers: self.is_anothers || row.credit().is_some(),
        }
    }
}

impl Trace {
    fn of(number: u32, alert: &Stored) -> Self {
        let (meant, saved) = (alert.recipients() | alert.reached(), alert.saved());
        Self {
            id: alert.id,
            state: alert.state(),
            urgent: alert.urgent,
            started_ms: alert.started_ms(),
            line: alert.place.line.unwrap_or(number),
            holders: match alert.state() {
                State::Queued => meant.clone(),
                _ => alert.reached(),
            },
            meant,
            threads: (alert.delivery().map(|it| it.threads.clone())).unwrap_or_default(),
            revision: match saved.is_empty() {
                true => alert.revision.least(),
                false => alert.revision.number(),
            },
            saved,
        }
    }

    /// It has gone, or is going, to all whom it is for.
    pub fn stands(&self) -> bool {
        self.state.is_open() || self.state == State::Saved
    }

    /// Nobody may have it, or is being sent it. A scheduled one may still go.
    pub fn never_went(&self) -> bool {
        self.holders.is_empty()
    }

    /// It was given up before it reached anyone, and so counts for nothing.
    pub fn is_void(&self) -> bool {
        !self.stands() && self.never_went()
    }
}

impl Version {
    pub(super) fn of(number: u32, row: Stored) -> Self {
        Self {
            number,
            trace: Trace::of(number, &row),
            row: Some(row),
        }
    }
}

impl Series {
    /// `row` gives a version that has not been erased, unless it is damaged.
    pub(super) fn load(
        store: &Store,
        series: u32,
        row: impl Fn(u32) -> Result<Option<Stored>>,
    ) -> Result<Self> {
        let mut found = Vec::new();
        for (number, erased) in store.sound_or_default::<Versions>(series)?.0 {
            found.extend(match erased {
                Some(trace) => Some(Version {
                    number,
                    trace,
                    row: None,
                }),
                None => row(number)?.map(|it| Version::of(number, it)),
            });
        }
        let has_erased = found.iter().any(|it| it.row.is_none());
        Ok(Self {
            number: series,
            versions: found,
            erased: match has_erased {
                true => store.sound_or_default(series)?,
                false => Travels::default(),
            },
        })
    }

    /// In a series from before release 0.6.0 the stems differ, and this is the one that most phones know.
    pub(super) fn first_id(&self) -> Option<AlertId> {
        let first = self.versions.iter().min_by_key(|it| it.number)?;
        let unedited = first.row.as_ref().and_then(|it| it.own_ids().next());
        unedited.or(Some(first.trace.id))
    }

    /// Whom a correction is for, if it names no audience of its own.
    pub fn owed(&self, place: &Place) -> RoaringBitmap {
        let holders = self.traces().map(|it| &it.holders).union();
        match place.line {
            Some(_) => (holders & self.meant(place.line)) | &place.due,
            None => holders | &place.due,
        }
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

    /// The versions that were written before this one. An edit that keeps its revision keeps its place.
    fn before(&self, alert: &Stored) -> &[Version] {
        let is_edited = |row: &Stored| {
            alert.origin.stale_ids.last() == Some(&row.id)
                && row.revision.least() == alert.revision.least()
        };
        let is_it =
            |it: &Version| it.trace.id == alert.id || it.row.as_ref().is_some_and(is_edited);
        let place = self.versions.iter().position(is_it);
        &self.versions[..place.unwrap_or(self.versions.len())]
    }

    /// The version that has or had this id.
    pub fn find(&self, id: AlertId) -> Option<&Version> {
        let had_it = |row: &Stored| row.ids().any(|it| it == id);
        (self.versions.iter()).find(|it| it.trace.id == id || it.row.as_ref().is_some_and(had_it))
    }

    /// The versions that a later one may take anything from: all but the [void](Trace::is_void).
    pub fn counting(&self) -> impl DoubleEndedIterator<Item = &Version> {
        self.versions.iter().filter(|it| !it.trace.is_void())
    }

    /// The newest version that was not given up unsent.
    pub fn latest(&self) -> Option<&Version> {
        self.counting().next_back()
    }

    /// For an alert that starts, settles what it says that it corrects: on each phone the first version
    /// that may be there. One that gets it in the place of its first takes it for a plain alert.
    pub fn thread(&self, alert: &mut Stored) {
        if alert.place.corrects.is_none() || self.versions.is_empty() {
            return;
        }
        let (before, due) = (self.before(alert), &alert.place.due);
        let earlier = || before.iter().map(|it| &it.trace);
        let (mut rest, mut named) = (alert.recipients().clone(), Vec::new());
        let (started, planned): (Vec<_>, _) =
            earlier().rev().partition(|it| it.started_ms.is_some());
        for version in started.into_iter().chain(planned) {
            let theirs = &rest & &version.holders;
            rest -= &theirs;
            let threads = version.threads.split(&theirs);
            named.extend(threads.map(|(it, people)| (it.or(Some(version.id)), people)));
        }
        let first = earlier().find(|it| it.started_ms.is_some() || !it.holders.is_empty());
        let first = first.map(|it| it.threads.usual().unwrap_or(it.id));
        named.push((first, &rest - due));
        named.push((None, rest & due));
        let outranks = self.outranked_by(alert);
        let id = alert.id;
        let others = self.traces().filter(|it| it.id != id);
        alert.progress(|delivery| {
            (delivery.threads, delivery.outranks) = (Threads::new(named), outranks);
            // Phones list alerts by this time, and clocks can go back.
            let starts = others.filter_map(|it| Some(it.started_ms? + 1));
            delivery.started_ms = starts.fold(delivery.started_ms, u64::max);
        });
    }

    /// The corrections that a restored store could send as newer. Each is named only to those whom it was
    /// for, since others must not learn of it.
    ///
    /// Her own correction of a desk's alert also names her copies, which a restored store may send to anyone.
    fn outranked_by(&self, alert: &Stored) -> Threads<Vec<u16>> {
        let earlier = self.before(alert).iter().rev().filter_map(|it| {
            let is_copy =
                (it.row.as_ref()).map_or(self.erased.is_anothers, |it| it.credit().is_some());
            if is_copy && alert.credit().is_none() {
                return Some((it.trace.id, alert.recipients()));
            }
            let erased = (it.number != self.number).then_some(it.trace.id);
            Some((
                it.row.as_ref().map_or(erased, Stored::repeatable_id)?,
                &it.trace.meant,
            ))
        });
        let unedited = alert.repeatable_id();
        let earlier = earlier.filter(|it| Some(it.0) != unedited);
        let all = unedited
            .map(|id| (id, alert.recipients()))
            .into_iter()
            .chain(earlier);
        let all = all.filter(|it| it.0 != alert.id && it.0.stem() == alert.id.stem());
        let mut lists = vec![(Vec::new(), alert.recipients().clone())];
        for (id, meant) in all.take(MAX_OUTRANKED) {
            let split = |(tags, people): (Vec<u16>, RoaringBitmap)| {
                [
                    ([&tags[..], &[id.tag()]].concat(), &people & meant),
                    (tags, people - meant),
                ]
            };
            lists = Vec::from_iter(
                lists
                    .into_iter()
                    .flat_map(split)
                    .filter(|it| !it.1.is_empty()),
            );
        }
        Threads::new(lists)
    }
}

/// Makes the alert with this number the newest of a series, which `original` is in too.
pub fn append(store: &Store, series: u32, original: u32, number: u32) -> Result<()> {
    let mut versions = store.sound_or_default::<Versions>(series)?;
    if versions.0.iter().all(|it| it.0 != original) {
        versions.0.push((original, None));
    }
    versions.0.retain(|it| it.0 != number);
    versions.0.push((number, None));
    store.put(series, &versions)
}

/// For an alert that is being erased. The series goes with its last version.
pub(super) fn keep_trace(store: &Store, number: u32, alert: &Stored) -> Result<()> {
    let Some(series) = alert.place.series else {
        return Ok(());
    };
    let mut versions = store.sound_or_default::<Versions>(series)?;
    for version in versions.0.iter_mut().filter(|it| it.0 == number) {
        version.1 = Some(Trace::of(number, alert));
    }
    match versions.0.iter().all(|it| it.1.is_some()) {
        true => {
            store.delete::<Travels>(series..=series)?;
            store.delete::<Versions>(series..=series)
        }
        false => {
            let before: Travels = store.sound_or_default(series)?;
            let after = before.with(alert, &alert.reached(), &RoaringBitmap::new());
            if after != before {
                store.put(series, &after)?;
            }
            store.put(series, &versions)
        }
    }
}

/// The numbers of the versions in an alert's series, erased or not. There are none if it is alone.
pub fn numbers(store: &Store, alert: &Stored) -> Result<Vec<u32>> {
    let all = alert
        .place
        .series
        .map(|it| store.sound_or_default::<Versions>(it))
        .transpose()?;
    Ok(all.iter().flat_map(|it| &it.0).map(|it| it.0).collect())
}

/// After a repair, no erased version counts as saved for those in its shard. Nothing says when it was saved.
pub fn unsave_erased(store: &Store, is_there: impl Fn(&u32) -> bool) -> Result<()> {
    let changed = store.select(|mut versions: Versions| {
        let mut is_changed = false;
        for trace in versions.0.iter_mut().flat_map(|it| &mut it.1) {
            let void = RoaringBitmap::from_iter(trace.saved.iter().filter(&is_there));
            is_changed |= !void.is_empty();
            trace.saved -= void;
        }
        is_changed.then_some(versions)
    })?;
    store.transaction(|| changed.iter().try_for_each(|it| store.put(it.0, &it.1)))
}
