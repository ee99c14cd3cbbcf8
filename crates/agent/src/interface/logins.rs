//! Several people who work one list.
//!
//! A login's passphrase lets her into a running agent. Unless she is a [deputy](super::deputies) it
//! opens neither the store nor a backup, so removing her login leaves her nothing.

use std::time::SystemTime;

use tokio::sync::Semaphore;

use super::{Agent, aside};
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::duties::logins;
use crate::profile::{Credential, Login};
use crate::roster::person::check_label;
use crate::store::Recipient;
use crate::tokens::SUFFIX;
use crate::{Error, Lock, Result};

const MAX_LOGINS: usize = 100;

impl Agent {
    /// With no name, `lock` is tried against the store. A passphrase takes 64 MiB and a moment.
    pub async fn log_in(&self, name: Option<&str>, lock: Lock) -> Result<Login> {
        let credential = name.and_then(|name| self.credential(name));
        // An unknown name takes as long as a wrong passphrase.
        let verifier = match &credential {
            Some(credential) => credential.verifier.clone(),
            None => self.perform(|_, it| it.store.wrapped_key()).await?,
        };
        let opens = stretch(move || lock.opens(&verifier)).await?;
        if !opens || name.is_some() != credential.is_some() {
            return Err(Error::WrongPassphrase);
        }
        // A backup brings back the logins that were removed after it.
        if credential.is_some() && self.read(|it| it.check_reviewed().is_err()).await? {
            return Err(Error::Conflict(
                "Lantern cannot be sure that it has the latest changes, as after a restore; you can log in once its owner has reviewed that".into(),
            ));
        }
        Ok(Login::new(credential))
    }

    pub(super) fn credential(&self, name: &str) -> Option<Credential> {
        let logins = self.logins.lock();
        logins.iter().find(|it| it.is_called(name)).cloned()
    }

    /// Logs in, with a limit on guesses.
    pub(super) async fn check_passphrase(&self, name: Option<&str>, lock: Lock) -> Result<Login> {
        let whose = name.map(|it| self.credential(it).map(|it| it.name).unwrap_or_default());
        (self.tries.lock().entry(whose.clone()).or_default()).take(SystemTime::now())?;
        let login = self.log_in(name, lock).await?;
        self.tries.lock().remove(&whose);
        Ok(login)
    }

    /// A login's own change of passphrase, which ends her sessions.
    pub async fn change_passphrase(&self, name: &str, old: Lock, new: Lock) -> Result<()> {
        let login = self.check_passphrase(Some(name), old).await?;
        let old = login.credential.ok_or(Error::WrongPassphrase)?;
        let Credential { name, verifier } = old.clone();
        let salt = self
            .perform(move |_, it| Ok(it.store.keyholders()?.salt_for(&name)))
            .await?;
        let stretched = stretch(move || {
            let slot =
                || salt.map(|salt| (salt, Recipient::of(&new.clone().of_deputy(&old.name), salt)));
            (!new.opens(&verifier)).then(|| (new.verifier(), slot(), old.clone()))
        });
        let same = || Error::Invalid("the new passphrase is the same as the old".into());
        let (verifier, slot, old) = stretched.await?.ok_or_else(same)?;
        self.with_logins(move |dispatch, books| {
            logins::change_passphrase(dispatch, books, &old, verifier, slot)
        })
        .await
    }

    /// `false` once the login has been removed, or given another passphrase, or its session has ended.
    pub fn is_current(&self, login: &Login) -> bool {
        login.is_current(&self.logins.lock())
    }

    /// A clone whose alerts are recorded as hers, and which may do only what she may.
    pub fn acting_as(&self, login: Login) -> Self {
        Self {
            login,
            ..self.clone()
        }
    }

    pub(super) fn check_owner(&self) -> Result<()> {
        self.login.name().map_or(Ok(()), |_| Err(Error::Forbidden))
    }

    pub fn logins(&self) -> Result<Vec<String>> {
        self.check_owner()?;
        Ok(self
            .logins
            .lock()
            .iter()
            .map(|it| it.name.clone())
            .collect())
    }

    /// Adds a login, or gives one another passphrase. A deputy is then one no longer.
    pub async fn set_login(&self, name: String, lock: Lock) -> Result<()> {
        self.check_owner()?;
        let name = name.trim().to_owned();
        check_label("a login's name", &name)?;
        if name.ends_with(SUFFIX) {
            let reason = format!("a login's name cannot end in {SUFFIX:?}");
            return Err(Error::Invalid(reason));
        }
        let verifier = stretch(move || lock.verifier()).await?;
        self.change_logins(|logins| {
            logins.retain(|it| !it.is_called(&name));
            logins.push(Credential { name, verifier });
            let too_many = || Error::Invalid(format!("an agent has at most {MAX_LOGINS} logins"));
            (logins.len() <= MAX_LOGINS)
                .then_some(())
                .ok_or_else(too_many)
        })
        .await
    }

    pub async fn remove_logins(&self, names: Vec<String>) -> Result<()> {
        self.check_owner()?;
        self.change_logins(move |logins| {
            names.iter().try_for_each(|name| {
                let place = logins.iter().position(|it| it.is_called(name));
                let unknown = || Error::Invalid(format!("no login is called {name:?}"));
                place.map(|it| drop(logins.remove(it))).ok_or_else(unknown)
            })
        })
        .await
    }

    async fn change_logins(
        &self,
        change: impl FnOnce(&mut Vec<Credential>) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let unlocker = self.unlocker.clone();
        // A deputy may have kept the token.
        self.with_logins(move |dispatch, books| {
            logins::change_logins(dispatch, books, change, || unlocker.renew_token())
        })
        .await
    }

    /// For work that may change who can log in.
    pub(super) async fn with_logins(
        &self,
        change: impl FnOnce(&mut Dispatch, &mut Books) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let copy = self.logins.clone();
        let work = move |dispatch: &mut Dispatch, books: &mut Books| {
            let changed = change(dispatch, books);
            *copy.lock() = books.logins();
            changed
        };
        self.perform(work).await
    }
}

/// One passphrase at a time, since each takes 64 MiB. That holds too if the caller hangs up.
pub(super) async fn stretch<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    static HASHING: Semaphore = Semaphore::const_new(1);
    let permit = HASHING.acquire().await;
    aside(move || {
        let _permit = permit;
        Ok(work())
    })
    .await
}
