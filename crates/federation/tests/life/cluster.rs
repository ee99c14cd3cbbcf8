//! Relays and agents in memory, with no more of their behaviour than an administrator can see or spoil.
//!
//! Relays that run pass versions on at once, so the cluster has one history.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use lantern_federation::network::{Connection, Network, Report, Unheard};
use lantern_protocol::{
    Bucket, Certificate, CertifiedPage, Directories, Directory, Hash, Header, Identity,
    LastContact, Page, PageNumber, Pass, PublicKey, RelayEntry, RelayId, Release, Round, Shard,
    SignedDirectory,
};
use serde_json::json;

#[derive(Clone)]
pub struct Cluster {
    pub now_ms: u64,
    pub published: Directories,
    /// Relays and agents that do not run. All others do, from when they are first listed.
    pub down: BTreeSet<PublicKey>,
    pub shards: Vec<Group>,
    /// How far the administrator's clock is ahead.
    pub her_error_ms: i64,
    /// Her requests for heads and pages fail, once this many more have been answered.
    pub fetches_left: Option<u32>,
    /// The relays cannot reach each other.
    pub is_split: bool,
    keys: Arc<BTreeMap<PublicKey, Identity>>,
}

#[derive(Clone)]
pub struct Group {
    voters: Vec<RelayId>,
    /// Made voters by a repair, with no log. They vote once the others can vouch for them.
    blank: Vec<RelayId>,
    /// Each certified page's version and round. A wait of any length makes a page or two.
    log: Vec<(u32, Round)>,
    /// How many of them each relay with a log holds.
    held: BTreeMap<RelayId, usize>,
    /// How many a new replica serves, if it has followed more than its log holds.
    followed: BTreeMap<RelayId, usize>,
    /// Has told the others different things, which stops the shard until a repair.
    pub liar: Option<RelayId>,
    /// Its replicas say that they are current, as they do for a moment after losing their majority.
    pub is_unaware: bool,
}

pub struct Wires(pub Mutex<Cluster>);

struct Wire<'a>(&'a Wires, PublicKey);

impl Group {
    /// Cuts every log to so many pages, and the newcomer's to one. Returns how many that still serves.
    pub fn outlive_in_memory(&mut self, kept: usize, newcomer: RelayId) -> usize {
        self.held.values_mut().for_each(|it| *it = kept);
        self.held.insert(newcomer, 1);
        self.followed.insert(newcomer, self.log.len());
        self.blank.push(newcomer);
        self.log.len()
    }
}

impl Cluster {
    pub fn new(first: SignedDirectory, keys: Vec<Identity>) -> Self {
        let group = |voters: &Vec<RelayId>| Group {
            voters: voters.clone(),
            blank: Vec::new(),
            log: Vec::new(),
            held: BTreeMap::new(),
            followed: BTreeMap::new(),
            liar: None,
            is_unaware: false,
        };
        let mut cluster = Self {
            now_ms: 1_000_000,
            shards: first.shards.iter().map(group).collect(),
            published: Directories::new(first).unwrap(),
            down: BTreeSet::new(),
            her_error_ms: 0,
            fetches_left: None,
            is_split: false,
            keys: Arc::new(keys.into_iter().map(|it| (it.public_key(), it)).collect()),
        };
        cluster.wait(1);
        cluster
    }

    pub fn in_force(&self) -> &Directory {
        self.published.at_time(self.now_ms)
    }

    pub fn round(&self) -> Round {
        self.in_force().settings.round_at(self.now_ms)
    }

    /// Whether it runs, and is still admitted.
    pub fn is_up(&self, relay: RelayId) -> bool {
        let entry = self.in_force().relay(relay);
        entry.is_some_and(|it| !self.down.contains(&it.card.signing))
    }

    pub fn can_send(&self, organizer: &PublicKey) -> bool {
        !self.down.contains(organizer)
    }

    fn are_most_up(&self, relays: &[RelayId], but: &[RelayId]) -> bool {
        let up = relays
            .iter()
            .filter(|it| self.is_up(**it) && !but.contains(it));
        up.count() > relays.len() / 2
    }

    pub fn has_majority(&self, shard: Shard) -> bool {
        let group = &self.shards[usize::from(shard.0)];
        self.are_most_up(&group.voters, &group.blank)
    }

    /// Whether enough of those who may sign its pages are up.
    pub fn has_most_replicas(&self, shard: Shard) -> bool {
        self.are_most_up(self.in_force().replicas(shard), &[])
    }

    pub fn makes_pages(&self, shard: Shard) -> bool {
        let group = &self.shards[usize::from(shard.0)];
        self.has_majority(shard)
            && self.has_most_replicas(shard)
            && group.liar.is_none()
            && !self.is_split
    }

    /// Whether every shard makes pages, and has made one in the last ten seconds.
    pub fn has_new_pages(&self) -> bool {
        let settings = &self.in_force().settings;
        let lately = settings.round_at(self.now_ms - 10_000);
        (settings.all_shards().zip(&self.shards)).all(|(shard, group)| {
            self.makes_pages(shard) && group.log.last().is_some_and(|it| it.1 >= lately)
        })
    }

