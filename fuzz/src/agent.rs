//! Starting an agent on a stored folder, and judging what it lists.

use std::net::TcpListener;
use std::path::Path;
use std::sync::LazyLock;

use argon2::{Algorithm, Argon2, Params, Version};
use lantern_agent::{Agent, AlertsQuery, Concern, Error, Lock, Options, PeopleQuery};
use tokio::runtime::Runtime;

use crate::folder::Folder;

/// The words of a warning that say more than that damage was mended.
const LOSSES: [&str; 3] = ["It was rebuilt", "People who get no", "that are lost"];

pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());
/// It never answers, and keeps the agents from dialling the addresses in their directories.
static PROXY: LazyLock<TcpListener> = LazyLock::new(|| TcpListener::bind("127.0.0.1:0").unwrap());

/// People and alerts, without what changes with time or with other people's entries.
pub struct Listing {
    entries: Vec<String>,
    /// These do change when someone is lost.
    audiences: Vec<String>,
    tells_of_loss: bool,
}

/// The key that an archived store's passphrase stretches to, so that no input waits for that.
pub fn lock_of(folder: &Path) -> Lock {
    let copy = Folder::read(folder).write();
    let db = rusqlite::Connection::open(copy.path().join("agent.db")).unwrap();
    let wrapped = db.query_row("SELECT * FROM vault", [], |row| row.get::<_, Vec<u8>>(0));
    let (params, mut key) = (Params::new(64 * 1024, 3, 4, None).unwrap(), [0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
        .hash_password_into(b"harbour lights at dusk", &wrapped.unwrap()[..16], &mut key)
        .unwrap();
    Lock::key(key)
}

/// For an agent that reaches no relay.
pub fn options() -> Options {
    let proxy = format!("socks5://{}", PROXY.local_addr().unwrap());
    Options {
        route: Some(proxy.parse().unwrap()),
        ..Options::default()
    }
}

impl Listing {
    /// Starts the agent and stops it again.
    pub fn of(folder: &Path, lock: &Lock) -> Result<Self, Error> {
        RUNTIME.block_on(async {
            let agent = Agent::start(folder, lock, options()).await?;
            let listing = Self::ask(&agent).await;
            agent.stop().await;
            listing
        })
    }

    async fn ask(agent: &Agent) -> Result<Self, Error> {
        let people = agent.people(PeopleQuery::default()).await?;
        let query = AlertsQuery {
            limit: 100,
            ..AlertsQuery::default()
        };
        let alerts = agent.alerts(query).await?;
        let people = (people.people.into_iter())
            .map(|it| format!("{:?}", (it.uid, it.person, it.stage, it.opted_out)));
        let audiences = Vec::from_iter(alerts.alerts.iter().map(|it| format!("{:?}", it.to)));
        let alerts = alerts.alerts.into_iter().map(|it| {
            let words = (it.text, it.texts, it.kind, it.urgent, it.merge);
            let times = (it.send_ms, it.expires_ms);
            format!("{:?}", (it.alert, words, times, it.corrects))
        });
        let warnings = agent.status().await?.warnings;
        let mut damage = warnings.iter().filter(|it| it.kind == Concern::Damage);
        Ok(Self {
            entries: people.chain(alerts).collect(),
            audiences,
            tells_of_loss: damage.any(|it| LOSSES.iter().any(|words| it.text.contains(words))),
        })
    }

    /// Of a store that nobody has edited.
    pub fn whole(folder: &Path, lock: &Lock) -> Self {
        let listing = Self::of(folder, lock).unwrap();
        assert!(listing.entries.len() > 3 && !listing.tells_of_loss);
        listing
    }

    pub fn assert_equals(&self, original: &Self) {
        assert_eq!(self.entries, original.entries);
        assert_eq!(self.audiences, original.audiences);
    }

    pub fn assert_equals_or_tells_of_loss(&self, original: &Self) {
        let mut rest = original.entries.iter();
        for entry in &self.entries {
            let is_next = rest.any(|it| it == entry);
            assert!(is_next, "never stored, repeated or out of order: {entry}");
        }
        if !self.tells_of_loss {
            self.assert_equals(original);
        }
    }
}
