//! The first directory.

use std::collections::HashSet;
use std::path::PathBuf;

use lantern_protocol::founding::{Request, Role};
use lantern_protocol::{
    Directories, Directory, Identity, Keys, OrganizerId, RelayEntry, RelayId, Settings,
    SignedDirectory, costs, sizing,
};

use crate::change::{Reads, Tuning};
use crate::doubt::Doubt;
use crate::error::Error;
use crate::folder::{Folder, new_key};
use crate::{light_pace, request, uplinks};

/// The default peak reaches every member, up to what 256 buckets carry on gigabit relays.
const MAX_DEFAULT_PEAK: u64 = 600_000;
/// A relay sees each phone's bucket, so by default a member shares hers with this many.
const CROWD: u64 = 1000;
/// That leaves room to grow this many times over before a bucket is as full as in a city of 2,000,000.
const GROWTH: u64 = 8;
const MAX_DEFAULT_BUCKETS: u64 = 256;
/// Shards never split, so a small federation starts with enough to spread over 60 relays.
const LEAST_SHARDS: u16 = 12;
/// Pages are kept for ever without a question while a relay's disk grows by no more than this.
const UNASKED_BYTES_A_DAY: f64 = 10e9;

#[derive(clap::Args)]
pub struct Founding {
    /// The federation's name, as members will see it.
    #[arg(long)]
    pub name: String,
    /// Files from `lantern relay init` and `lantern org init`. Ids follow this order.
    #[arg(required = true)]
    pub requests: Vec<PathBuf>,
    /// Fewer buckets hide each member in a larger crowd, and cost each phone more. Permanent, so
    /// allow for growth [default: one for each 1000 members, up to 256].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub buckets: Option<u16>,
    /// The length of a round. Permanent.
    #[arg(long, value_parser = clap::value_parser!(u32).range(200..=60_000))]
    pub round_ms: Option<u32>,
    /// The bytes that each channel gets of a page. Wider columns shorten a surge, and cost phones data
    /// and relays disk and arithmetic. Permanent [default: 204].
    #[arg(long, value_parser = clap::value_parser!(u16).range(204..=510))]
    pub column_bytes: Option<u16>,
    /// Make a second key in this file, which can replace the first if that is lost or stolen. Keep
    /// it somewhere else.
    #[arg(long, value_name = "FILE")]
    pub recovery_key: Option<PathBuf>,
    #[command(flatten)]
    pub tuning: Tuning,
}

/// Signs and stores version 1, once `ask` has accepted its doubts.
pub fn found<E: From<Error>>(
    folder: &Folder,
    args: &Founding,
    ask: impl FnOnce(&[Doubt]) -> Result<(), E>,
) -> Result<SignedDirectory, E> {
    let (key, _lock) = (folder.key()?, folder.lock()?);
    let first = draw_up(folder, &key, args)?;
    args.check_retention(&first)?;
    uplinks::check([(None, &first)])?;
    ask(uplinks::overfull([(None, &first)]).as_slice())?;
    Ok(store(folder, &key, first, args)?)
}

/// What [`found`] would sign, before its costs are judged.
pub fn preview(folder: &Folder, args: &Founding) -> Result<Directory, Error> {
    draw_up(folder, &folder.key()?, args)
}

