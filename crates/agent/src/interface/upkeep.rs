//! The status, backups, the review of a restore, settings and erasing.

use std::fs::File;
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::{Agent, aside};
use crate::duties::{backups, erasing, following_status, review, status, upkeep};
use crate::profile::BackupMark;
use crate::roster::person::check_limit;
use crate::worker::Worker;
use crate::{
    AlertId, Decisions, Error, NewPreferences, Preferences, Result, Review, Status, store,
};

const HELD_BACKUPS: usize = 16;
const REVIEW_POLL: Duration = Duration::from_millis(50);

impl Agent {
    pub async fn status(&self) -> Result<Status> {
        let traffic = self.links.traffic.lock().clone();
        let status = |it: &mut Worker| {
            let mut status = status::status(&it.dispatch, &it.books, &it.backups, traffic)?;
            (status.warnings).extend(following_status::warnings(&it.books, &it.follower));
            Ok(status)
        };
        let mut status = self.ask(&self.queues.prompt, status).await?;
        status.warnings.extend(self.token_warning());
        Ok(status)
    }

    /// A checked copy of the whole store, which opens with the passphrase of this moment.
    pub async fn backup(&self) -> Result<File> {
        self.check_owner()?;
        let (backup, mark) = self.make_backup().await?;
        self.note_backup(mark).await.map(|()| backup)
    }

    pub(super) async fn make_backup(&self) -> Result<(File, BackupMark)> {
        let mut copying = self.perform(|_, it| Ok(backups::begin_copy(it))).await?;
        let (snapshot, mark) = loop {
            let slice =
                self.perform(move |_, it| Ok((backups::copy_slice(it, &mut copying)?, copying)));
            match slice.await? {
                (Some(copied), _) => break copied,
                (None, rest) => copying = rest,
            }
        };
        Ok((aside(move || snapshot.into_backup(mark.at_ms)).await?, mark))
    }

    pub(super) async fn note_backup(&self, mark: BackupMark) -> Result<()> {
        self.perform(move |_, it| backups::note_backup(it, mark))
            .await
    }

    pub(super) fn hold_backup(&self, ticket: u64, mark: BackupMark) {
        let mut held = self.unsaved_backups.lock();
        held.push_front((ticket, mark));
        held.truncate(HELD_BACKUPS);
    }

    /// Counts the backup that was taken with this ticket.
    pub(super) async fn backup_saved(&self, ticket: u64) -> Result<()> {
        self.check_owner()?;
        let held = (self.unsaved_backups.lock().iter().copied()).find(|it| it.0 == ticket);
        let unknown = || Error::Conflict("the agent knows of no such backup; make another".into());
        self.note_backup(held.ok_or_else(unknown)?.1).await
    }

    /// A key that stays the same across restarts, for what the console keeps in a browser.
    pub async fn console_key(&self) -> Result<[u8; 32]> {
        let login = self.login.name().unwrap_or_default().to_owned();
        self.read(move |it| it.console_key(&login)).await
    }

    /// What is to be decided, if the agent was restored and that has not been confirmed.
    pub async fn review(&self) -> Result<Option<Review>> {
        self.check_owner()?;
        self.call(|it| {
            let mut review = review::review(&it.dispatch, &it.books)?;
            let redo = following_status::to_redo(&it.follower);
            review
                .iter_mut()
                .for_each(|it| it.redo.extend(redo.map(String::from)));
            Ok(review)
        })
        .await
    }

    pub async fn confirm(&self, decisions: Decisions) -> Result<()> {
        self.check_owner()?;
        let links = self.links.clone();
        self.call(move |it| {
            (it.hearing).confirm(&mut it.dispatch, &mut it.books, decisions)?;
            links.may_dial.store(true, Ordering::Relaxed);
            Ok(())
        })
        .await?;
        // The decisions are on disk, whatever becomes of the agent now.
        while let Ok(true) = self
            .call(|it| Ok(it.hearing.is_ending_review(&it.books)))
            .await
        {
            tokio::time::sleep(REVIEW_POLL).await;
        }
        let _stopped = self.call(|it| Ok(it.hearing.ends.take())).await;
        Ok(())
    }

    pub async fn preferences(&self) -> Result<Preferences> {
        self.check_owner()?;
        self.read(|it| it.profile.preferences.clone()).await
    }

    /// Returns them as they now are.
    pub async fn set_preferences(&self, new: NewPreferences) -> Result<Preferences> {
        let known = self.preferences().await?.backup_folder;
        if new.erase_after_days == Some(Some(0)) {
            return Err(Error::Invalid("alerts are kept for at least a day".into()));
        }
        if let Some(folder) =
            (new.backup_folder.clone().flatten()).filter(|it| Some(it) != known.as_ref())
        {
            let unusable = |reason: &dyn std::fmt::Display| {
                format!("backups cannot go to {}: {reason}", folder.display())
            };
            if folder.is_relative() {
                return Err(Error::Invalid(unusable(&"give its whole path")));
            }
            let place = folder.clone();
            let tried = aside(move || Ok(store::folder::label(&place))).await?;
            tried.map_err(|error| Error::Invalid(unusable(&error)))?;
        }
        self.call(|it| {
            let all = new.over(it.books.profile.preferences.clone());
            upkeep::set_preferences(&mut it.books, &mut it.backups, &mut it.erasing, all.clone())?;
            Ok(all)
        })
        .await
    }

    /// Erases alerts that have ended, with their texts and recipients. Returns how many.
    pub async fn erase(&self, ids: Vec<AlertId>) -> Result<u64> {
        self.check_owner()?;
        check_limit(ids.len())?;
        self.call(move |it| erasing::erase(&mut it.dispatch, &mut it.books, &mut it.follower, &ids))
            .await
    }

    /// Erases every alert that ended before that time. Returns how many.
    pub async fn erase_before(&self, before_ms: u64) -> Result<u64> {
        self.check_owner()?;
        let (mut total, mut next) = (0, Some(0));
        while let Some(from) = next {
            let erased;
            (erased, next) = self
                .call(move |it| {
                    let (dispatch, books) = (&mut it.dispatch, &mut it.books);
                    erasing::erase_before(dispatch, books, &mut it.follower, before_ms, from)
                })
                .await
                .map_err(|it| it.after(total, "alerts were erased"))?;
            total += erased;
        }
        Ok(total)
    }

    /// Erases every entry that is damaged, and ends the warning about them.
    pub async fn erase_damaged(&self) -> Result<()> {
        self.check_owner()?;
        self.call(|it| upkeep::erase_damaged(&mut it.dispatch, &mut it.books, &mut it.backups))
            .await
    }
}