    pub fn wait(&mut self, seconds: u64) {
        let end_ms = self.now_ms + seconds * 1000;
        while self.now_ms < end_ms {
            let mut coming = self.published.current_and_coming(self.now_ms).skip(1);
            let next = coming
                .next()
                .map(|it| it.settings.round_start_ms(it.activation));
            drop(coming);
            self.hand_over();
            self.now_ms = next.map_or(end_ms, |next_ms| next_ms.min(end_ms));
            self.hand_over();
        }
    }

    /// Lets every plan take effect.
    pub fn wait_for_plans(&mut self) {
        let last = self.published.latest();
        let left_ms = (last.settings.round_start_ms(last.activation)).saturating_sub(self.now_ms);
        self.wait(100_000.max(left_ms / 1000 + 1000));
    }

    fn hand_over(&mut self) {
        let directory = self.in_force().clone();
        for shard in directory.settings.all_shards() {
            let (index, wanted) = (usize::from(shard.0), directory.replicas(shard));
            let mut group = self.shards[index].clone();
            let silent = group.voters.iter().filter(|it| !self.is_up(**it)).count();
            if silent == 0 || silent + group.blank.len() <= group.voters.len() / 2 {
                group.blank.retain(|it| !self.is_up(*it));
            }
            let is_ready = |relay: &RelayId| group.voters.contains(relay) || self.is_up(*relay);
            if self.are_most_up(&group.voters, &group.blank)
                && self.are_most_up(wanted, &[])
                && wanted.iter().all(is_ready)
            {
                group.voters = wanted.to_vec();
            }
            self.shards[index] = group.clone();
            let round = self.round();
            // A repair stops the shard until it takes effect.
            let is_held =
                (self.published.repairs(shard)).any(|(by, _)| by.version > directory.version);
            if !is_held && self.makes_pages(shard) && group.log.last().is_none_or(|it| it.1 < round)
            {
                group.log.push((directory.version, round));
            }
            if self.has_majority(shard) {
                for relay in group
                    .voters
                    .iter()
                    .chain(wanted)
                    .filter(|it| self.is_up(**it))
                {
                    group.held.insert(*relay, group.log.len());
                }
            }
            self.shards[index] = group;
        }
    }

    /// Whether a phone that knows every version would take every page that was ever certified.
    pub fn is_readable(&self) -> bool {
        let mut logs = self.in_force().settings.all_shards().zip(&self.shards);
        logs.all(|(shard, group)| {
            (0..).zip(&group.log).all(|(number, &(version, round))| {
                self.published.named(version, round).is_ok()
                    && !self.published.is_void(shard, PageNumber(number), version)
            })
        })
    }

    /// The pages that a relay serves, and their shard.
    fn served(&mut self, key: &PublicKey, bucket: Bucket) -> Option<(Shard, &[(u32, Round)])> {
        if let Some(left) = &mut self.fetches_left {
            *left = left.checked_sub(1)?;
        }
        let shard = self.in_force().settings.shard_of(bucket)?;
        let group = &self.shards[usize::from(shard.0)];
        let relay = self.id_of(key)?;
        let end = group.followed.get(&relay).or(group.held.get(&relay))?;
        Some((shard, &group.log[..*end]))
    }

    fn id_of(&self, key: &PublicKey) -> Option<RelayId> {
        let mut versions = self.published.iter();
        versions.find_map(|it| Some(it.relay_with_key(key)?.id))
    }

    fn page(
        &mut self,
        key: &PublicKey,
        bucket: Bucket,
        number: PageNumber,
    ) -> Option<CertifiedPage> {
        let (shard, log) = self.served(key, bucket)?;
        let (version, round) = *log.get(number.0 as usize)?;
        let directory = self.published.version(version)?;
        let page = Page {
            header: Header {
                bucket,
                number,
                round,
                directory: version,
                previous: Hash::default(),
            },
            column_bytes: directory.settings.column_bytes,
            body: Default::default(),
            places: None,
        };
        let head = page.head(directory);
        let signers = BTreeSet::from_iter(directory.replicas(shard)).into_iter();
        let signatures = signers.take(directory.settings.majority()).map(|id| {
            let key = directory.relay(*id).unwrap().card.signing;
            (*id, Certificate::sign(&self.keys[&key], &head))
        });
        let certificate = Certificate(signatures.collect()).published(directory, shard, &head);
        Some(CertifiedPage { page, certificate })
    }

    fn take(&mut self, next: &SignedDirectory) -> Result<(), Unheard> {
        let is_new = self.published.add(next.clone());
        if is_new.map_err(|error| Unheard(error.to_string()))? {
            for repair in &next.repairs {
                let group = &mut self.shards[usize::from(repair.shard.0)];
                let voters = next.replicas(repair.shard).to_vec();
                let has_log = |it: &RelayId| group.voters.contains(it) && !group.blank.contains(it);
                group.blank = voters.iter().copied().filter(|it| !has_log(it)).collect();
                (group.voters, group.liar) = (voters, None);
            }
        }
        Ok(())
    }

