//! A long list of changes to the roster, made whole or not at all.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::sync::OwnedMutexGuard;

use super::people::ROW_SLICE;
use super::{Agent, job, slices};
use crate::worker::Worker;
use crate::{Answer, Change, Error, Regrouping, Upserted};

/// Nothing changes until it is committed. From then on it finishes, even after a crash.
pub struct Import {
    agent: Agent,
    /// The room on the roster that it needs.
    added: u64,
    /// Why a push failed, after which it cannot be committed.
    failure: Option<Error>,
    _only_one: OwnedMutexGuard<()>,
}

impl Agent {
    /// Waits for any other import to end. Nobody's details change and nobody is removed until this
    /// one has, so that what it compared still holds when it is applied.
    pub async fn begin_import(&self) -> Result<Import, Error> {
        let only_one = self.importing.clone().lock_owned().await;
        while !self.call(Worker::begin_import).await? {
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
    pub async fn regrouping(&self, answers: Vec<Answer>) -> Result<Regrouping, Error> {
        self.index_fields(&answers).await?;
        self.call(move |worker| worker.regrouping(&answers)).await
    }

    /// Fails where that import's commit would.
    pub async fn check_regrouping(&self, regrouping: Regrouping) -> Result<(), Error> {
        self.call(move |worker| worker.check_regrouping(regrouping))
            .await
    }

    /// A slice at a time, so that the look-up that follows holds up no alert.
    async fn index_fields(&self, answers: &[Answer]) -> Result<(), Error> {
        let renamed = answers.iter().filter(|it| it.renamed_to.is_some());
        for field in BTreeSet::from_iter(renamed.filter_map(|it| it.field.clone())) {
            self.values(field).await?;
        }
        Ok(())
    }
}

impl Import {
    pub async fn push(&mut self, changes: Vec<Change>) -> Result<(), Error> {
        let staged = self.stage(changes).await;
        staged.inspect_err(|error| self.failure = Some(error.clone()))
    }

    async fn stage(&mut self, changes: Vec<Change>) -> Result<(), Error> {
        for change in &changes {
            if let Change::Put(person) | Change::Replace(person) | Change::Move { person, .. } =
                change
            {
                person.check()?;
            }
        }
        for slice in slices(changes, ROW_SLICE) {
            let added = self.added;
            let staged = self
                .agent
                .call(move |worker| worker.stage_import(slice, added));
            self.added = staged.await?;
        }
        Ok(())
    }

    /// Returns once every change has been made. A [`Change::Replace`] counts as an update.
    pub async fn commit(self) -> Result<Upserted, Error> {
        self.commit_answering(Vec::new()).await
    }

    /// The same, with what has been renamed and what people have left.
    pub async fn commit_answering(mut self, answers: Vec<Answer>) -> Result<Upserted, Error> {
        self.failure.take().map_or(Ok(()), Err)?;
        self.agent.index_fields(&answers).await?;
        self.agent
            .call(move |worker| worker.answer_import(&answers))
            .await?;
        while !self.agent.call(Worker::vet_import).await? {}
        let applied = self.agent.call(Worker::commit_import).await?;
        applied.await.or(Err(Error::Stopped))?
    }
}

impl Drop for Import {
    /// Discards what is staged. If the worker is too busy, the next import or start does.
    fn drop(&mut self) {
        let _busy = self.agent.queues.long.try_send(job(Worker::begin_import).0);
    }
}
