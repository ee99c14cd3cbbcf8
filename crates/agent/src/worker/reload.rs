//! Starting afresh from the store, once it has a fault.
//!
//! To the outbox that is a crash. The links go on, so relays see nothing, and the store stays
//! open, so nobody has to give the passphrase again.

use super::Worker;
use super::keys::Keys;
use crate::interface::salvage::index_alerts;
use crate::outbox::Outbox;
use crate::roster::{Ratchet, Roster};
use crate::{Error, device};

impl Worker {
    /// Fails while memory cannot be trusted.
    pub fn check_sound(&self) -> Result<(), Error> {
        self.store.fault().map_or(Ok(()), Err)
    }

    /// Does a caller's request. Its answer may be read from the store after its commit, so a fault
    /// then must not pass for a refusal.
    pub fn serve<T>(
        &mut self,
        request: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let commits = self.store.commits();
        request(self).map_err(|error| match error {
            Error::InDoubt(_) | Error::PartlyDone { .. } => error,
            _ if self.store.commits() == commits || self.store.fault().is_none() => error,
            _ => Error::InDoubt(error.to_string()),
        })
    }

    /// `hook` brings up to date whatever else was copied from the store.
    pub fn after_reload(&mut self, hook: impl Fn(&Self) + Send + 'static) {
        self.health.after_reload = Some(Box::new(hook));
    }

    /// Comes between any two pieces of work.
    pub(super) fn recover(&mut self) {
        let Some(fault) = self.store.fault() else {
            return;
        };
        if !self.clock.has_reached(self.health.reload_at) {
            return;
        }
        tracing::error!(%fault, "the store is being read again");
        if let Some((waiter, _)) = self.import_waiter.take() {
            let reason = format!("{fault}; the import will finish by itself");
            let _gone = waiter.send(Err(Error::Storage(reason)));
        }
        self.store.clear_fault();
        let mut reloaded = self.reload();
        // A second failure in a row is no passing one.
        if self.health.reload_at.is_some() && self.check_sound().is_err() {
            let rebuilt = self.store.rebuild(index_alerts);
            reloaded = rebuilt.and_then(|()| self.reload());
        }
        let reloaded = reloaded.and_then(|()| self.check_sound());
        if let Err(error) = &reloaded {
            self.store.set_fault(error.clone());
            self.forget();
        }
        self.clock.read();
        self.health.handle_reload(reloaded, self.clock.instant());
    }

    /// Only cover is offered from here on.
    fn forget(&mut self) {
        self.health.begun = false;
        (self.dispatch).reset(&self.listing, true, self.clock.wall_ms());
        self.dispatch.saved.clear();
        self.dispatch.take_unsure();
        self.outbox = Outbox::default();
    }

    fn reload(&mut self) -> Result<(), Error> {
        self.forget();
        self.load_roster()?;
        self.health.troubled = false;
        self.begin()
    }

    /// All that [`begin`](Self::begin) does not read.
    pub(super) fn load_roster(&mut self) -> Result<(), Error> {
        let (store, listing) = (&self.store, &self.listing);
        self.profile = device::profile(store, &listing.directories, &listing.key)?;
        let arrangement = self.dispatch.sender.arrangement();
        self.roster = Roster::load(store, self.settings(), arrangement)?;
        self.keys = Keys::load(store, &self.roster, self.clock.instant())?;
        self.ratchet = Ratchet::load(store)?;
        (self.health.after_reload.iter()).for_each(|hook| hook(self));
        Ok(())
    }
}
