//! Giving an unsent alert today's values for some people, when the organizer says so.

use roaring::RoaringBitmap;

use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::outbox::snapshot::Mending;
use crate::roster::renewed::Renewed;
use crate::threads;
use crate::{AlertId, Error, Result};

/// People whom one step reads: about ten milliseconds' work.
const SLICE: usize = 2_000;

/// Those who are still to be given today's values.
pub struct Release {
    alert: AlertId,
    people: RoaringBitmap,
    /// They were named, so values that they have are replaced too.
    replaces: bool,
}

/// For those who are `named`, or else for the held. `confirm` is the `release_plan` that she was shown.
pub fn begin_release(
    books: &mut Books,
    id: AlertId,
    named: &[String],
    confirm: Option<&str>,
) -> Result<Release> {
    books.check_whole()?;
    let checker = books.checker();
    let (number, alert) = checker.find_cancellable(id)?;
    if !alert.is_open() || !alert.merge {
        let reason =
            "only a merged alert that is still to go can take today's values; correct any other";
        return Err(Error::Conflict(reason.into()));
    }
    books.check_is_hers(number, &alert)?;
    let (awaiting, mut people) = (checker.awaiting(&alert)?, RoaringBitmap::new());
    for id in named {
        let person = books.roster.number(id)?;
        if !awaiting.contains(person) {
            let reason = format!("that alert is not still to go to {id:?}");
            return Err(Error::Conflict(reason));
        }
        people.insert(person);
    }
    let held = checker.releasable((number, &alert), confirm)?;
    let replaces = !named.is_empty();
    Ok(Release {
        alert: id,
        people: if replaces { people } else { held },
        replaces,
    })
}

/// Does one slice, and returns the rest.
pub fn release(
    dispatch: &mut Dispatch,
    books: &mut Books,
    mut release: Release,
) -> Result<Option<Release>> {
    books.check_whole()?;
    let checker = books.checker();
    let (number, alert) = checker.find_cancellable(release.alert)?;
    if !alert.is_open() {
        return Ok(None);
    }
    release.people &= checker.awaiting(&alert)?;
    let slice: RoaringBitmap = release.people.iter().take(threads::slice(SLICE)).collect();
    let fields = Vec::from_iter(alert.merged_fields());
    let mending = checker.mending((number, &fields), &slice, release.replaces)?;
    mend(dispatch, books, number, &mending)?;
    dispatch.attempt(books, Dispatch::remake_stale_texts);
    release.people -= slice;
    Ok(Some(release).filter(|it| !it.people.is_empty()))
}

fn mend(dispatch: &mut Dispatch, books: &mut Books, number: u32, mending: &Mending) -> Result<()> {
    if !mending.people().is_empty() {
        let series = books.versions_of(number)?;
        let roster = (&books.store, &books.roster.renamings);
        (books.store).transaction(|| {
            Renewed::end(roster.0, roster.1, mending.fields())?;
            mending.save(roster, (number, &series))
        })?;
        follow_mending(dispatch, books, number, mending);
    }
    Ok(())
}

/// Once it is on disk.
pub fn follow_mending(dispatch: &mut Dispatch, books: &mut Books, number: u32, mending: &Mending) {
    books.outbox.values.remove(&number);
    *dispatch.stale_texts.entry(number).or_default() |= mending.people();
}