    fn contact(&self, key: &PublicKey) -> LastContact {
        let heard_ms = if self.down.contains(key) {
            0
        } else {
            self.now_ms
        };
        LastContact {
            heard_ms,
            release: Some(Release::this()),
            last_offer: Some(self.in_force().settings.round_at(heard_ms)),
        }
    }

    fn report(&self, key: &PublicKey) -> serde_json::Value {
        let directory = self.in_force();
        let me = self.id_of(key);
        let replica = |(shard, group): (Shard, &Group)| {
            let me = me
                .filter(|me| group.voters.contains(me) || directory.replicas(shard).contains(me))?;
            let held = group.held.get(&me).copied().unwrap_or(0);
            let newest = group.log[..held].last();
            let is_blank = group.blank.contains(&me) || !group.voters.contains(&me);
            let liar = group.liar.filter(|liar| *liar != me);
            let honest = group
                .voters
                .iter()
                .filter(|it| Some(**it) != liar && self.is_up(**it));
            let told = hex_of(honest.take_while(|it| **it != me).count() as u8 % 2);
            Some(json!({
                "shard": shard, "voters": group.voters, "next_page": held,
                "role": if is_blank { "recovering" } else { "follower" },
                "current": (self.has_majority(shard) || group.is_unaware) && !is_blank,
                "page_directory": newest.map(|it| it.0), "last_round": newest.map(|it| it.1),
                "missing_pages": 0,
                "dissenters": Vec::from_iter(liar),
                "dispute": liar.map(|liar| json!({"page": group.log.len(), "hash": told, "sent_by": liar})),
            }))
        };
        let shards = directory.settings.all_shards().zip(&self.shards);
        let agents = directory.organizers.iter();
        let peers = directory.relays.iter().filter(|it| Some(it.id) != me);
        let peers = Vec::from_iter(peers.map(|it| (it.id, self.contact(&it.card.signing))));
        json!({
            "peers": peers,
            "release": env!("CARGO_PKG_VERSION"), "clock_ms": self.now_ms, "problems": [],
            "agents": agents.filter(|it| !self.down.contains(&it.card.signing)).count(),
            "shards": Vec::from_iter(shards.filter_map(replica)),
        })
    }
}

fn hex_of(byte: u8) -> String {
    format!("{byte:02x}").repeat(32)
}

impl Network for Wires {
    fn now_ms(&self) -> u64 {
        let cluster = self.0.lock().unwrap();
        cluster.now_ms.saturating_add_signed(cluster.her_error_ms)
    }

    fn at_once(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        (0..count).for_each(job);
    }

    fn visit(
        &self,
        _: &str,
        _: lantern_federation::network::Site,
    ) -> Result<lantern_federation::network::Visit, Unheard> {
        unreachable!("no life lists a web address")
    }

    fn dial(&self, relay: &RelayEntry) -> Box<dyn Connection + '_> {
        Box::new(Wire(self, relay.card.signing))
    }
}

impl Wire<'_> {
    /// A relay is started once a version that lists it has been published.
    fn with<T>(&self, ask: impl FnOnce(&mut Cluster) -> Result<T, Unheard>) -> Result<T, Unheard> {
        let mut cluster = self.0.0.lock().unwrap();
        let is_listed = |it: &SignedDirectory| it.relay_with_key(&self.1).is_some();
        match cluster.published.iter().any(is_listed) && !cluster.down.contains(&self.1) {
            true => ask(&mut cluster),
            false => Err(Unheard("connection refused".into())),
        }
    }
}

impl Connection for Wire<'_> {
    fn report(&mut self) -> Result<Report, Unheard> {
        self.with(|cluster| Ok(serde_json::from_value(cluster.report(&self.1)).unwrap()))
    }

    fn organizers(&mut self, pass: &Pass) -> Result<Vec<(PublicKey, LastContact)>, Unheard> {
        self.with(|cluster| {
            let is_taken = pass.is_from(&cluster.published.latest().keys().signing);
            let keys = cluster
                .in_force()
                .organizers
                .iter()
                .map(|it| it.card.signing);
            let contacts = keys.map(|key| (key, cluster.contact(&key))).collect();
            is_taken.then_some(contacts).ok_or(Unheard("404".into()))
        })
    }

    fn directory(&mut self, version: Option<u32>) -> Result<SignedDirectory, Unheard> {
        self.with(|cluster| {
            let version = version.unwrap_or(cluster.published.latest().version);
            (cluster.published.version(version).cloned()).ok_or(Unheard("no such version".into()))
        })
    }

    fn publish(&mut self, directory: &SignedDirectory) -> Result<(), Unheard> {
        self.with(|cluster| cluster.take(directory))
    }

    fn held(&mut self, bucket: Bucket) -> Result<Range<u64>, Unheard> {
        self.with(|cluster| {
            let (_, log) = cluster
                .served(&self.1, bucket)
                .ok_or(Unheard("503".into()))?;
            Ok(0..log.len() as u64)
        })
    }

    fn page(&mut self, bucket: Bucket, number: PageNumber) -> Option<CertifiedPage> {
        (self.with(|cluster| Ok(cluster.page(&self.1, bucket, number)))).ok()?
    }
}
