//! What the agent keeps about itself.

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use lantern_link::dial::Proxy;
use lantern_protocol::OrganizerId;
use serde::{Deserialize, Deserializer, Serialize};

use crate::error::{Error, Result};
use crate::store::{Store, row};
use crate::tokens::Pass;

/// What the organizer chooses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Preferences {
    /// Where to keep a backup that follows the roster.
    pub backup_folder: Option<PathBuf>,
    /// Alerts are erased this long after they end.
    pub erase_after_days: Option<u16>,
}

/// A change of [`Preferences`]. A setting that it leaves out stays, and null clears one.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NewPreferences {
    #[serde(deserialize_with = "given")]
    pub backup_folder: Option<Option<PathBuf>>,
    #[serde(deserialize_with = "given")]
    pub erase_after_days: Option<Option<u16>>,
}

fn given<'a, D: Deserializer<'a>, T: Deserialize<'a>>(from: D) -> Result<Option<T>, D::Error> {
    T::deserialize(from).map(Some)
}

impl NewPreferences {
    pub(crate) fn over(self, old: Preferences) -> Preferences {
        Preferences {
            backup_folder: self.backup_folder.unwrap_or(old.backup_folder),
            erase_after_days: self.erase_after_days.unwrap_or(old.erase_after_days),
        }
    }
}

/// How relays are reached: through a SOCKS5 proxy, or with "none" directly.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route(Option<String>);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Profile {
    /// The directory's entry that her members' phones follow.
    pub organizer: Option<OrganizerId>,
    /// Set by a restore, or on finding that the folder was copied back. Until it is cleared, the agent offers only cover.
    pub unreviewed: Option<Unreviewed>,
    pub preferences: Preferences,
    pub last_backup: Option<BackupMark>,
    /// In the name of the automatic backup. A restored agent has another, so it never overwrites a
    /// backup that is newer than its own.
    pub backup_serial: Option<u32>,
    pub logins: Vec<Credential>,
    pub route: Route,
    /// The store was rebuilt from what could be read, and the organizer has yet to acknowledge it.
    pub salvaged: bool,
    /// The last version of the directory whose repairs have been followed.
    pub repaired_through: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Unreviewed {
    /// When the backup was made, if it says.
    pub backup_ms: Option<u64>,
}

/// When a backup was made, and the roster's counts at the time.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BackupMark {
    pub at_ms: u64,
    pub edits: u64,
    pub removals: u64,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    pub name: String,
    /// What her passphrase is tried against. It opens nothing else.
    pub verifier: Vec<u8>,
}

impl Credential {
    pub fn is_called(&self, name: &str) -> bool {
        crate::name_key(&self.name) == crate::name_key(name)
    }
}

row!(Profile, Profile);

impl Profile {
    pub fn load(store: &Store) -> Result<Self> {
        Ok(store.find(0)?.unwrap_or_default())
    }

    /// A backup that has no proxy may be from before she began to use one, and a single direct link
    /// would give her address away. `given` is what she said at this start.
    pub fn knows_route(&self, given: Option<&Route>) -> bool {
        self.unreviewed.is_none() || self.route.0.is_some() || given.is_some()
    }

    /// Takes effect only once it is on disk.
    pub fn change(&mut self, store: &Store, change: impl FnOnce(&mut Self)) -> Result<()> {
        let mut changed = self.clone();
        change(&mut changed);
        store.put(0, &changed)?;
        *self = changed;
        Ok(())
    }
}

impl Route {
    pub(crate) fn proxy(&self) -> Result<Option<Proxy>> {
        let proxy = self.0.as_deref().map(Proxy::from_str).transpose();
        proxy.map_err(|error| Error::Invalid(error.to_string()))
    }
}

impl FromStr for Route {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let route = Self((text != "none").then(|| text.into()));
        route.proxy().map(|_| route)
    }
}

/// Someone who has given a right passphrase, or a script's secret. The default is the holder of the agent's own.
#[derive(Clone, Default)]
pub struct Login {
    pub(crate) credential: Option<Credential>,
    pub(crate) script: Option<Pass>,
    /// It lasts while this is held, and until that time.
    session: Option<(Weak<()>, SystemTime)>,
}

impl Login {
    pub fn name(&self) -> Option<&str> {
        let writer = self.script.as_ref().map(|it| it.writer.as_str());
        writer.or(self.credential.as_ref().map(|it| it.name.as_str()))
    }

    pub(crate) fn new(credential: Option<Credential>) -> Self {
        Self {
            credential,
            ..Self::default()
        }
    }

    pub(crate) fn of_script(pass: Pass) -> Self {
        Self {
            script: Some(pass),
            ..Self::default()
        }
    }

    /// The same login, for as long as `session` is held and at most until `end`.
    pub fn during(self, session: &Arc<()>, end: SystemTime) -> Self {
        let session = Some((Arc::downgrade(session), end));
        Self { session, ..self }
    }

    pub(crate) fn is_current(&self, logins: &[Credential]) -> bool {
        let is_live =
            |(held, end): &(Weak<()>, _)| held.strong_count() > 0 && SystemTime::now() < *end;
        self.session.as_ref().is_none_or(is_live)
            && self
                .credential
                .as_ref()
                .is_none_or(|it| logins.contains(it))
    }
}