/// A directory that is known to be sound. Nothing is written yet.
fn draw_up(folder: &Folder, key: &Identity, args: &Founding) -> Result<Directory, Error> {
    if folder.path(1).exists() {
        return Err(Error::Founded(folder.path(1)));
    }
    request::check_name(&args.name)?;
    let requests = args.requests.iter().map(|path| request::read(path));
    let (relays, organizers): (Vec<Request>, Vec<Request>) = requests
        .collect::<Result<Vec<_>, _>>()?
        .into_iter()
        .partition(|request| matches!(request.role, Role::Relay { .. }));
    if relays.len() < 2 || organizers.is_empty() {
        return Err(Error::TooFewFounders);
    }
    let members = organizers.iter().map(|request| match request.role {
        Role::Organizer { roster, .. } => u64::from(roster),
        Role::Relay { .. } => 0,
    });
    let members = members.sum();
    let mut listed = Vec::new();
    for (id, asking) in (0..u16::try_from(relays.len()).or(Err(Error::NoIdLeft))?).zip(&relays) {
        listed.push(request::relay(RelayId(id), asking, &listed)?);
    }
    args.tuning.set_uplinks(&mut listed)?;
    let settings = args.settings(&listed, members)?;
    let size = |roster| {
        (
            sizing::lanes_among(&settings, roster, members),
            Some(settings.listed_roster(roster)),
        )
    };
    let organizers = (0..).zip(&organizers);
    let organizers =
        organizers.map(|(id, asking)| request::organizer(OrganizerId(id), asking, size));
    let organizers = organizers.collect::<Result<_, _>>()?;
    let mut first = Directory::first(args.name.clone(), key, settings.clone(), listed, organizers);
    args.tuning.web.apply(&mut first)?;
    args.tuning.pacing.apply(&mut first)?;
    light_pace::check(&first)?;
    first.sign(key)?;
    request::check_addresses(&first, &[])?;
    Ok(first)
}

fn store(
    folder: &Folder,
    key: &Identity,
    mut first: Directory,
    args: &Founding,
) -> Result<SignedDirectory, Error> {
    if let Some(path) = &args.recovery_key {
        let recovery = Some(new_key(path)?.public_key());
        first.keys = Some(Keys {
            recovery,
            ..first.keys()
        });
    }
    let directory = first.sign(key)?;
    folder.store_from(1, &Directories::new(directory.clone())?)?;
    folder.store_pass(key)?;
    Ok(directory)
}

impl Founding {
    /// Where she named no pace, takes the light one. If that cannot be had it takes the whole one, and
    /// returns why.
    pub fn settle_pace(&mut self, folder: &Folder) -> Option<Error> {
        let pacing = &mut self.tuning.pacing;
        let is_her_choice = pacing.is_given();
        pacing.pace_for.get_or_insert(Reads::Light);
        if is_her_choice {
            return None;
        }
        let light = preview(folder, self).and_then(|it| uplinks::check([(None, &it)]));
        let why = light.err()?;
        self.tuning.pacing.pace_for = Some(Reads::Whole);
        Some(why)
    }

    /// Refuses to fill the relays' disks quickly and for ever, unless she has said so.
    pub fn check_retention(&self, first: &Directory) -> Result<(), Error> {
        let is_large = costs::disk_bytes_a_day(first, first.settings.pace) > UNASKED_BYTES_A_DAY;
        match is_large && self.tuning.retention_days.is_none() {
            true => Err(Error::NoRetention),
            false => Ok(()),
        }
    }

    /// How many members the buckets will do for, if that is a limit which she did not choose.
    pub fn room(&self, settings: &Settings) -> Option<u64> {
        let buckets = u64::from(settings.buckets);
        (self.buckets.is_none() && buckets < MAX_DEFAULT_BUCKETS)
            .then_some(buckets * CROWD * GROWTH)
    }

    fn settings(&self, relays: &[RelayEntry], members: u64) -> Result<Settings, Error> {
        let members = self.tuning.fit.members.unwrap_or(members);
        let peak = (self.tuning.peak).unwrap_or(members.min(MAX_DEFAULT_PEAK) as u32);
        let crowds = (members.max(peak.into()) / CROWD).clamp(1, MAX_DEFAULT_BUCKETS);
        let count = relays.len() as u16;
        let cooperatives = HashSet::<&String>::from_iter(relays.iter().map(|it| &it.cooperative));
        let mut settings = Settings::sized_for(count, peak);
        settings.buckets = self.buckets.unwrap_or(crowds as u16);
        settings.shards = LEAST_SHARDS.next_multiple_of(count).min(settings.buckets);
        settings.replicas = sizing::replicas(cooperatives.len());
        settings.round_ms = self.round_ms.unwrap_or(settings.round_ms);
        settings.members = Some(members);
        let column_bytes = self.column_bytes.unwrap_or(settings.column_bytes);
        settings.set_columns(sizing::FORMAT, column_bytes);
        self.tuning.size(&mut settings, relays);
        self.tuning.apply(&mut settings)?;
        Ok(settings)
    }
}
