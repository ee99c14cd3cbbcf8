//! Seizes every relay: its disk, its log, its metrics and its memory.

use std::collections::HashSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use aho_corasick::AhoCorasick;
use anyhow::{Context, Result};
use lantern_fronts::{Archive, Connection};
use lantern_protocol::{Bucket, RelayId};
use lantern_subscription::frames::{Reply, Request, SharingNumber};
use lantern_subscription::{SealingKey, Sharing};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::members::NAME_MARKER;
use super::organizer::MARKER;
use super::{Opener, TIMEOUT, Testbed};
use lantern_judge::record::{Node, Seizure};

impl Testbed {
    /// Reads a page of each bucket with shares that the checker knows, so that a seizure can look for them.
    pub fn subscribe(&mut self) -> Result<()> {
        let archive = Archive::of(self.cluster.federation().clone());
        tokio::runtime::Runtime::new()?.block_on(async {
            for bucket in 0..self.record.replicas.len() {
                tokio::time::timeout(TIMEOUT, self.subscribe_to(&archive, bucket))
                    .await
                    .context("the checker's subscription got no answer")??;
            }
            Ok(())
        })
    }

    async fn subscribe_to(&mut self, archive: &Archive, bucket: usize) -> Result<()> {
        let (directory, front) = (&archive.local.directory, self.record.replicas[bucket][0]);
        let (bucket, count, rng) = (
            Bucket(bucket as u16),
            directory.settings.majority(),
            &mut rand::rng(),
        );
        let mut connection = Connection::open(archive, front, bucket).await?;
        let mut question = Sharing::new(
            directory,
            (bucket, Some(RelayId(front as u16))),
            [0, 1],
            count,
            rng,
        )
        .context("no layout")?;
        let (terms, mut partners) = (question.terms(), Vec::new());
        for (share, key) in connection.keys(count).await?[..count].iter().enumerate() {
            // A copy goes to a key that the checker makes in that replica's name.
            let (signer, coins) = (
                (key.relay, &archive.local.relays[usize::from(key.relay.0)]),
                || ChaCha8Rng::seed_from_u64(0),
            );
            let own =
                *SealingKey::generate(&directory.federation, signer, 0, &mut coins()).signed();
            let copy = question.seal(share, (directory, &own), rng)?;
            let opened = Opener::new(&mut coins()).open(
                (&directory.federation, &own),
                (&terms, directory.settings.pace.into()),
                &copy,
            );
            let (seed, vector) = opened.context("a share is not sealed as the docs say")?;
            let sealed = question.seal(share, (directory, key), rng)?;
            self.shares
                .extend([&seed[..16], &vector[..16], &sealed.ciphertext[..16]].map(Vec::from));
            partners.push((key.relay, sealed));
        }
        let (sharing, own) = (SharingNumber(0), partners.remove(0).1);
        let follow = Request::Follow {
            sharing,
            from: 0,
            newest: 1,
        };
        connection
            .send(&[
                Request::Subscribe {
                    sharing,
                    terms,
                    own,
                    partners,
                },
                follow,
            ])
            .await?;
        while !matches!(connection.receive().await?, Reply::Run(_)) {}
        Ok(())
    }

    /// Searches for the marks that every text and name carries, and for the members' keys. Shares may be
    /// in memory, and nowhere else.
    pub fn seize_relays(&mut self) -> Result<()> {
        let keys = &self.members.member_keys;
        let spellings = keys
            .iter()
            .flat_map(|key| [key.to_vec(), hex::encode(key).into_bytes()]);
        let secrets = AhoCorasick::new(
            [MARKER, NAME_MARKER]
                .map(Vec::from)
                .into_iter()
                .chain(spellings),
        )?;
        let spell = |it: &Vec<u8>| {
            [
                it.clone(),
                hex::encode(it).into(),
                format!("{it:?}").trim_matches(['[', ']']).into(),
            ]
        };
        let shares = AhoCorasick::new(self.shares.iter().flat_map(spell))?;
        for relay in 0..self.directory().relays.len() {
            let node = Node::Relay(relay);
            let mut places = vec![(
                "metrics".to_owned(),
                self.admin(relay, "/metrics")?.into_bytes(),
            )];
            for path in crate::check::files_under(&self.disk(node))?
                .into_iter()
                .chain([self.log(node)])
            {
                // A running relay may have replaced the file since it was listed.
                places.extend(fs::read(&path).map(|bytes| (path.display().to_string(), bytes)));
            }
            let memory = writable_memory(self.pid(node).context("a relay is down")?)?;
            places.extend(
                memory
                    .into_iter()
                    .map(|region| ("memory".to_owned(), region)),
            );
            for (place, bytes) in places {
                let seizure = &mut self.record.seizure;
                seizure.bytes_searched += bytes.len() as u64;
                if place != "memory" && shares.is_match(&bytes) {
                    seizure
                        .secrets_found
                        .push(format!("a share in {node}'s {place}"));
                }
                if let Some(found) = secrets.find(&bytes) {
                    let what = if found.pattern().as_usize() < 2 {
                        "a text or a name"
                    } else {
                        "a member's key"
                    };
                    seizure
                        .secrets_found
                        .push(format!("{what} in {node}'s {place}"));
                }
            }
        }
        Ok(())
    }
}

/// A parent may read its child's memory without privileges.
fn writable_memory(pid: u32) -> Result<Vec<Vec<u8>>> {
    let memory = File::open(format!("/proc/{pid}/mem")).context("cannot read a relay's memory")?;
    let maps = fs::read_to_string(format!("/proc/{pid}/maps"))?;
    let read = |line: &str| {
        let (start, end) = line.split_once(" rw")?.0.split_once('-')?;
        let (start, end) = (
            u64::from_str_radix(start, 16).ok()?,
            u64::from_str_radix(end, 16).ok()?,
        );
        let mut region = vec![0; (end - start) as usize];
        memory
            .read_exact_at(&mut region, start)
            .ok()
            .map(|()| region)
    };
    Ok(maps.lines().filter_map(read).collect())
}

/// Adds published columns to the statistics of a [`Seizure`].
#[derive(Default)]
pub struct Census(HashSet<[u8; 16]>);

impl Census {
    pub fn count(&mut self, seizure: &mut Seizure, column: &[u8]) {
        seizure.columns += 1;
        seizure.byte_counts.resize(256, 0);
        column
            .iter()
            .for_each(|&byte| seizure.byte_counts[usize::from(byte)] += 1);
        for block in column.as_chunks().0 {
            seizure.repeated_blocks += u64::from(!self.0.insert(*block));
        }
    }
}
