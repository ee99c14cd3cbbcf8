//! One command's hold on the folder, from hearing the relays to storing what it signed.

use std::fs::File;
use std::path::Path;

use lantern_protocol::{Directories, Identity, Keys};

use crate::amendment::{Amendment, Signers};
use crate::change::Change;
use crate::doubt::{Consent, Doubt};
use crate::error::Error;
use crate::folder::{Folder, new_key};
use crate::network::Network;
use crate::survey::Survey;
use crate::sync;

/// The folder, locked and level with the relays that answer.
pub struct Session<'a> {
    folder: &'a Folder,
    network: &'a dyn Network,
    offline: bool,
    pub survey: Survey,
    /// What the folder held before it last caught up.
    pub held: Directories,
    _lock: File,
}

impl<'a> Session<'a> {
    /// Stores the versions that the relays hold and the folder lacks. Offline, it asks nobody.
    pub fn begin(
        folder: &'a Folder,
        network: &'a dyn Network,
        offline: bool,
    ) -> Result<Self, Error> {
        // Locking would make the folder, so one that has no federation says so first.
        if !folder.path(1).exists() {
            folder.directories()?;
        }
        let (_lock, held) = (folder.lock()?, folder.directories()?);
        let mut session = Self {
            survey: Survey::offline(held.clone(), network.now_ms()),
            folder,
            network,
            offline,
            held,
            _lock,
        };
        session.look().map(|()| session)
    }

    fn look(&mut self) -> Result<(), Error> {
        self.survey = match self.offline {
            true => Survey::offline(self.held.clone(), self.network.now_ms()),
            false => sync::survey(&self.held, self.network)?,
        };
        self.survey.noted = self.folder.reached().filter(|_| self.offline);
        match sync::staleness(&self.held, &self.survey.directories) {
            Some(_) => {
                (self.folder).store_from(self.held.latest().version + 1, &self.survey.directories)
            }
            None => Ok(()),
        }
    }

    /// The amendment to sign, once `ask` has accepted all its doubts. If that takes time, it is made
    /// again from a new look at the relays, and `delay_s` counts from then.
    pub fn agree<E: From<Error>>(
        &mut self,
        mut change: Change,
        delay_s: Option<u32>,
        mut ask: impl FnMut(&[Doubt]) -> Result<(), E>,
    ) -> Result<Amendment, E> {
        let mut consent = Consent::default();
        loop {
            let amendment = Amendment::new(&self.survey, change, delay_s)?;
            if !consent.obtain(&amendment.doubts, self.network, &mut ask)? {
                return Ok(amendment);
            }
            self.held = self.folder.directories()?;
            self.look()?;
            change = amendment.change.renewed(&self.survey, self.network)?;
        }
    }

    /// Signs and stores all of the amendment's versions or none. Its doubts must have been answered.
    pub fn sign(&self, amendment: &Amendment) -> Result<Directories, Error> {
        let before = &self.survey.directories;
        let signers = self.signers(&amendment.change)?;
        let directories = amendment.sign(&self.survey, &signers)?;
        (self.folder).store_from(before.latest().version + 1, &directories)?;
        self.folder.signing_key(signers.signing.public_key())?;
        self.folder.store_pass(&signers.signing)?;
        Ok(directories)
    }

    /// Reads the keys that the change needs, and makes those that it names.
    fn signers(&self, change: &Change) -> Result<Signers, Error> {
        let was = self.survey.directories.latest().keys();
        let current = || self.folder.signing_key(was.signing);
        let (first, signing, recovery) = match change {
            Change::RotateKey => (current()?, self.folder.spare_key()?, was.recovery),
            Change::Recover(recovery) => {
                let first = recovery_key(&recovery.file, &was)?;
                (first, self.folder.spare_key()?, was.recovery)
            }
            Change::NameRecoveryKey { file, present } => {
                let signing = current()?;
                let first = match (present, was.recovery) {
                    (Some(present), _) => recovery_key(present, &was)?,
                    (None, None) => signing.clone(),
                    (None, Some(_)) => return Err(Error::HasRecoveryKey),
                };
                (first, signing, Some(new_key(file)?.public_key()))
            }
            _ => (current()?, current()?, was.recovery),
        };
        let keys = Keys {
            signed_by: first.public_key(),
            signing: signing.public_key(),
            recovery,
        };
        let differ = (keys.signing, keys.recovery) != (was.signing, was.recovery);
        Ok(Signers {
            first,
            signing,
            keys: differ.then_some(keys),
        })
    }
}

fn recovery_key(file: &Path, keys: &Keys) -> Result<Identity, Error> {
    let wanted = keys.recovery.ok_or(Error::NoRecoveryKey)?;
    let key = Identity::load(file).map_err(|error| Error::File(file.into(), error))?;
    match key.public_key() == wanted {
        true => Ok(key),
        false => Err(Error::NotTheRecoveryKey(file.into(), wanted)),
    }
}
