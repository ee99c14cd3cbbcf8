//! Logins and deputies, and the changes of key that they call for.

use std::time::Duration;

use lantern_protocol::founding::{Request, Role};

use crate::profile::Credential;
use crate::status::{Concern, Finding};
use crate::store::keyholders::{Keyholder, Keyholders};
use crate::store::{Recipient, Store};
use crate::worker::Worker;
use crate::worker::clock::Stopwatch;
use crate::{Deputies, Deputy, DeputyState, Error, KeyRequest, Refusal, Unlock, device};

/// After a change of key that failed. A long store waits longer, since alerts wait for each try.
const RETRY_PAUSE: Duration = Duration::from_secs(5);

impl Worker {
    /// Those who may log in.
    pub fn logins(&self) -> Vec<Credential> {
        // A store that cannot be read answers nobody, and this is asked again once it can.
        let mut holders = self.store.keyholders().unwrap_or_default();
        let mut logins = self.profile.logins.clone();
        logins.retain(|it| !holders.deputy(&it.name).is_some_and(|it| it.is_suspended));
        logins
    }

    /// A deputy whose login goes, or is replaced, is one no longer. `removed` is told of that before
    /// the store's key changes, which may fail.
    pub fn change_logins(
        &mut self,
        change: impl FnOnce(&mut Vec<Credential>) -> Result<(), Error>,
        removed: impl FnOnce(),
    ) -> Result<(), Error> {
        let (mut profile, mut holders) = (self.profile.clone(), self.store.keyholders()?);
        change(&mut profile.logins)?;
        let (mut is_removal, mut is_deputy) = (false, false);
        for gone in (self.profile.logins.iter()).filter(|it| !profile.logins.contains(it)) {
            is_removal = true;
            is_deputy |= holders.remove(&gone.name, self.clock.wall_ms());
        }
        let orphans = self.orphans_under(&profile.logins)?;
        if is_deputy {
            removed();
        }
        self.store.sync_witness_next();
        self.commit_other(is_removal, |store, _| {
            if is_deputy {
                store.put(0, &holders)?;
            }
            store.put(0, &orphans)?;
            store.put(0, &profile)
        })?;
        (self.profile, self.orphans) = (profile, orphans);
        self.attempt(Self::stop_orphans);
        // Relays must hear of it before a change of key that may take long.
        let _tried_again = self.store.marked_transaction(|| Ok(()));
        match self.renew_key() {
            Err(error) if is_deputy => Err(error.despite(
                "she can no longer log in or unlock, but the store may still have the key that she had, and the agent will keep trying to change it",
            )),
            _ => Ok(()),
        }
    }

    /// Changes the store's key if someone who may have it can no longer unlock.
    pub(in crate::worker) fn renew_key(&mut self) -> Result<(), Error> {
        let holders = self.store.keyholders()?;
        match holders.is_key_due {
            true => self.change_key(holders, |_| Ok(())),
            false => Ok(()),
        }
    }

    fn change_key(
        &mut self,
        holders: Keyholders,
        also: impl FnOnce(&Store) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (is_removal, stopwatch) = (holders.is_key_due, Stopwatch::start());
        let changed = self.store.rekey_for(holders, also);
        self.clock.read();
        // That also tries again a change that is due.
        self.want_compaction();
        if changed.is_err() {
            let pause = RETRY_PAUSE.max(20 * stopwatch.elapsed());
            self.upkeep.compaction.not_before = Some(self.clock.instant() + pause);
            return changed;
        }
        let _unwritten = self.commit_other(is_removal, |_, _| Ok(()));
        Ok(())
    }

    /// For a state that may be from before a removal.
    pub(in crate::worker) fn suspend_deputies(&mut self) -> Result<(), Error> {
        self.store.suspend_deputies()?;
        (self.health.after_reload.iter()).for_each(|hook| hook(self));
        let _tried_again = self.renew_key();
        Ok(())
    }

    /// Follows each start. A full disk must not stop what was accepted.
    pub fn note_unlock(&mut self, name: Option<String>) {
        let _tried_again = match self.profile.unreviewed {
            Some(_) => self.suspend_deputies(),
            None => self.renew_key(),
        };
        let at_ms = self.clock.wall_ms();
        if let Err(error) = self.store.note_unlock(Unlock { name, at_ms }) {
            tracing::warn!(%error, "who unlocked the agent was not recorded");
        }
    }

    pub fn name_deputy(&mut self, name: &str, owner: Recipient) -> Result<(), Error> {
        self.check_reviewed()?;
        let login = self.profile.logins.iter().find(|it| it.is_called(name));
        let unknown = || Error::Invalid(format!("no login is called {name:?}; add one first"));
        let mut holders = self.store.keyholders()?;
        match holders.name(&login.ok_or_else(unknown)?.name, owner) {
            true => self.change_key(holders, |_| Ok(())),
            false => self.commit_other(false, |store, _| store.put(0, &holders)),
        }
    }

    pub fn deputys_salt(&self, name: &str) -> Result<Option<[u8; 16]>, Error> {
        Ok(self.store.keyholders()?.salt_for(name))
    }

