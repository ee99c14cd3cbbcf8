//! A long list of changes to the roster, made whole or not at all.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::sync::OwnedMutexGuard;

use super::people::ROW_SLICE;
use super::{Agent, job, slices};
use crate::duties::imports;
use crate::duties::vetting::{self, Vetting};
use crate::roster::import;
use crate::roster::renewals::Renewals;
use crate::threads;
use crate::worker::Worker;
use crate::{Answer, Change, Differing, Error, Regrouping, Result, Upserted};

/// Nothing changes until it is committed. From then on it finishes, even after a crash.
pub struct Import {
    agent: Agent,
    /// The room on the roster that it needs.
    added: u64,
    /// Why a push failed, after which it cannot be committed.
    failure: Option<Error>,
    _only_one: OwnedMutexGuard<()>,
}

/// Finds what a list would leave unsent alerts differing from, and changes nothing.
pub struct Rehearsal {
    agent: Agent,
    /// `None` if no merged alert is still to go.
    vetting: Option<Vetting>,
}

impl Agent {
    pub async fn rehearse_import(&self, answers: Vec<Answer>) -> Result<Rehearsal> {
        let vetting = self.call(move |it| Vetting::new(&it.books, &it.follower, &answers));
        Ok(Rehearsal {
            agent: self.clone(),
            vetting: Some(vetting.await?).filter(|it| !it.differences.alerts.is_empty()),
        })
    }

    /// Waits for any other import to end. Nobody's details change and nobody is removed until this
    /// one has, so that what it compared still holds when it is applied.
    pub async fn begin_import(&self) -> Result<Import> {
        let only_one = self.importing.clone().lock_owned().await;
        while !self.call(begin).await? {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(Import {
            agent: self.clone(),
            added: 0,
            failure: None,
            _only_one: only_one,
        })
    }

    /// For working out ahead what an import with these answers would rename, and what it would be asked.
    pub async fn regrouping(&self, answers: Vec<Answer>) -> Result<Regrouping> {
        self.check_answers(&answers)?;
        self.index_fields(&answers).await?;
        self.call(move |it| vetting::regrouping(&it.books, &it.follower, &answers))
            .await
    }

    /// Fails where that import's commit would.
    pub async fn check_regrouping(&self, regrouping: Regrouping) -> Result<()> {
        self.perform(move |_, it| imports::check_regrouping(it, regrouping))
            .await
    }

    /// A slice at a time, so that the look-up that follows holds up no alert.
    async fn index_fields(&self, answers: &[Answer]) -> Result<()> {
        let renamed = answers.iter().filter(|it| it.renamed_to.is_some());
        for field in BTreeSet::from_iter(renamed.filter_map(|it| it.field.clone())) {
            self.values(field).await?;
        }
        Ok(())
    }
}

impl Import {
    pub async fn push(&mut self, changes: Vec<Change>) -> Result<()> {
        let staged = self.stage(changes).await;
        staged.inspect_err(|error| self.failure = Some(error.clone()))
    }

    async fn stage(&mut self, changes: Vec<Change>) -> Result<()> {
        for change in &changes {
            if let Change::Put(person) | Change::Replace(person) | Change::Move { person, .. } =
                change
            {
                person.check()?;
            }
        }
        for slice in slices(changes, threads::slice(ROW_SLICE)) {
            let added = self.added;
            let staged = (self.agent)
                .perform(move |_, it| import::stage(&it.roster, &it.store, slice, added));
            self.added = staged.await?;
        }
        Ok(())
    }

    /// Says which values the list gives anew, and whom it leaves with the old ones.
    pub async fn renews(&self, renewals: Renewals) -> Result<()> {
        let note = |it: &mut Worker| {
            it.imports.renewals = renewals;
            Ok(())
        };
        self.agent.call(note).await
    }

    /// Returns once every change has been made. A [`Change::Replace`] counts as an update.
    pub async fn commit(self) -> Result<Upserted> {
        self.commit_answering(Vec::new()).await
    }

    /// The same, with what has been renamed and what people have left.
    pub async fn commit_answering(mut self, answers: Vec<Answer>) -> Result<Upserted> {
        self.failure.take().map_or(Ok(()), Err)?;
        let agent = &self.agent;
        agent.check_answers(&answers)?;
        agent.index_fields(&answers).await?;
        (agent.call(move |it| it.imports.answer(&it.books, &it.follower, &answers))).await?;
        while !agent.call(|it| it.imports.vet(&it.books)).await? {}
        let applied =
            agent.call(|it| (it.imports).commit(&mut it.dispatch, &mut it.books, &mut it.follower));
        applied.await?.await.or(Err(Error::Stopped))?
    }
}

impl Rehearsal {
    pub async fn push(&mut self, changes: Vec<Change>) -> Result<()> {
        for mut slice in slices(changes, threads::slice(ROW_SLICE)) {
            if let Some(mut vetting) = self.vetting.take() {
                let follow =
                    move |it: &mut Worker| vetting.follow(&it.books, &mut slice).map(|_| vetting);
                self.vetting = Some(self.agent.call(follow).await?);
            }
        }
        Ok(())
    }

    pub async fn differing(self) -> Result<Option<Differing>> {
        let Some(vetting) = self.vetting else {
            return Ok(None);
        };
        (self
            .agent
            .read(|it| imports::sum_up(it, vetting.differences)))
        .await
    }
}

impl Drop for Import {
    /// Discards what is staged. If the worker is too busy, the next import or start does.
    fn drop(&mut self) {
        let _busy = self.agent.queues.long.try_send(job(begin).0);
    }
}

fn begin(worker: &mut Worker) -> Result<bool> {
    worker.imports.begin(&worker.books)
}
