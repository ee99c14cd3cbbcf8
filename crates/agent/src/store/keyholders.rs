//! Who may unlock the store, who once could, and who did.
//!
//! This sealed row is the authority, and the [slots](super::slots) are made from it. They change only
//! together with the store's key, so a deputy's key opens nothing from before or after her time. See
//! journal/deputies.md.

#[cfg(test)]
mod tests;

use lantern_protocol::{Identity, fresh};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::slots::{self, Recipient};
use super::vault::{Key, Salt, Vault};
use super::{Lock, Store, Table, row};
use crate::error::Result;

/// Row 0 of its table is the keyholders.
const UNLOCKS: u32 = 1;
const REMEMBERED_UNLOCKS: usize = 100;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Keyholders {
    /// Known from the first naming of a deputy.
    owner: Option<Recipient>,
    /// That of all deputies.
    salt: Salt,
    /// The slots, as the file should have them.
    wrapped: Option<Vec<u8>>,
    pub deputies: Vec<Keyholder>,
    /// Those who were removed, and may have the device's key.
    pub former: Vec<Removal>,
    /// Someone who may no longer unlock the store may have its key.
    pub is_key_due: bool,
    /// Keys that the administrator was asked to list in the device's place, the latest last.
    next_devices: Vec<NextDevice>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Keyholder {
    /// Exactly that of her login.
    pub name: String,
    /// `None` until she has chosen a passphrase.
    pub recipient: Option<Recipient>,
    pub is_suspended: bool,
    knows_device: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct NextDevice {
    seed: Key,
    /// It is kept all the same, since the request for it may be on its way.
    is_exposed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    pub name: String,
    pub at_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unlock {
    /// `None` for the owner.
    pub name: Option<String>,
    pub at_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct Unlocks(Vec<Unlock>);

row!(Keyholders, Keyholders);
row!(Unlocks, Keyholders);

impl Keyholder {
    pub fn can_unlock(&self) -> bool {
        self.recipient.is_some() && !self.is_suspended
    }
}

impl Recipient {
    pub fn of_owner(lock: &Lock) -> Self {
        Self::of(lock, fresh::rng().random())
    }
}

impl Keyholders {
    pub fn deputy(&mut self, name: &str) -> Option<&mut Keyholder> {
        self.deputies.iter_mut().find(|it| it.name == name)
    }

    /// What her passphrase is to be stretched with, if she is a deputy.
    pub fn salt_for(&self, name: &str) -> Option<Salt> {
        (self.deputies.iter().any(|it| it.name == name)).then_some(self.salt)
    }

    /// Names a deputy, or ends her suspension. Returns whether she lacks a slot that she is due.
    pub fn name(&mut self, name: &str, owner: Recipient) -> bool {
        if self.deputies.is_empty() {
            self.salt = fresh::rng().random();
        }
        self.owner = Some(owner);
        if let Some(known) = self.deputy(name) {
            return std::mem::take(&mut known.is_suspended) && known.can_unlock();
        }
        self.deputies.push(Keyholder {
            name: name.into(),
            knows_device: self.former.extract_if(.., |it| it.name == name).count() > 0,
            ..Keyholder::default()
        });
        false
    }

    /// Returns whether she was a deputy.
    pub fn remove(&mut self, name: &str, at_ms: u64) -> bool {
        let Some(place) = self.deputies.iter().position(|it| it.name == name) else {
            return false;
        };
        let gone = self.deputies.remove(place);
        self.is_key_due |= gone.can_unlock();
        if gone.knows_device {
            let name = gone.name;
            self.former.push(Removal { name, at_ms });
            self.expose_next_devices();
        }
        true
    }

    fn expose_next_devices(&mut self) {
        (self.next_devices.iter_mut()).for_each(|it| it.is_exposed = true);
    }

    /// A key for the device that no former deputy can have. It is the same until one may.
    pub fn next_device(&mut self) -> Identity {
        if let Some(next) = self.next_devices.last().filter(|it| !it.is_exposed) {
            return Identity::from_seed(&next.seed);
        }
        let identity = Identity::generate(&mut fresh::rng());
        self.next_devices.push(NextDevice {
            seed: (*identity.seed()).into(),
            is_exposed: false,
        });
        identity
    }

    pub fn next_devices(&self) -> impl Iterator<Item = Identity> {
        (self.next_devices.iter()).map(|it| Identity::from_seed(&it.seed))
    }

    /// The device has this key from now on.
    pub fn handle_new_device(&mut self, identity: &Identity) {
        let place = (self.next_devices.iter()).position(|it| *it.seed == *identity.seed());
        if place.is_none_or(|it| !self.next_devices[it].is_exposed) {
            self.former.clear();
            (self.deputies.iter_mut()).for_each(|it| it.knows_device = it.can_unlock());
        }
        let outdated = place.map_or(self.next_devices.len(), |it| it + 1);
        self.next_devices.drain(..outdated);
    }

    /// Seals a new key for all who may unlock. Without the owner's `lock`, it takes her last.
    pub(super) fn wrap(&mut self, vault: &Vault, lock: Option<&Lock>) -> Result<Vec<u8>> {
        self.is_key_due = false;
        match lock {
            Some(lock) if self.deputies.is_empty() => {
                (self.owner, self.wrapped) = (None, None);
                return Ok(vault.wrap(lock));
            }
            Some(lock) => self.owner = Some(Recipient::of_owner(lock)),
            None => {}
        }
        let owner = self.owner.as_ref().ok_or(Table::Keyholders.damage())?;
        let mut wrapped = owner.seal(vault);
        for deputy in self.deputies.iter_mut().filter(|it| it.can_unlock()) {
            wrapped.extend(deputy.recipient.iter().flat_map(|it| it.seal(vault)));
            deputy.knows_device = true;
        }
        Ok(self.wrapped.insert(wrapped).clone())
    }
}

impl Store {
    /// If the row is damaged, there are no deputies.
    pub fn keyholders(&self) -> Result<Keyholders> {
        Ok(self.stored_keyholders()?.unwrap_or_default())
    }

    /// `None` for a store that has never had any.
    pub fn stored_keyholders(&self) -> Result<Option<Keyholders>> {
        self.sound(0)
    }

    /// For a state that may be from before a removal.
    pub fn suspend_deputies(&self) -> Result<()> {
        let Some(mut holders) = self.stored_keyholders()? else {
            return Ok(());
        };
        for deputy in &mut holders.deputies {
            holders.is_key_due |= deputy.can_unlock();
            deputy.is_suspended = true;
        }
        holders.expose_next_devices();
        self.put(0, &holders)
    }

    /// Whether the file has slots, and no longer says whose.
    pub(super) fn has_stray_slots(&self) -> Result<bool> {
        Ok(slots::are_in(&self.wrapped_key()?) && self.keyholders()?.wrapped.is_none())
    }

    /// A full disk can leave it for another start.
    pub(super) fn mend_slots(&self) -> Result<()> {
        if let Some(wrapped) = self.keyholders()?.wrapped {
            let sql = "UPDATE vault SET wrapped_key = ?1 WHERE wrapped_key IS NOT ?1";
            let _unwritten = self.write(&|db| db.execute(sql, [&wrapped]).map(drop));
        }
        Ok(())
    }

    /// The latest first.
    pub fn unlocks(&self) -> Result<Vec<Unlock>> {
        Ok(self
            .sound::<Unlocks>(UNLOCKS)?
            .map(|it| it.0)
            .unwrap_or_default())
    }

    /// An agent that has never had a deputy keeps no such record.
    pub fn note_unlock(&self, unlock: Unlock) -> Result<()> {
        if self.stored_keyholders()?.is_none() {
            return Ok(());
        }
        let all = [unlock].into_iter().chain(self.unlocks()?);
        self.put(UNLOCKS, &Unlocks(all.take(REMEMBERED_UNLOCKS).collect()))
    }
}
