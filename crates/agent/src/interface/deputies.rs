//! Deputies: logins whose own passphrases also unlock the agent.

use super::Agent;
use super::logins::stretch;
use crate::duties::logins;
use crate::store::Recipient;
use crate::{Deputies, Error, KeyRequest, Lock, Result, name_key};

impl Agent {
    pub async fn deputies(&self) -> Result<Deputies> {
        self.check_owner()?;
        self.perform(|_, books| logins::deputies(books)).await
    }

    /// Makes a login a deputy, who can unlock once she has [chosen](Self::change_passphrase) a
    /// passphrase, or ends her suspension. It takes the `owner`'s passphrase, so that a session or
    /// a token is not enough to get a key to the store.
    pub async fn name_deputy(&self, name: String, owner: Lock) -> Result<()> {
        self.check_owner()?;
        self.check_passphrase(None, owner.clone()).await?;
        let owner = stretch(move || Recipient::of_owner(&owner)).await?;
        self.with_logins(move |dispatch, books| logins::name_deputy(dispatch, books, &name, owner))
            .await
    }

    /// Removes them with their logins, and gives the store a new key.
    pub async fn remove_deputies(&self, names: Vec<String>) -> Result<()> {
        let known = self.deputies().await?.deputies;
        let is_known = |name| known.iter().any(|it| name_key(&it.name) == name_key(name));
        match names.iter().find(|it| !is_known(it)) {
            Some(name) => Err(Error::Invalid(format!("no deputy is called {name:?}"))),
            None => self.remove_logins(names).await,
        }
    }

    /// Makes the device's next key, which it takes at the first start after that is listed.
    pub async fn request_device_key(&self) -> Result<KeyRequest> {
        self.check_owner()?;
        self.perform(logins::request_device_key).await
    }

    /// Ends the warning about former deputies, and keeps the device's key.
    pub async fn forget_former_deputies(&self) -> Result<()> {
        self.check_owner()?;
        self.perform(|_, books| logins::forget_former_deputies(books))
            .await
    }
}
