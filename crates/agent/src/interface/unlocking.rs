//! Who has unlocked the agent.
//!
//! Whoever can unlock from a terminal can also read the token. So that unlocking gives a deputy no
//! more than her login has, the token acts as her until the owner has given her own passphrase.

use super::Agent;
use crate::profile::{Login, Profile};
use crate::store::Store;
use crate::{Concern, Error, Finding, Lock, Result, name_key};

/// The deputy whose `lock` has opened the store, or `None` for the owner.
pub(super) fn identify(store: &Store, lock: &Lock) -> Result<Option<String>> {
    let Some(name) = lock.deputy() else {
        return Ok(None);
    };
    let mut deputies = store.keyholders()?.deputies.into_iter();
    let deputy = deputies.find(|it| name_key(&it.name) == name && it.can_unlock());
    let deputy = deputy.ok_or(Error::WrongPassphrase)?;
    match Profile::load(store)?.unreviewed.is_some() || store.has_lost_write()? {
        true => Err(Error::OwnerMustUnlock),
        false => Ok(Some(deputy.name)),
    }
}

impl Agent {
    /// `None` if the deputy who unlocked has lost her login.
    pub(super) fn tokens_login(&self) -> Option<Login> {
        match self.unlocker.deputy.lock().as_deref() {
            None => Some(Login::default()),
            Some(name) => Some(Login::new(Some(self.credential(name)?))),
        }
    }

    pub(super) fn token_warning(&self) -> Option<Finding> {
        let text = "The deputy who unlocked Lantern is one no longer, so commands and programs are refused until its owner runs `lantern org unlock`. The console and scheduled alerts go on.";
        (self.tokens_login().is_none()).then(|| Finding::new(Concern::Deputies, text))
    }

    /// The token is the owner's from now on. If it was a deputy's, it changes.
    pub(super) async fn unlock_as_owner(&self, lock: Lock) -> Result<()> {
        self.check_passphrase(None, lock).await?;
        let mut deputy = self.unlocker.deputy.lock();
        if deputy.take().is_some() {
            self.unlocker.renew_token();
        }
        Ok(())
    }
}
