//! Rebuilding a store that is too damaged to open.

use std::path::Path;

use crate::device::{directories, identity};
use crate::profile::Profile;
use crate::store::Store;
use crate::{Error, Lock};

/// Rebuilds a damaged store, unless that would lose the keys or what the organizer has set.
pub(crate) fn salvage(dir: &Path, lock: &Lock) -> Result<(), Error> {
    Store::salvage(dir, lock, |store| {
        identity(store)?;
        directories(store)?;
        let mut profile: Profile = store.get(0)?;
        profile.change(store, |it| it.salvaged = true)
    })
}
