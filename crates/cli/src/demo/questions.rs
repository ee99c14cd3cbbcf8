//! The phones' encrypted questions, as the relays keep them on their disks.

use std::collections::BTreeMap;
use std::fs;

use lantern_cluster::Cluster;

const BYTES_SHOWN: usize = 12;

/// Each question's bytes, with the relays that hold it.
pub struct Questions(BTreeMap<Vec<u8>, Vec<usize>>);

impl Questions {
    /// Leaves out a file that its relay removes meanwhile.
    pub fn read(cluster: &Cluster) -> Self {
        let mut held = BTreeMap::<_, Vec<_>>::new();
        for relay in 0..cluster.federation().directory.relays.len() {
            let files = fs::read_dir(cluster.relay_dir(relay).join("questions"));
            let files = files.into_iter().flatten().flatten();
            for bytes in files.filter_map(|it| fs::read(it.path()).ok()) {
                held.entry(bytes).or_default().push(relay);
            }
        }
        held.retain(|bytes, relays| relays.len() > 1 && bytes.len() >= BYTES_SHOWN);
        Self(held)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn print(&self, channels: u16) {
        println!("   bytes  held by relays  ends with");
        for (bytes, relays) in &self.0 {
            let relays = Vec::from_iter(relays.iter().map(usize::to_string)).join(", ");
            let end = hex::encode(&bytes[bytes.len() - BYTES_SHOWN..]);
            println!("   {:>5}  {relays:<14}  ...{end}", bytes.len());
        }
        println!(
            "\n   Each phone asked for two of a page's {channels} columns, and encrypted its question. One relay computes\n   \
             the answer without learning which two they are, and a second vouches for its arithmetic."
        );
    }
}
