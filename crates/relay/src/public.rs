//! What the listener for phones may ask of the relay.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use lantern_feed::Load;
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Bucket, Directories, Directory, PageNumber, Pass, RelayId, Repair};
use lantern_serve::{Source, Unavailable};

use crate::operate::{Monitor, Status};
use crate::shards::{Held, Shards};
use crate::versions::Versions;

pub struct Public {
    pub me: RelayId,
    pub versions: Versions,
    pub shards: Shards,
    pub monitor: Arc<Monitor>,
    pub drop_folder: PathBuf,
    pub question_folder: PathBuf,
    pub question_mib: Option<usize>,
}

impl Public {
    /// Whether the relay is only to become a replica, and has followed the shard further than its copy goes.
    fn still_follows(&self, bucket: Bucket) -> bool {
        let directories = self.versions.get();
        let (in_force, latest) = (directories.at_time(now_ms()), directories.latest());
        latest.settings.shard_of(bucket).is_some_and(|shard| {
            !in_force.replicas(shard).contains(&self.me)
                && latest.replicas(shard).contains(&self.me)
                && self.monitor.following.next_page(shard) > self.shards.next_page(shard)
        })
    }

    /// Keeps a repair that would void pages unawares from entering the mesh here. Once another relay
    /// has it, phones and agents go by it, so it is taken from a peer whatever it says.
    fn check_repairs(&self, next: &Directory) -> Result<(), String> {
        let is_new = next.version > self.versions.get().latest().version;
        let voids_a_page = |repair: &&Repair| {
            let followed = self.monitor.following.next_page(repair.shard);
            self.shards.next_page(repair.shard).max(followed) > Some(repair.page.0)
        };
        let mut unaware = next
            .repairs
            .iter()
            .filter(|it| is_new && !next.voids_pages.contains(&it.shard));
        match unaware.find(voids_a_page) {
            Some(Repair { shard, page, .. }) => Err(format!(
                "shard {shard} has certified page {page}, which this repair would make void with no fork"
            )),
            None => Ok(()),
        }
    }
}

impl Source for Public {
    fn directories(&self) -> Arc<Directories> {
        self.versions.get()
    }

    fn accept_directory(&self, file: Bytes) -> Result<(), String> {
        let next = self.versions.get().verify(file);
        let next = next.map_err(|error| error.to_string())?;
        self.check_repairs(&next)?;
        self.versions
            .accept(next)
            .map_err(|error| error.to_string())
    }

    fn status(&self) -> serde_json::Value {
        serde_json::to_value(Status::of(&self.monitor)).expect("a status is plain data")
    }

    fn organizers(&self, pass: &Pass) -> Option<serde_json::Value> {
        let contacts = self.monitor.organizers(pass)?;
        Some(serde_json::to_value(contacts).expect("contacts are plain data"))
    }

    fn drop_folder(&self) -> Option<PathBuf> {
        Some(self.drop_folder.clone())
    }

    fn question_folder(&self) -> Option<PathBuf> {
        Some(self.question_folder.clone())
    }

    fn question_mib(&self) -> Option<usize> {
        self.question_mib
    }

    fn uplink_kbit(&self) -> Option<u64> {
        let directories = self.versions.get();
        let in_force = directories.at_time(now_ms());
        in_force.uplink_kbit(in_force.relay(self.me)?)
    }

    fn outlook(&self, own: Load) -> lantern_feed::Outlook {
        let peers = self.monitor.peers.loads();
        lantern_feed::Outlook::of(self.versions.get().at_time(now_ms()), (self.me, own), peers)
    }

    fn pages(&self, bucket: Bucket) -> Result<Range<u64>, Unavailable> {
        let held = holder(self, bucket)?;
        if !held.is_current() && self.still_follows(bucket) {
            return Err(Unavailable::NotHeld);
        }
        held.pages().ok_or(Unavailable::CatchingUp)
    }

    fn is_current(&self, bucket: Bucket) -> bool {
        let shard = self.versions.get().latest().settings.shard_of(bucket);
        shard.is_some_and(|shard| self.monitor.following.is_current(shard))
            || holder(self, bucket).is_ok_and(|held| held.is_current())
    }

    fn is_copying(&self, bucket: Bucket) -> bool {
        holder(self, bucket).is_ok_and(|held| held.is_copying())
    }

    fn words(&self, bucket: Bucket) -> Vec<lantern_protocol::Word> {
        let shard = self.versions.get().latest().settings.shard_of(bucket);
        shard.map_or(Vec::new(), |shard| self.monitor.following.words(shard))
    }

    fn read(&self, bucket: Bucket, number: PageNumber) -> io::Result<Bytes> {
        let held = holder(self, bucket).or(Err(io::ErrorKind::NotFound))?;
        let page = held.replica.archive().page(bucket, number);
        page.map_err(io::Error::other)
    }
}

fn holder(public: &Public, bucket: Bucket) -> Result<Arc<Held>, Unavailable> {
    let directories = public.versions.get();
    let in_force = directories.at_time(now_ms());
    let shard = (in_force.settings.shard_of(bucket)).ok_or(Unavailable::NotHeld)?;
    let starting = || match in_force.replicas(shard).contains(&public.me) {
        true => Unavailable::CatchingUp,
        false => Unavailable::NotHeld,
    };
    public.shards.get(shard).ok_or_else(starting)
}
