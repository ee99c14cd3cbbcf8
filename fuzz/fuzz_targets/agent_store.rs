//! An agent's damaged store, in today's format and those of 0.4.0 and 0.5.0.
//!
//! The agent refuses it, or lists all that it held, or lists a part and says that something is lost.
#![no_main]

use std::sync::LazyLock;

use lantern_agent::Lock;
use lantern_fuzz::agent::{Listing, lock_of};
use lantern_fuzz::folder::{Edit, Folder, released};
use lantern_protocol::Hash;

static STORES: LazyLock<Vec<(Folder, Lock, Listing)>> = LazyLock::new(|| {
    let (releases, mut stores) = (["0.4.0", "0.5.0"].map(released), Vec::new());
    let paths = (releases.iter()).flat_map(|it| ["ana", "ben"].map(|name| it.path().join(name)));
    for path in paths {
        let lock = lock_of(&path);
        // The first start brings the folder up to date.
        for _ in 0..2 {
            let folder = Folder::read(&path);
            stores.push((folder, lock.clone(), Listing::whole(&path, &lock)));
        }
    }
    stores
});

libfuzzer_sys::fuzz_target!(init: { LazyLock::force(&STORES); }, |input: (u8, Vec<Edit>, &[u8])| {
    let (store, lock, original) = &STORES[usize::from(input.0) % STORES.len()];
    let edited = store.edited(&input.1);
    let folder = edited.write();
    // The time of her last offer, under a checksum that holds.
    let lease = [input.2, &Hash::of(&[input.2]).0[..8]].concat();
    std::fs::write(folder.path().join("offers.lease"), lease).unwrap();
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
