//! The federation that the fuzz targets decode against.

pub mod agent;
pub mod folder;
pub mod log;

use std::sync::{Arc, LazyLock};

use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{Budget, Directories, Settings, Shard};
use lantern_replica::{Config, Error, Replica};
use rand::SeedableRng;
use tempfile::TempDir;

/// Six relays, which never run, and two organizers.
pub static FEDERATION: LazyLock<Local> =
    LazyLock::new(|| federation(&["relay.invalid:1"; 6], None));

/// A relay for each of these mesh addresses, and two organizers. The keys are always the same.
pub fn federation(addresses: &[&str], budget: Option<Budget>) -> Local {
    let mut settings = Settings::sized_for(addresses.len() as u16, 2_000);
    settings.budget = budget;
    with_settings(addresses, settings)
}

fn with_settings(addresses: &[&str], settings: Settings) -> Local {
    let pair = |mesh: &&str| (mesh.to_string(), "relay.invalid:2".into());
    let addresses: Vec<_> = addresses.iter().map(pair).collect();
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    founding::local(settings, &addresses, &[1, 2], &mut rng).unwrap()
}

/// Where to edit, how many bytes to take out there, and what to put in.
pub type Splice = (u16, u8, Vec<u8>);

/// Edits a valid encoding, so that the input need not find one by chance.
pub fn splice(bytes: &[u8], (at, removed, inserted): &Splice) -> Vec<u8> {
    let (before, rest) = bytes.split_at(usize::from(*at) % (bytes.len() + 1));
    let after = rest.get(usize::from(*removed)..).unwrap_or_default();
    [before, inserted, after].concat()
}

/// A folder that holds the empty log of shard 0.
pub fn founded() -> TempDir {
    let folder = TempDir::new().unwrap();
    lantern_replica::found(
        &folder.path().join("shard"),
        &FEDERATION.directory,
        Shard(0),
    )
    .unwrap();
    folder
}

/// The first replica of shard 0. What it sends goes nowhere.
pub fn start_replica(folder: &TempDir) -> Result<Replica, Error> {
    let me = FEDERATION.directory.replicas(Shard(0))[0];
    let config = Config {
        dir: folder.path().join("shard"),
        shard: Shard(0),
        bookmark: None,
        me,
        identity: Arc::new(FEDERATION.relays[usize::from(me.0)].clone()),
        directories: Directories::new(FEDERATION.directory.clone()).unwrap(),
    };
    Replica::start(config, drop)
}
