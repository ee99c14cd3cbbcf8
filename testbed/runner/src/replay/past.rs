//! Pages that are made ahead of the clock, so that an hour's absence need not take an hour.
//!
//! The product's replicas commit and certify them in the relays' folders, before the relays start. They
//! have the rounds that have just passed, and every column is cover. Replicas refuse an old round, so a
//! shard's run in a process of their own, whose wall clock is set to each page's time.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write, stdin};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lantern_cluster::{Cluster, folder};
use lantern_protocol::{
    CertifiedPage, Directories, DirectoryStore, Hash, Identity, PageNumber, Places, RelayId, Round,
    Shard, SignedDirectory,
};
use lantern_replica::{Config, Event, Placing, Proposal, Replica};
use rand::Rng;
use rayon::prelude::*;

use super::cues::{POLL, unix_ms};
use crate::shim::{Control, Shim};

const STALL_LIMIT: Duration = Duration::from_secs(60);
const PROPOSE_AGAIN: Duration = Duration::from_millis(200);

/// Gives every bucket so many pages.
pub(super) fn make(cluster: &Cluster, root: &Path, pages: u64) -> Result<()> {
    let (federation, lantern) = (cluster.federation(), crate::program::lantern()?);
    let (directory, every) = (
        &federation.directory,
        federation.directory.settings.page_rounds(),
    );
    let end = directory.settings.round_at(unix_ms()).0;
    let seeds = Vec::from_iter(federation.relays.iter().map(Identity::seed));
    let shards = Vec::from_iter(directory.settings.all_shards().filter(|_| pages > 0));
    shards.into_par_iter().try_for_each(|shard| {
        let shim = Shim::new(&root.join(format!("past-{shard}")), 0, 0)?;
        let mut command = Command::new(&lantern);
        command
            .args(["replay", "past"])
            .arg(root)
            .arg(shard.to_string());
        shim.preload(command.stdin(Stdio::piped()).stdout(Stdio::piped()));
        let go_to = |round: u64| {
            // Replicas hear of each other's clocks with one page, and must then find the next one due.
            let offset_ms =
                directory.offer_time_ms(shard, Round(round + every - 1)) as i64 - unix_ms() as i64;
            shim.set(Control::ClockOffsetS, offset_ms / 1000)
        };
        go_to(end - pages * every)?;
        let mut child = cluster.spawn(&mut command)?;
        let (mut input, output) =
            (child.stdin.take().zip(child.stdout.take())).context("no pipes")?;
        let (answered, answers) = mpsc::channel();
        thread::spawn(move || {
            BufReader::new(output)
                .lines()
                .try_for_each(|it| answered.send(it))
        });
        writeln!(input, "{}", serde_json::to_string(&seeds)?)?;
        for round in (end - pages * every..end).step_by(every as usize) {
            go_to(round)?;
            writeln!(input, "{round}")?;
            // The clock is held back meanwhile, or an election would make the round too old.
            while let Err(error) = answers.recv_timeout(POLL) {
                ensure!(
                    error == RecvTimeoutError::Timeout,
                    "the past could not be made"
                );
                go_to(round)?;
            }
        }
        drop(input);
        ensure!(child.wait()?.success(), "the past could not be stored");
        Ok(())
    })
}

/// One shard's process. It reads the relays' keys, and then rounds, each of which it repeats once every
/// replica has its pages.
pub fn fill(root: &Path, shard: Shard) -> Result<()> {
    let (mut lines, (events, heard)) = (stdin().lines(), mpsc::channel());
    let seeds: Vec<[u8; 32]> = serde_json::from_str(&lines.next().context("no keys")??)?;
    let directories = DirectoryStore::new(folder::directories(root)).load()?;
    let (directory, mut replicas) = (directories.latest(), BTreeMap::new());
    for &me in directory.replicas(shard) {
        let (events, relay) = (events.clone(), usize::from(me.0));
        let identity = Identity::from_seed(seeds.get(relay).context("too few keys")?);
        let config = config(
            &folder::relay(root, relay),
            directory,
            shard,
            (me, identity),
        )?;
        let on_event = move |event| _ = events.send((me, event));
        replicas.insert(me, Replica::start(config, on_event)?);
    }
    for (page, line) in (0..).zip(lines) {
        let (round, began, mut due) = (Round(line?.parse()?), Instant::now(), Instant::now());
        while replicas.values().any(|it| it.archive().pages().end <= page) {
            ensure!(
                began.elapsed() < STALL_LIMIT,
                "shard {shard} made only {page} past pages"
            );
            if due <= Instant::now()
                && let Some(leader) = replicas.values().find(|it| it.status().refusal.is_none())
                && leader.status().logged_round < Some(round)
                && leader.propose(cover(directory, shard, round)).is_ok()
            {
                due = Instant::now() + PROPOSE_AGAIN;
            }
            match heard.recv_timeout(POLL) {
                Ok((from, Event::Send { to, message })) if replicas.contains_key(&to) => {
                    replicas[&to].deliver(from, message)
                }
                Ok((_, Event::Fatal(error))) => bail!(error),
                _ => {}
            }
        }
        println!("{round}");
    }
    Ok(())
}

fn cover(directory: &SignedDirectory, shard: Shard, round: Round) -> Proposal {
    let (settings, pace) = (&directory.settings, usize::from(directory.settings.pace));
    let page = |_| {
        let mut columns = vec![0; pace * usize::from(settings.column_bytes)];
        rand::rng().fill_bytes(&mut columns);
        columns.into()
    };
    Proposal {
        round,
        directory: directory.version,
        columns: settings.buckets_of(shard).map(page).collect(),
        attestation: None,
        placing: Some(Placing {
            places: Places::new(0, vec![false; pace]),
            is_repeated: false,
        }),
    }
}

/// Fails unless a stopped relay's disk has every past page, chained to the first of the run. The judge
/// compares that one with the other replicas'.
pub(super) fn verify(cluster: &Cluster, relay: RelayId, pages: u64) -> Result<()> {
    let directory = &cluster.federation().directory;
    let shards = Vec::from_iter(directory.shards_held_by(relay).filter(|_| pages > 0));
    shards.into_par_iter().try_for_each(|shard| {
        let me = (
            relay,
            cluster.federation().relays[usize::from(relay.0)].clone(),
        );
        let config = config(&cluster.relay_dir(relay.0.into()), directory, shard, me)?;
        let replica = Replica::start(config, drop)?;
        for bucket in directory.settings.buckets_of(shard) {
            let mut previous: Option<Hash> = None;
            for number in (0..=pages).map(PageNumber) {
                let page = CertifiedPage::decode(replica.archive().page(bucket, number)?)?.page;
                let previous = previous.replace(page.head(directory));
                ensure!(
                    previous.is_none_or(|it| it == page.header.previous),
                    "relay {relay}'s log of bucket {bucket} is broken before page {number}"
                );
            }
        }
        Ok(())
    })
}

fn config(
    home: &Path,
    directory: &SignedDirectory,
    shard: Shard,
    (me, identity): (RelayId, Identity),
) -> Result<Config> {
    Ok(Config {
        dir: home.join(format!("data/shard-{shard}")),
        bookmark: None,
        shard,
        me,
        identity: Arc::new(identity),
        directories: Directories::new(directory.clone())?,
    })
}
