//! What the server asks of the relay around it.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lantern_feed::{Load, Outlook, Unavailable};
use lantern_protocol::{Bucket, Directories, PageNumber};

/// What the relay gives the server to serve.
pub trait Source: Send + Sync + 'static {
    fn directories(&self) -> Arc<Directories>;
    /// Takes a new version of the directory, or says why not. May block.
    fn accept_directory(&self, file: Bytes) -> Result<(), String>;
    fn status(&self) -> serde_json::Value;
    /// Each organizer's last contact, if the pass is the federation's.
    fn organizers(&self, _: &lantern_protocol::Pass) -> Option<serde_json::Value> {
        None
    }
    /// Where to keep members' sealed replies. With `None` there is no drop.
    fn drop_folder(&self) -> Option<std::path::PathBuf> {
        None
    }
    /// Where to keep encrypted reads' questions. With `None` a phone sends hers for every subscription.
    fn question_folder(&self) -> Option<std::path::PathBuf> {
        None
    }
    /// What they may take of memory, and of the disk. `None` goes by the machine's memory.
    fn question_mib(&self) -> Option<usize> {
        None
    }
    /// What the directory says that the relay's link carries. `None` has no limit.
    fn uplink_kbit(&self) -> Option<u64> {
        None
    }
    /// What follows from the live relays' loads, with this one's as given. Must not block.
    fn outlook(&self, _own: Load) -> Outlook {
        Outlook::default()
    }
    /// The numbers of the certified pages in the relay's replica of the bucket. Must not block.
    fn pages(&self, bucket: Bucket) -> Result<Range<u64>, Unavailable>;
    /// Whether the relay is in touch with the bucket's shard, so that new pages will come. Must not block.
    /// Ask before reading the pages that it is to vouch for: the relay may catch up between two calls.
    fn is_current(&self, bucket: Bucket) -> bool;
    /// Whether its replica has yet to fetch older pages. Must not block. Ask after [`Self::is_current`].
    fn is_copying(&self, _: Bucket) -> bool {
        false
    }
    /// Its replicas' words that the bucket's shard has no newer page. Must not block.
    fn words(&self, _: Bucket) -> Vec<lantern_protocol::Word> {
        Vec::new()
    }
    /// One certified page in its wire form. May block.
    fn read(&self, bucket: Bucket, number: PageNumber) -> io::Result<Bytes>;
}
