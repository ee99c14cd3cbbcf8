//! What the agent knows: the store, and all that is read from it or kept in step with it.
//!
//! The books know nothing of what is being sent. That is the [dispatch](crate::dispatch).

pub mod clock;
mod compaction;
mod health;
pub mod listing;
mod permission;

use crate::outbox::checker::Checker;
use crate::outbox::inherited::Inherited;
use crate::outbox::orphans::Orphans;
use crate::outbox::{Outbox, Stored, series};
use crate::profile::{Credential, Profile};
use crate::roster::{Ratchet, Roster, TooSoon, import};
use crate::store::{Store, unless_damaged};
use crate::tokens::{self, Pass};
use crate::{AlertId, Error, Event, Options, Result, device};
use clock::Clock;
use compaction::Compaction;
use health::Health;
use lantern_protocol::SignedDirectory;
use listing::Listing;
use roaring::RoaringBitmap;

type Hook = Box<dyn Fn(&Books) + Send>;

pub struct Books {
    pub store: Store,
    pub options: Options,
    pub clock: Clock,
    pub listing: Listing,
    pub profile: Profile,
    pub roster: Roster,
    pub ratchet: Ratchet,
    pub outbox: Outbox,
    pub inherited: Inherited,
    pub orphans: Orphans,
    pub health: Health,
    pub compaction: Compaction,
    /// Brings up to date whatever else was copied from the store.
    pub copies: Option<Hook>,
}

impl Books {
    /// Blocks on the disk. The outbox is empty until it has been [loaded](Self::load_outbox).
    pub fn open(store: Store, listing: Listing, options: Options) -> Result<Self> {
        let clock = Clock::new();
        let arrangement = listing.arrangement(clock.wall_ms());
        Ok(Self {
            roster: Roster::load(&store, &listing.directories.latest().settings, arrangement)?,
            health: Health::new(clock.instant()),
            profile: device::profile(&store, &listing.directories, &listing.key)?,
            ratchet: Ratchet::load(&store)?,
            outbox: Outbox::default(),
            inherited: Inherited::default(),
            orphans: Orphans::default(),
            compaction: Compaction::default(),
            copies: None,
            store,
            options,
            clock,
            listing,
        })
    }

    /// Checks the store and reads the outbox, which take longer when there is more to send.
    pub fn load_outbox(&mut self) -> Result<()> {
        let store = &self.store;
        store.check_structure()?;
        store.reconcile()?;
        self.inherited = store.sound_or_default(0)?;
        self.outbox = Outbox::load(store)?;
        (self.orphans).load(store, &self.outbox, &self.profile.logins)?;
        self.clock.recall(store)?;
        // These writes can wait, so that a full disk does not stop what was accepted.
        let _unwritten = import::discard(&self.roster, store);
        for number in &self.outbox.open.numbers {
            let Some(alert) = self.sound_alert(number)? else {
                continue;
            };
            self.outbox.doubts.handle_forgotten(number, &alert);
            for id in alert.ids().filter(|_| !alert.is_notice) {
                if store.alert_number(id.0)? != Some(number) {
                    let _unwritten = store.index_alert(id.0, number);
                }
            }
        }
        let _unwritten = store.write_mended();
        self.health.begun = true;
        Ok(())
    }

    pub fn publish(&self) {
        self.copies.iter().for_each(|update| update(self));
    }

    pub fn alert(&self, number: u32) -> Result<Stored> {
        self.outbox.read(&self.store, number)
    }

    /// `None` if it is damaged.
    pub fn sound_alert(&self, number: u32) -> Result<Option<Stored>> {
        unless_damaged(self.alert(number))
    }

    pub fn find(&self, id: AlertId) -> Result<(u32, Stored)> {
        self.outbox.find(&self.store, id)
    }

    /// The disk has the change at the next [flush](Self::flush).
    pub fn change<T>(&mut self, number: u32, how: impl FnOnce(&mut Stored) -> T) -> Result<T> {
        self.outbox.change(&self.store, number, how)
    }

