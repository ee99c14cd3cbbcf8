//! What a login leaves unsent when she is removed. It waits for the owner to renew, edit or cancel it.

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::Worker;
use crate::outbox::Stored;
use crate::outbox::submission::Submission;
use crate::profile::Credential;
use crate::store::{Row, Table, unless_damaged};
use crate::{AlertId, AlertStatus, Concern, Error, Finding, State};

/// The alerts that were open when their writers' logins were removed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Orphans(RoaringBitmap);

impl Row for Orphans {
    const TABLE: Table = Table::Orphans;
}

impl Orphans {
    /// One that the owner has edited is her own, whoever edits it next.
    pub(super) fn adopt(&mut self, number: u32, alert: &Stored) {
        if alert.origin.login.is_none() {
            self.0.remove(number);
        }
    }
}

/// No `writer` is the owner.
fn is_gone(writer: Option<&str>, logins: &[Credential]) -> bool {
    writer.is_some_and(|name| !logins.iter().any(|it| it.is_called(name)))
}

impl Worker {
    /// A list that is missing or damaged is made again from the alerts.
    pub(super) fn load_orphans(&mut self) -> Result<(), Error> {
        if let Some(stored) = unless_damaged(self.store.find(0))?.flatten() {
            self.orphans = stored;
            return Ok(());
        }
        self.orphans = self.orphans_under(&self.profile.logins)?;
        let _unwritten = self.store.put(0, &self.orphans);
        Ok(())
    }

    /// With those of everyone who is not among `logins`.
    pub(super) fn orphans_under(&self, logins: &[Credential]) -> Result<Orphans, Error> {
        let mut orphans = self.orphans.clone();
        for number in &self.outbox.open.numbers {
            let alert = unless_damaged(self.outbox.read(&self.store, number))?;
            let writer = alert.and_then(|it| it.origin.login);
            if is_gone(writer.as_deref(), logins) {
                orphans.0.insert(number);
            }
        }
        Ok(orphans)
    }

    /// For the transaction that writes `alert`. The list in memory follows once that is committed.
    pub(super) fn store_adoption(&self, number: u32, alert: &Stored) -> Result<(), Error> {
        if !self.orphans.0.contains(number) {
            return Ok(());
        }
        let mut orphans = self.orphans.clone();
        orphans.adopt(number, alert);
        self.store.put(0, &orphans)
    }

    pub(super) fn is_orphan(&self, number: u32, alert: &Stored) -> bool {
        self.orphans.0.contains(number) && alert.is_open() && alert.origin.login.is_some()
    }

    pub(super) fn find_orphan(&self, id: AlertId) -> Result<Option<(u32, Stored)>, Error> {
        if self.orphans.0.is_disjoint(&self.outbox.open.numbers) {
            return Ok(None);
        }
        let (number, alert) = self.outbox.find(&self.store, id)?;
        Ok((alert.id == id && self.is_orphan(number, &alert)).then_some((number, alert)))
    }

    /// Takes from the sender those that have started.
    pub(super) fn stop_orphans(&mut self) -> Result<(), Error> {
        for number in &self.orphans.0 & &self.outbox.open.numbers {
            let alert = unless_damaged(self.outbox.read(&self.store, number))?;
            let is_going = |it: &Stored| self.is_orphan(number, it) && it.state() == State::Queued;
            if let Some(alert) = alert.filter(is_going) {
                self.dispatch.sender.cancel(alert.id, self.clock.wall_ms());
            }
        }
        Ok(())
    }

    /// A draft may have waited behind its writer's removal.
    pub(super) fn has_lost_login(&self, draft: &Submission) -> bool {
        is_gone(draft.sent_by.as_deref(), &self.profile.logins)
    }

    /// As [`Self::renew`], and for the owner a removed login's alert too.
    pub fn renew_as(&mut self, id: AlertId, is_owner: bool) -> Result<AlertStatus, Error> {
        let Some((number, alert)) = self.find_orphan(id)? else {
            return self.renew(id);
        };
        if !is_owner {
            return Err(Error::Forbidden);
        }
        let mut orphans = self.orphans.clone();
        orphans.0.remove(number);
        self.store.put(0, &orphans)?;
        self.orphans = orphans;
        match alert.state() {
            State::Scheduled => _ = self.outbox.starts.insert((alert.send_ms, number)),
            _ => self.attempt(Self::requeue),
        }
        self.alert(id)
    }

    pub(super) fn orphan_warning(&self) -> Option<Finding> {
        let open = &self.orphans.0 & &self.outbox.open.numbers;
        let alert = open.iter().find_map(|number| {
            let alert = self.outbox.read(&self.store, number).ok();
            alert.filter(|it| self.is_orphan(number, it))
        })?;
        let text = format!(
            "What a removed login left scheduled or unsent does not go until the owner renews it, so cancel or renew each alert. The first, {}, is by {} and due on",
            alert.id, alert.origin.login?,
        );
        Some(Finding::new(Concern::Held, text).at(Some(alert.send_ms)))
    }
}
