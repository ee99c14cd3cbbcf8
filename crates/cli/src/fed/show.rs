//! `lantern fed show` and `waves`: what the directory says.

use anyhow::Result;
use lantern_federation::{Folder, Network, Survey, ids, sync};
use lantern_protocol::{Directory, RelayId, old};

use super::http::Http;
use super::{cost, describe};
use crate::terminal::{plain, time};

pub fn run(folder: &Folder, offline: bool, members: Option<u64>) -> Result<()> {
    let held = folder.directories()?;
    let survey = match offline {
        true => Survey::offline(held.clone(), Http.now_ms()),
        false => Survey::take(held.clone(), &Http),
    };
    let directories = &survey.directories;
    // A version that no relay holds is not in force, whatever its time.
    let published = survey.published();
    let is_published = |version: u32| published.is_none_or(|newest| version <= newest);
    let versions = directories.iter().filter(|it| is_published(it.version));
    let public = lantern_protocol::Directories::from_versions(versions.cloned().map(Ok))?;

    let timeline = Vec::from_iter(public.current_and_coming(survey.now_ms()));
    list(timeline[0]);
    if !timeline[0].settings.has_old_records() {
        cost::print(timeline[0], members);
    }
    for [before, planned] in timeline.array_windows() {
        let start = time(planned.settings.round_start_ms(planned.activation));
        println!("\nPlanned for {start}, as version {}:", planned.version);
        describe::print(before, planned);
    }
    for signed in directories.iter().filter(|it| !is_published(it.version)) {
        println!(
            "\nNOT PUBLISHED: version {}. Run `lantern fed publish`.",
            signed.version
        );
        describe::print_version(directories, signed.version);
    }
    if timeline[timeline.len() - 1].settings.has_old_records() {
        println!("\nCareful: {}.", old::UPGRADE_STEP);
    }
    if let Some(stale) = sync::staleness(&held, directories) {
        println!("\nThis is what the relays hold. Careful: {stale}.");
    } else if published.is_none() {
        println!("\nNo relay was heard. This is what the folder holds, published or not.");
    }
    Ok(())
}

/// With each key, for comparing with what its owner reads out.
pub fn list(directory: &Directory) {
    let keys = directory.keys();
    println!("{}, version {}", plain(&directory.name), directory.version);
    println!("key {}", directory.federation);
    if keys.signing != directory.federation {
        println!("now signed with {}", keys.signing);
    }
    match keys.recovery {
        Some(key) => println!("recovery key {key}\n"),
        None => println!("no recovery key: `lantern fed recovery-key` makes one\n"),
    }
    for relay in &directory.relays {
        let (id, key, address) = (relay.id, relay.card.signing, plain(&relay.public_address));
        let (name, stage) = (
            plain(&relay.cooperative),
            match (relay.retiring, relay.joining) {
                (true, _) => " (retiring)",
                (_, true) => " (joining: run `lantern fed rebalance`)",
                _ => "",
            },
        );
        let uplink =
            (relay.uplink_kbit).map_or(String::new(), |_| format!(", {}", describe::uplink(relay)));
        println!("relay {id:<8} {key}  {address}  {name}{uplink}{stage}");
        (relay.web_address.iter()).for_each(|it| println!("{:15}for browsers: {}", "", plain(it)));
    }
    (directory.app_address.iter()).for_each(|it| println!("{:15}{}", "app", plain(it)));
    lantern_federation::browsers::unserved(directory).inspect(|it| println!("Careful: {it}."));
    (directory.organizers.iter()).for_each(|it| println!("{}", organizer(directory, it)));
}

fn organizer(directory: &Directory, entry: &lantern_protocol::OrganizerEntry) -> String {
    let (id, key, name) = (entry.id, entry.card.signing, plain(&entry.name));
    let share = match directory.channels(id) {
        Some(channels) => format!("channels {channels:<3}"),
        None => format!("lanes {:<3}", entry.lanes),
    };
    let roster = (entry.roster).map_or(String::new(), |it| format!(", with up to {it} members"));
    format!("organizer {id:<4} {key}  {share} {name}{roster}")
}

pub fn print_waves(directory: &Directory) {
    let mut waves: Vec<Vec<RelayId>> = Vec::new();
    for relay in directory.relays.iter().map(|relay| relay.id) {
        let shares_a_shard = |other: &RelayId| {
            let mut shards = directory.shards_held_by(relay);
            shards.any(|shard| directory.replicas(shard).contains(other))
        };
        match waves
            .iter_mut()
            .find(|wave| !wave.iter().any(shares_a_shard))
        {
            Some(wave) => wave.push(relay),
            None => waves.push(vec![relay]),
        }
    }
    for (number, wave) in (1..).zip(waves) {
        println!("wave {number}: {}", ids(wave));
    }
    println!("Start each wave once `lantern fed status --relays` exits 0.");
}
