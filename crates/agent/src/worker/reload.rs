//! Starting afresh from the store, once it has a fault.
//!
//! To the outbox that is a crash. The links go on, so relays see nothing, and the store stays
//! open, so nobody has to give the passphrase again.

use super::Worker;
use crate::dispatch::keys::Keys;
use crate::outbox::{Outbox, index_alerts};
use crate::roster::{Ratchet, Roster};
use crate::{Error, Result, device};

impl Worker {
    /// Does a caller's request. Its answer may be read from the store after its commit, so a fault
    /// then must not pass for a refusal.
    pub fn serve<T>(&mut self, request: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let commits = self.books.store.commits();
        request(self).map_err(|error| match error {
            Error::InDoubt(_) | Error::PartlyDone { .. } => error,
            _ if self.books.store.commits() == commits || self.books.store.fault().is_none() => {
                error
            }
            _ => Error::InDoubt(error.to_string()),
        })
    }

    /// Comes between any two pieces of work.
    pub(super) fn recover(&mut self) {
        let Some(fault) = self.books.store.fault() else {
            return;
        };
        if !self.books.clock.has_reached(self.books.health.reload_at) {
            return;
        }
        tracing::error!(%fault, "the store is being read again");
        self.imports.handle_fault(&fault);
        self.follower.doubt_store();
        self.books.store.clear_fault();
        let mut reloaded = self.reload();
        // A second failure in a row is no passing one.
        if self.books.health.reload_at.is_some() && self.books.check_sound().is_err() {
            let rebuilt = self.books.store.rebuild(index_alerts);
            reloaded = rebuilt.and_then(|()| self.reload());
        }
        let reloaded = reloaded.and_then(|()| self.books.check_sound());
        if let Err(error) = &reloaded {
            self.books.store.set_fault(error.clone());
            self.forget();
        }
        self.books.clock.read();
        self.books
            .health
            .handle_reload(reloaded, self.books.clock.instant());
    }

    /// Only cover is offered from here on.
    fn forget(&mut self) {
        self.books.health.begun = false;
        self.dispatch.reset(&self.books, true);
        self.dispatch.saved.clear();
        self.dispatch.take_unsure();
        self.books.outbox = Outbox::default();
    }

    fn reload(&mut self) -> Result<()> {
        self.forget();
        let (dispatch, books) = (&mut self.dispatch, &mut self.books);
        let (store, listing) = (&books.store, &books.listing);
        books.profile = device::profile(store, &listing.directories, &listing.key)?;
        books.roster = Roster::load(store, dispatch.settings(), dispatch.sender.arrangement())?;
        dispatch.keys = Keys::load(books)?;
        books.ratchet = Ratchet::load(store)?;
        books.publish();
        books.health.troubled = false;
        self.begin()
    }
}