    pub fn changed(&mut self, number: u32, how: impl FnOnce(&mut Stored)) -> Result<Stored> {
        self.change(number, how).and_then(|()| self.alert(number))
    }

    pub fn flush(&mut self) -> Result<()> {
        self.outbox.flush(&self.store)
    }

    pub fn checker(&self) -> Checker<'_> {
        Checker {
            store: &self.store,
            roster: &self.roster,
            outbox: &self.outbox,
            now_ms: self.clock.now_ms(),
            basis: self.clock.basis(),
            reached_ms: self.clock.certified().map(|it| it.reached_ms()),
            present: self.clock.present(),
        }
    }

    /// For a request: memory changes only once the disk has.
    pub fn change_alert(&mut self, number: u32, change: impl FnOnce(&mut Stored)) -> Result<()> {
        self.flush()?;
        let mut changed = self.outbox.get(&self.store, number)?.clone();
        change(&mut changed);
        (self.store).marked_transaction(|| self.store.put(number, &changed))?;
        self.change(number, |it| *it = changed)
    }

    /// Notes that whoever is in `audience` may have the alert from another copy of the store.
    pub fn doubt(&mut self, number: u32, audience: RoaringBitmap) -> Result<Stored> {
        let enrolled = self.roster.enrolled();
        let doubt = |it: &mut Stored| it.doubt(audience, enrolled);
        self.outbox.change(&self.store, number, doubt)?;
        let alert = self.alert(number)?;
        self.outbox.doubts.handle_forgotten(number, &alert);
        Ok(alert)
    }

    /// No other copy of the store can have sent this scheduled alert.
    pub fn clear_doubts(&mut self, number: u32) -> Result<Stored> {
        self.outbox.doubts.forget(number);
        self.changed(number, |alert| alert.replan(|it| it.doubted.clear()))
    }

    /// Alerts are erased by it, so a slow clock must not make it early.
    pub fn ended_ms(&self, alert: &Stored) -> u64 {
        (self.clock.now_ms() + self.clock.lag_ms()).max(alert.started_ms().unwrap_or(0))
    }

    pub fn announce(&self, event: Event) {
        if let Some(events) = &self.options.events {
            let _unheard = events.send(event);
        }
    }

    pub fn versions_of(&self, number: u32) -> Result<Vec<u32>> {
        series::numbers(&self.store, &self.alert(number)?)
    }

    pub fn too_soon(&self) -> Option<TooSoon> {
        self.ratchet.too_soon(&self.listing.directories)
    }

    /// Fails while memory cannot be trusted.
    pub fn check_sound(&self) -> Result<()> {
        self.store.fault().map_or(Ok(()), Err)
    }

    /// Whether a list is half applied, and will soon be whole.
    pub fn is_applying(&self) -> bool {
        self.roster.summary.importing && self.health.store_error.is_none()
    }

    /// Fails if the disk has stopped a list half way.
    pub fn check_whole(&self) -> Result<()> {
        match self.roster.summary.importing {
            true => Err((self.health.store_error.clone()).unwrap_or(Error::Unresponsive)),
            false => Ok(()),
        }
    }

    /// Those who may log in.
    pub fn logins(&self) -> Vec<Credential> {
        // A store that cannot be read answers nobody, and this is asked again once it can.
        let mut holders = self.store.keyholders().unwrap_or_default();
        let mut logins = self.profile.logins.clone();
        logins.retain(|it| !holders.deputy(&it.name).is_some_and(|it| it.is_suspended));
        logins
    }

    /// The scripts that may call.
    pub fn passes(&self) -> Vec<Pass> {
        let all = tokens::all(&self.store).unwrap_or_default();
        Vec::from_iter(all.iter().filter_map(|(number, it)| it.pass(*number)))
    }

    pub fn in_force(&self) -> &SignedDirectory {
        self.listing.directories.at_time(self.clock.wall_ms())
    }

    pub fn console_key(&self, login: &str) -> [u8; 32] {
        self.store.key_for("console", login.as_bytes())
    }
}
