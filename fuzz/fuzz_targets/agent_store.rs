//! An agent's damaged store, in today's format and that of 0.4.0.
//!
//! The agent refuses it, or lists all that it held, or lists a part and says that something is lost.
#![no_main]

use std::sync::LazyLock;

use lantern_agent::Lock;
use lantern_fuzz::agent::{Listing, lock_of};
use lantern_fuzz::folder::{Edit, Folder, released};

static STORES: LazyLock<Vec<(Folder, Lock, Listing)>> = LazyLock::new(|| {
    let (release, mut stores) = (released("0.4.0"), Vec::new());
    for path in ["ana", "ben"].map(|name| release.path().join(name)) {
        let lock = lock_of(&path);
        // The first start brings the folder up to date.
        for _ in 0..2 {
            let folder = Folder::read(&path);
            stores.push((folder, lock.clone(), Listing::whole(&path, &lock)));
        }
    }
    stores
});

libfuzzer_sys::fuzz_target!(init: { LazyLock::force(&STORES); }, |input: (u8, Vec<Edit>)| {
    let (store, lock, original) = &STORES[usize::from(input.0) % STORES.len()];
    let edited = store.edited(&input.1);
    let folder = edited.write();
    match Listing::of(folder.path(), lock) {
        Ok(first) => {
            first.assert_equals_or_tells_of_loss(original);
            // What a start has mended or dropped must be right at the next one too.
            let next = Listing::of(folder.path(), lock).unwrap();
            next.assert_equals(&first);
            next.assert_equals_or_tells_of_loss(original);
        }
        Err(error) => {
            assert!(edited != *store, "{error:?}");
            assert!(Listing::of(folder.path(), lock).is_err(), "{error:?}");
        }
    }
});
