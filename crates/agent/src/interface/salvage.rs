//! Rebuilding a store that is too damaged to open.

use std::ops::ControlFlow;
use std::path::Path;

use crate::device::{directories, identity};
use crate::outbox::Stored;
use crate::profile::Profile;
use crate::store::Store;
use crate::{Error, Lock};

/// Rebuilds a damaged store, unless that would lose the keys or what the organizer has set.
pub(crate) fn salvage(dir: &Path, lock: &Lock) -> Result<(), Error> {
    Store::salvage(dir, lock, |store| {
        identity(store)?;
        directories(store)?;
        store.get::<Profile>(0)?;
        super::unlocking::identify(store, lock)?;
        index_alerts(store)
    })
}

/// Makes the index again, as far as the alerts give it.
pub(crate) fn index_alerts(store: &Store) -> Result<(), Error> {
    let mut ids = Vec::new();
    store.scan(0, |number, alert: Option<Stored>| {
        let alert = alert.filter(|it| !it.is_notice);
        ids.extend(alert.iter().flat_map(Stored::ids).map(|id| (id, number)));
        ControlFlow::Continue(())
    })?;
    (ids.iter()).try_for_each(|(id, number)| store.index_alert(id.0, *number))
}
