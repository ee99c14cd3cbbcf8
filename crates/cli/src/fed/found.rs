//! `lantern fed found`: the first directory.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use lantern_protocol::founding::{Request, Role};
use lantern_protocol::{
    Directory, OrganizerEntry, OrganizerId, RelayEntry, RelayId, Settings, sizing,
};

use super::cost;
use super::folder::{Folder, read_request};
use super::tuning::Tuning;

/// The default peak reaches every member, up to what 256 buckets carry on gigabit relays.
const MAX_DEFAULT_PEAK: u64 = 600_000;
/// A relay sees each phone's bucket, so by default a member shares hers with this many.
const CROWD: u64 = 1000;
/// That leaves room to grow this many times over before a bucket is as full as in a city of 2,000,000.
const GROWTH: u64 = 8;
const MAX_DEFAULT_BUCKETS: u64 = 256;

#[derive(clap::Args)]
pub struct Args {
    /// The federation's name, as members will see it.
    #[arg(long)]
    name: String,
    /// Files from `lantern relay init` and `lantern org init`. Ids follow this order.
    #[arg(required = true)]
    requests: Vec<PathBuf>,
    /// Fewer buckets hide each member in a larger crowd, and cost each phone more. Permanent, so
    /// allow for growth [default: one for each 1000 members, up to 256].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    buckets: Option<u16>,
    /// The length of a round. Permanent.
    #[arg(long, value_parser = clap::value_parser!(u32).range(200..=60_000))]
    round_ms: Option<u32>,
    #[command(flatten)]
    tuning: Tuning,
}

pub fn run(folder: &Folder, args: Args) -> Result<()> {
    let requests = args.requests.iter().map(|path| read_request(path));
    let (relays, organizers): (Vec<Request>, Vec<Request>) = requests
        .collect::<Result<Vec<_>>>()?
        .into_iter()
        .partition(|request| matches!(request.role, Role::Relay { .. }));
    ensure!(
        relays.len() >= 2 && !organizers.is_empty(),
        "a federation needs at least two relays (six for five replicas) and one organizer"
    );
    let members = organizers.iter().map(|request| match request.role {
        Role::Organizer { roster, .. } => u64::from(roster),
        Role::Relay { .. } => 0,
    });
    let members = members.sum();
    let settings = args.settings(relays.len().try_into()?, members)?;
    let lanes = |roster| sizing::lanes_among(&settings, roster, members);
    let relays = (0..)
        .zip(relays)
        .map(|(id, request)| relay(RelayId(id), request));
    let organizers = (0..).zip(organizers);
    let organizers = organizers.map(|(id, request)| organizer(OrganizerId(id), request, lanes));
    let directory = folder.issue(Directory::first(
        args.name,
        &folder.key()?,
        settings.clone(),
        relays.collect::<Result<_>>()?,
        organizers.collect::<Result<_>>()?,
    ))?;
    list(&directory);
    cost::print(&directory, Some(members));
    if args.buckets.is_none() && u64::from(settings.buckets) < MAX_DEFAULT_BUCKETS {
        println!(
            "The number of buckets is permanent, and {} will do for up to {} members. For more, \
             delete the directories folder now and found again with --buckets.",
            settings.buckets,
            u64::from(settings.buckets) * CROWD * GROWTH
        );
    }
    println!("\nNext: give a copy of the directories folder to every relay and organizer.");
    Ok(())
}

impl Args {
    fn settings(&self, relays: u16, members: u64) -> Result<Settings> {
        let peak = (self.tuning.peak).unwrap_or(members.min(MAX_DEFAULT_PEAK) as u32);
        let crowds = (members.max(peak.into()) / CROWD).clamp(1, MAX_DEFAULT_BUCKETS);
        let mut settings = Settings::sized_for(relays, peak);
        settings.buckets = self.buckets.unwrap_or(crowds as u16);
        settings.shards = settings.shards.min(settings.buckets);
        settings.round_ms = self.round_ms.unwrap_or(settings.round_ms);
        settings.pace = sizing::pace(&settings);
        self.tuning.apply(&mut settings)?;
        Ok(settings)
    }
}

pub fn relay(id: RelayId, request: Request) -> Result<RelayEntry> {
    match request.role {
        Role::Relay {
            cooperative,
            mesh_address: mesh,
            public_address: public,
        } => Ok(RelayEntry::new(id, cooperative, request.card, mesh, public)),
        Role::Organizer { name, .. } => {
            anyhow::bail!("the request is from organizer {name}, not a relay")
        }
    }
}

/// `lanes` gives the lanes for a roster of that size.
pub fn organizer(
    id: OrganizerId,
    request: Request,
    lanes: impl Fn(u32) -> u16,
) -> Result<OrganizerEntry> {
    match request.role {
        Role::Organizer { name, roster } => {
            Ok(OrganizerEntry::new(id, name, request.card, lanes(roster)))
        }
        Role::Relay { .. } => anyhow::bail!("the request is from a relay, not an organizer"),
    }
}

/// With each key, for comparing with what its owner reads out.
pub fn list(directory: &Directory) {
    println!("{}, version {}", directory.name, directory.version);
    println!("key {}\n", directory.federation);
    for relay in &directory.relays {
        let (id, key, address) = (relay.id, relay.card.signing, &relay.public_address);
        println!("relay {id:<8} {key}  {address}  {}", relay.cooperative);
    }
    for entry in &directory.organizers {
        let (id, key, lanes) = (entry.id, entry.card.signing, entry.lanes);
        println!("organizer {id:<4} {key}  lanes {lanes:<3} {}", entry.name);
    }
}