    /// A deputy's new passphrase comes with a new key for the store, or her old one and an old copy
    /// would open it. `slot` was made with what [`Self::deputys_salt`] gave.
    pub fn change_passphrase(
        &mut self,
        old: &Credential,
        verifier: Vec<u8>,
        slot: Option<([u8; 16], Recipient)>,
    ) -> Result<(), Error> {
        self.check_reviewed()?;
        let (mut profile, mut holders) = (self.profile.clone(), self.store.keyholders()?);
        let login = profile.logins.iter_mut().find(|it| *it == old);
        login.ok_or(Error::WrongPassphrase)?.verifier = verifier;
        let (salt, recipient) = slot.unzip();
        if salt != holders.salt_for(&old.name) {
            return Err(Error::Conflict(
                "the deputies have changed; try again".into(),
            ));
        }
        let Some(deputy) = holders.deputy(&old.name) else {
            self.commit_other(false, |store, _| store.put(0, &profile))?;
            self.profile = profile;
            return Ok(());
        };
        deputy.recipient = recipient;
        self.change_key(holders, |store| store.put(0, &profile))?;
        self.profile = profile;
        Ok(())
    }

    pub fn deputies(&self) -> Result<Deputies, Error> {
        let holders = self.store.keyholders()?;
        let describe = |it: &Keyholder| Deputy {
            name: it.name.clone(),
            state: match it.can_unlock() {
                true => DeputyState::Ready,
                false if it.is_suspended => DeputyState::Suspended,
                false => DeputyState::Named,
            },
        };
        Ok(Deputies {
            deputies: holders.deputies.iter().map(describe).collect(),
            steps: match holders.former.is_empty() {
                true => Vec::new(),
                false => self.steps_after_removal(),
            },
            former: holders.former,
            unlocks: self.store.unlocks()?,
        })
    }

    fn steps_after_removal(&self) -> Vec<String> {
        let id = (self.profile.organizer).map_or("ID".into(), |id| id.to_string());
        let mut steps = vec![
            "Close her way into this computer: her account, her tunnel, and the password of any account that you shared.".into(),
            "Check the list for people and phones that she added for herself.".into(),
        ];
        let invited = self.roster.invited().len();
        steps.extend((invited > 0).then(|| format!(
            "She could answer any invitation that has no answer yet, and you have {invited}. Withdraw them, or replace them with `lantern org invite --renew`."
        )));
        steps.extend([
            "Make a request for a new device key, under Settings or with `lantern org new-key`. Alerts go out as usual meanwhile.".into(),
            format!("Send it to the administrator, confirm the key by voice, and agree on a time for `lantern fed replace-organizer {id}`."),
            "At that time restart Lantern and unlock it. Nothing is sent in between. Members do nothing.".into(),
        ]);
        steps
    }

    /// The device goes on with its present key until a start finds the new one listed.
    pub fn request_device_key(&mut self) -> Result<KeyRequest, Error> {
        self.check_reviewed()?;
        self.renew_key()?;
        let mut versions = self.listing.directories.iter().rev();
        let entry = versions.find_map(|it| it.organizer(self.profile.organizer?));
        let entry = entry.ok_or(Error::Refused(Refusal::NotInDirectory))?;
        let mut holders = self.store.keyholders()?;
        let identity = holders.next_device();
        let role = Role::Organizer {
            name: entry.name.clone(),
            roster: (self.roster.present().len() as u32).max(1),
        };
        let request = KeyRequest {
            organizer: entry.id,
            key: identity.public_key(),
            request: Request::new(role, &identity).to_file(),
        };
        drop(versions);
        self.commit_other(false, |store, _| store.put(0, &holders))?;
        Ok(request)
    }

    pub fn forget_former_deputies(&mut self) -> Result<(), Error> {
        let mut holders = self.store.keyholders()?;
        match std::mem::take(&mut holders.former).is_empty() {
            true => Ok(()),
            false => self.store.put(0, &holders),
        }
    }

    pub(in crate::worker) fn unused_device_key(&self) -> Option<Finding> {
        let (holders, listing) = (self.store.keyholders().ok()?, &self.listing);
        device::successor(&holders, &listing.directories, &listing.key)?;
        let text = "The administrator has listed this device's new key. Nothing is sent until you restart Lantern and unlock it.";
        Some(Finding::new(Concern::NotListed, text))
    }

    pub(in crate::worker) fn deputy_warnings(&self) -> impl Iterator<Item = Finding> {
        let holders = self.store.keyholders().unwrap_or_default();
        let of = |names: Vec<&str>, text: &str| {
            (!names.is_empty()).then(|| format!("{text}: {}.", names.join(", ")))
        };
        let suspended = holders.deputies.iter().filter(|it| it.is_suspended);
        let texts = [
            (holders.is_key_due).then(|| "The store still has a key that a former deputy had. Lantern keeps trying to change it, which needs room on the disk for a copy of the store.".into()),
            of(
                holders.former.iter().map(|it| &*it.name).collect(),
                "A former deputy who copied Lantern's files can read your alerts, and send as you, until this device has a new key. Settings, or `lantern org deputies`, gives the steps. Removed",
            ),
            of(
                suspended.map(|it| &*it.name).collect(),
                "This store may be from before you removed a deputy. After the review, name each again or remove her. Until then these can neither unlock nor log in",
            ),
        ];
        (texts.into_iter().flatten()).map(|text: String| Finding::new(Concern::Deputies, text))
    }
}
