//! What a login or a script leaves unsent when it is removed. It waits for the owner to renew, edit or cancel it.

use lantern_notification::AlertId;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::{Outbox, Stored};
use crate::error::Result;
use crate::profile::Credential;
use crate::store::{Store, row, unless_damaged};
use crate::tokens;

/// The alerts that were open when their writers' logins were removed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Orphans(RoaringBitmap);

row!(Orphans, Orphans);

impl Orphans {
    /// A list that is missing or damaged is made again from the alerts.
    pub fn load(&mut self, store: &Store, outbox: &Outbox, logins: &[Credential]) -> Result<()> {
        if let Some(stored) = store.sound(0)? {
            *self = stored;
            return Ok(());
        }
        *self = self.under(store, outbox, logins)?;
        let _unwritten = store.put(0, self);
        Ok(())
    }

    /// With those of everyone who is not among `logins`, and has no token in the store.
    pub fn under(&self, store: &Store, outbox: &Outbox, logins: &[Credential]) -> Result<Self> {
        let mut orphans = self.clone();
        let scripts = Vec::from_iter(tokens::all(store)?.iter().map(|it| it.1.writer()));
        for number in &outbox.open.numbers {
            let alert = unless_damaged(outbox.read(store, number))?;
            let writer = alert.and_then(|it| it.origin.login);
            if is_gone(writer.filter(|it| !scripts.contains(it)).as_deref(), logins) {
                orphans.0.insert(number);
            }
        }
        Ok(orphans)
    }

    /// One that the owner has edited is her own, whoever edits it next.
    pub fn adopt(&mut self, number: u32, alert: &Stored) {
        if alert.origin.login.is_none() {
            self.0.remove(number);
        }
    }

    /// For the transaction that writes `alert`. The list in memory follows once that is committed.
    pub fn store_adoption(&self, store: &Store, number: u32, alert: &Stored) -> Result<()> {
        if !self.0.contains(number) {
            return Ok(());
        }
        let mut orphans = self.clone();
        orphans.adopt(number, alert);
        store.put(0, &orphans)
    }

    /// The owner has renewed it.
    pub fn free(&mut self, store: &Store, number: u32) -> Result<()> {
        let rest = Self(&self.0 - RoaringBitmap::from([number]));
        store.put(0, &rest).map(|()| *self = rest)
    }

    pub fn holds(&self, number: u32, alert: &Stored) -> bool {
        self.0.contains(number) && alert.is_open() && alert.origin.login.is_some()
    }

    pub fn open(&self, outbox: &Outbox) -> RoaringBitmap {
        &self.0 & &outbox.open.numbers
    }

    pub fn holds_id(&self, store: &Store, outbox: &Outbox, id: AlertId) -> Result<bool> {
        if self.0.is_disjoint(&outbox.open.numbers) {
            return Ok(false);
        }
        let (number, alert) = outbox.find(store, id)?;
        Ok(alert.id == id && self.holds(number, &alert))
    }
}

/// No `writer` is the owner.
pub fn is_gone(writer: Option<&str>, logins: &[Credential]) -> bool {
    writer.is_some_and(|name| !logins.iter().any(|it| it.is_called(name)))
}
