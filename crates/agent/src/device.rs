//! The device's key and its directories, as they are stored.

use ed25519_dalek::SigningKey;
use lantern_notification::ReplyKey;
use lantern_protocol::{Directories, Identity, PublicKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::cohorts::Cohort;
use crate::error::{Error, Result};
use crate::profile::Profile;
use crate::roster;
use crate::store::keyholders::Keyholders;
use crate::store::{Store, row};

#[derive(Serialize, Deserialize)]
struct DeviceSeed(Zeroizing<[u8; 32]>);

#[derive(Serialize, Deserialize)]
struct DirectoryFile(bytes::Bytes);

/// Newest first. A phone with an old slip and an old directory still seals to one.
#[derive(Default, Serialize, Deserialize)]
struct FormerKeys(Vec<ReplyKey>);

/// Each is tried on every reply in every drop.
const FORMER_KEYS: usize = 3;

row!(FormerKeys, FormerKeys);
row!(DeviceSeed, Keys);
row!(DirectoryFile, Directories);

/// Until it says otherwise, phones follow the first entry that `key` had.
pub(crate) fn profile(
    store: &Store,
    directories: &Directories,
    key: &PublicKey,
) -> Result<Profile> {
    let mut profile = Profile::load(store)?;
    let first = directories.iter().find_map(|it| it.organizer_with_key(key));
    profile.organizer = profile.organizer.or(first.map(|entry| entry.id));
    Ok(profile)
}

/// The keys to which a member may have sealed a code.
pub(crate) fn reply_keys(store: &Store, present: &SigningKey) -> Result<Vec<ReplyKey>> {
    let mut keys = vec![ReplyKey::of(present)];
    keys.extend(store.keyholders()?.next_devices().map(|it| reply_key(&it)));
    keys.extend(store.sound_or_default::<FormerKeys>(0)?.0);
    Ok(keys)
}

fn reply_key(identity: &Identity) -> ReplyKey {
    ReplyKey::of(&SigningKey::from_bytes(identity.seed()))
}

pub(crate) fn replace_identity(store: &Store, new: &Identity) -> Result<()> {
    let mut former = store.sound_or_default::<FormerKeys>(0)?;
    former.0.insert(0, reply_key(&identity(store)?));
    former.0.truncate(FORMER_KEYS);
    store.put(0, &former)?;
    save_identity(store, new)
}

pub(crate) fn save_identity(store: &Store, identity: &Identity) -> Result<()> {
    if let Some(mut holders) = store.stored_keyholders()? {
        holders.handle_new_device(identity);
        store.put(0, &holders)?;
    }
    store.put(0, &DeviceSeed((*identity.seed()).into()))
}

/// A key that this device asked for, once the administrator has listed it in the place of `key`.
pub(crate) fn successor(
    holders: &Keyholders,
    directories: &Directories,
    key: &PublicKey,
) -> Option<Identity> {
    // A revocation, past or planned, lists none of them and decides nothing.
    let asked = Vec::from_iter(holders.next_devices().map(|it| it.public_key()));
    let since = directories.iter().rev();
    let place = (since.take_while(|it| it.organizer_with_key(key).is_none()))
        .find_map(|it| (asked.iter()).position(|new| it.organizer_with_key(new).is_some()))?;
    holders.next_devices().nth(place)
}

/// The key to start with, which is its [`successor`] if it has one.
pub(crate) fn take_identity(store: &Store, directories: &Directories) -> Result<Identity> {
    let old = identity(store)?;
    let Some(new) = successor(&store.keyholders()?, directories, &old.public_key()) else {
        return Ok(old);
    };
    store.transaction(|| {
        store.put(0, &profile(store, directories, &old.public_key())?)?;
        // Members' own keys change with the device's, but audience keys would stay readable.
        store.delete::<Cohort>(0..=u32::MAX)?;
        roster::doubt_stored_slips(store)?;
        replace_identity(store, &new)
    })?;
    Ok(new)
}

pub(crate) fn identity(store: &Store) -> Result<Identity> {
    Ok(Identity::from_seed(&store.get::<DeviceSeed>(0)?.0))
}

pub(crate) fn save_directories(store: &Store, directories: &Directories) -> Result<()> {
    save_directories_from(store, directories, u32::MAX)
}

/// The same, and writes over the versions from `first` on.
pub(crate) fn save_directories_from(
    store: &Store,
    directories: &Directories,
    first: u32,
) -> Result<()> {
    let saved = store.next_number::<DirectoryFile>()?.min(first);
    let mut new = (1..).zip(directories.stored()).filter(|it| it.0 >= saved);
    let save = |(version, stored)| store.put(version, &DirectoryFile(stored));
    store.transaction(|| new.try_for_each(save))
}

pub(crate) fn directories(store: &Store) -> Result<Directories> {
    const DAMAGED: Error = Error::Damaged("a directory");
    let files = store.all::<DirectoryFile>()?;
    if !store.damaged::<DirectoryFile>().is_empty() {
        return Err(DAMAGED);
    }
    if files.is_empty() {
        return Err(match store.has_lost_write()? {
            true => DAMAGED,
            false => Error::NoDirectory,
        });
    }
    Directories::restore(files.into_iter().map(|it| it.0), true).or(Err(DAMAGED))
}
