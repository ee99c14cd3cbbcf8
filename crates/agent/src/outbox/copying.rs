//! Her copies of a desk's alert, and where the desk's next version goes among them.
//!
//! It goes to all who may hold any version, whoever wrote that and whomever it was for.

use lantern_notification::AlertId;
use roaring::{MultiOps, RoaringBitmap};

use super::alert::State;
use super::audience::Audience;
use super::checker::Checker;
use super::copies::{Copies, Copying};
use super::revision::Revision;
use super::series::Series;
use super::stored::{Authorship, Place, Stored};
use crate::error::{Error, Result};

impl Checker<'_> {
    /// The versions that the outbox has, if one has any of these ids, and what they add to those that are `erased`.
    pub fn copies(&self, ids: &[AlertId], erased: &Copies) -> Result<(Copies, Series)> {
        let mut found = Vec::new();
        for id in ids {
            match self.outbox.find(self.store, *id) {
                Err(Error::UnknownAlert | Error::Damaged(_)) => {}
                row => found.push(row?),
            }
        }
        let series = match found.into_iter().max_by_key(|it| it.0) {
            Some((number, row)) => self.outbox.series(self.store, number, &row)?,
            None => {
                let mut gone = Stored::new(AlertId(0), String::new(), 0);
                gone.place.series = erased.series;
                self.outbox.series_of(self.store, &gone)?
            }
        };
        let (mut all, mut corrected) = (erased.clone(), RoaringBitmap::new());
        for version in series.versions.iter().rev() {
            let (trace, row) = (&version.trace, version.row.as_ref());
            if !trace.holders.is_subset(&corrected) {
                let expires_ms = row.and_then(Stored::shown_expiry_ms).unwrap_or(u64::MAX);
                all.stand_until_ms = all.stand_until_ms.max(expires_ms);
            }
            corrected |= &trace.saved;
            all.holders |= &trace.holders;
            all.revision =
                (all.revision).max(row.map_or(trace.revision, |it| it.revision.number()));
        }
        if let Some(last) = series.traces().next_back() {
            (all.was_cancelled, all.series) = (last.state == State::Cancelled, Some(series.number));
        }
        all.holders &= self.roster.enrolled();
        Ok((all, series))
    }

    /// Only a correction of her own can have taken that id, or passed that revision.
    pub(super) fn make_copy(
        &self,
        alert: &mut Stored,
        series: &Series,
        it: &Copying,
    ) -> Result<()> {
        if series.find(it.id).is_none() && self.store.alert_number(it.id.0)?.is_none() {
            alert.id = it.id;
        }
        alert.revision = Revision::given(it.revision);
        alert.revision.raise_for_restore(it.reviewed_ms);
        alert.revision.exceed(it.earlier.revision);
        let until_ms = it.earlier.stand_until_ms;
        if let Some((credit, ms)) = alert
            .credit()
            .zip(alert.expires_ms.filter(|ms| *ms < until_ms))
        {
            alert.authorship = Authorship::PassedOnLate(credit, ms);
            alert.expires_ms = Some(until_ms).filter(|ms| *ms < u64::MAX);
        }
        Ok(())
    }

    /// Nobody has a version, so the copy corrects nothing. It joins their series all the same, since phones rank
    /// it with any correction that she writes of them. Returns its audience.
    pub(super) fn begin_again(
        &self,
        alert: &mut Stored,
        series: &Series,
        to: &Audience,
    ) -> Result<RoaringBitmap> {
        (alert.place.series, alert.left_out) = (Some(series.number), Default::default());
        self.audience(to, &alert.left_out)
    }

    /// Makes a copy the correction of a whole series, of which some are still `due` a version. Returns its audience.
    pub(super) fn correct_all(
        &self,
        alert: &mut Stored,
        (series, original): (&Series, AlertId),
        it: &Copying,
        due: RoaringBitmap,
    ) -> RoaringBitmap {
        let by_erased = &it.earlier.holders - series.traces().map(|it| &it.holders).union();
        alert.urgent |= series.counting().any(|it| it.trace.urgent);
        alert.to = Audience::RecipientsOf(original);
        alert.place = Place {
            series: Some(series.number),
            line: None,
            follows: true,
            due: due | by_erased,
            corrects: Some(original),
            next: None,
        };
        series.owed(&alert.place) & self.roster.present()
    }
}
