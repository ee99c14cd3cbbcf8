//! A replay's choices, and the federation that follows from them and from the roster.

use std::time::Duration;

use anyhow::{Result, ensure};
use lantern_phone::{self as phone, Choice};
use lantern_protocol::{Budget, CHANNEL_MEMBERS, Directory, Settings, sizing};
use serde::{Deserialize, Serialize};

use lantern_cluster::Plan;
use lantern_workload::{Id, Workload};

/// Lantern Mutual's. A slice of it then gets the same pace as the whole.
pub(super) const PHONES_PER_RELAY: u64 = 41_667;
const DOZE: Duration = Duration::from_secs(60);
const SMALL_UPLINK: f64 = 0.3;

/// The federation and its phones.
#[derive(Clone, Debug, clap::Args)]
pub struct Setup {
    #[arg(long, default_value_t = 48, value_parser = clap::value_parser!(u16).range(2..=1000))]
    pub relays: u16,
    /// Notifications in two minutes that the pace is sized for.
    #[arg(long, default_value_t = 600_000)]
    pub peak: u32,
    /// A relay's uplink, which the pace must fit with a full load of phones on each relay.
    #[arg(long, default_value_t = sizing::DEFAULT_UPLINK_MBIT, value_parser = clap::value_parser!(u32).range(1..))]
    pub fit_mbit: u32,
    /// At the light pace, the time between pages: a whole number of rounds.
    #[arg(long, default_value_t = 4.0)]
    pub page_seconds: f64,
    /// At the light pace, an organizer gets a channel for every so many members in a bucket.
    #[arg(long, default_value_t = CHANNEL_MEMBERS, value_parser = clap::value_parser!(u32).range(1..))]
    pub channel_members: u32,
    /// Give each relay 24 kbit/s for each of its live phones, a gigabit's part, plus --mesh-mbit.
    #[arg(long)]
    pub full_uplinks: bool,
    #[arg(long, default_value_t = 30.0, requires = "full_uplinks")]
    pub mesh_mbit: f64,
    /// Every fourth relay has 30% of the usual room for phones, and the others make it up.
    #[arg(long, requires = "full_uplinks")]
    pub uneven_uplinks: bool,
    /// The privacy budget for any 1,000 notifications. At 0 the pace is constant.
    #[arg(long, default_value_t = 0.0)]
    pub epsilon: f64,
    /// The way of reading that pages are sized for [default: light, or whole with --epsilon or --pace]
    #[arg(long, overrides_with = "pace_for")]
    pace_for: Option<PaceFor>,
    /// How live phones read their buckets [default: as a new member's would]
    #[arg(long, overrides_with = "reads")]
    reads: Option<Reads>,
    #[command(flatten)]
    shared: Shared,
    /// Columns in a page [default: from --peak and --fit-mbit]
    #[arg(long, help_heading = "Settings")]
    pub pace: Option<u16>,
    #[arg(long, help_heading = "Settings")]
    pub round_ms: Option<u32>,
    #[arg(long, help_heading = "Settings")]
    pub column_bytes: Option<u16>,
    #[arg(long, help_heading = "Settings")]
    pub buckets: Option<u16>,
    /// [default: one for each relay]
    #[arg(long, help_heading = "Settings")]
    pub shards: Option<u16>,
}

/// What every part must know: whose phones run and how, and how the agents start.
#[derive(Clone, Copy, Debug, clap::Args, Serialize, Deserialize)]
pub struct Shared {
    /// Members who are live phones, with their own connections and cursors.
    #[arg(long, default_value_t = 2000)]
    pub phones: usize,
    /// Decides the members' keys, and so their buckets, and which phones are live.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// [`Setup::shared`] settles this and the next.
    #[arg(skip = PaceFor::Light)]
    pub pace_for: PaceFor,
    #[arg(skip = Reads::Encrypted)]
    pub reads: Reads,
    /// One more client holds this many connections to each relay, half of them feeds and half pulls.
    #[arg(long, default_value_t = 0)]
    pub greedy: usize,
    /// Members who are sent nothing, and are checked for showing nothing.
    #[arg(long, default_value_t = 50_000)]
    pub bystanders: usize,
    /// Start the clock with no audience keys delivered.
    #[arg(long)]
    pub cold: bool,
    /// Have agents fetch every drop, as real ones do. It doubles their connections.
    #[arg(long)]
    pub drops: bool,
    /// Restart every agent just before the clock starts.
    #[arg(long)]
    pub restart_agents: bool,
    /// At the light pace, make so many seconds' pages ahead of the clock. Phones that are `away` missed them.
    #[arg(long, default_value_t = 0, value_name = "SECONDS")]
    pub past: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reads {
    /// Every page, as a stream.
    Whole,
    /// A subscription to her own channels, which a majority of the replicas share.
    Light,
    /// The same, on a phone that wakes every 60 s.
    LightDoze,
    /// A subscription with an encrypted question.
    Encrypted,
    /// The same, on a phone that wakes every 60 s.
    EncryptedDoze,
    /// Members whose ids end in 1 poll, in 2 wake every 60 s, and in 3 read whole.
    Mixed,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum PaceFor {
    /// Organizers take turns in small pages.
    Whole,
    /// Every page has a column for every channel.
    Light,
}

/// When a replay on one machine stops.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Ending {
    /// Run for at least this long, even if the outboxes drain sooner.
    #[arg(long, default_value_t = 10, value_name = "SECONDS")]
    pub duration: u32,
    /// After the last event, call the rest pending once nothing has been saved for this long
    /// [default: 300, or 45 if the workload has faults]
    #[arg(long, alias = "patience", value_name = "SECONDS")]
    pub idle_timeout: Option<u32>,
}

impl Shared {
    pub(super) fn reads_of(&self, member: Id) -> phone::Reads {
        match (self.reads, member.rem_euclid(10)) {
            (Reads::Mixed, 1) => phone::Reads::Poll,
            (Reads::Mixed, 2) | (Reads::LightDoze | Reads::EncryptedDoze, _) => {
                phone::Reads::Doze { every: DOZE }
            }
            _ => phone::Reads::Stream,
        }
    }

    /// What she has agreed to.
    pub(super) fn choice_of(&self, member: Id) -> Choice {
        match (self.reads, member.rem_euclid(10)) {
            _ if self.pace_for == PaceFor::Whole => Choice::WholePace,
            (Reads::Whole, _) | (Reads::Mixed, 3) => Choice::WholeReads,
            (Reads::Light | Reads::LightDoze | Reads::Mixed, _) => Choice::LightReads,
            (Reads::Encrypted | Reads::EncryptedDoze, _) => Choice::EncryptedReads,
        }
    }

    /// The longest that any phone sleeps.
    pub(super) fn sleep(&self) -> Duration {
        match self.reads {
            Reads::Mixed | Reads::LightDoze | Reads::EncryptedDoze => DOZE,
            Reads::Whole | Reads::Light | Reads::Encrypted => Duration::ZERO,
        }
    }

    /// How long every phone goes between looks at its bucket, unless pages are pushed to it.
    pub(super) fn tick(&self) -> Option<Duration> {
        matches!(self.reads, Reads::LightDoze | Reads::EncryptedDoze).then_some(DOZE)
    }
}

impl Ending {
    /// A long text at a small pace can take minutes, and without faults nothing should be stuck.
    pub(super) fn stuck_after_ms(self, workload: &Workload) -> u64 {
        let usual = if workload.faults.is_empty() { 300 } else { 45 };
        u64::from(self.idle_timeout.unwrap_or(usual)) * 1000
    }
}

impl Setup {
    pub(super) fn shared(&self) -> Shared {
        let needs_whole = self.epsilon != 0.0 || self.pace.is_some();
        let (pace_for, usual_reads) = match self.pace_for {
            Some(PaceFor::Whole) => (PaceFor::Whole, Reads::Whole),
            None if needs_whole => (PaceFor::Whole, Reads::Whole),
            _ => (PaceFor::Light, Reads::Encrypted),
        };
        Shared {
            pace_for,
            reads: self.reads.unwrap_or(usual_reads),
            ..self.shared
        }
    }

    /// Looks at the rosters and the faults, and never at the sends.
    pub(super) fn plan(&self, workload: &Workload) -> Result<Plan> {
        let relays = usize::from(self.relays);
        for relay in workload.faults.iter().flat_map(|fault| &fault.relays) {
            ensure!(
                *relay < relays,
                "faults.jsonl names relay {relay}, but there are only {relays}, counted from 0"
            );
        }
        ensure!(
            self.shared.past == 0 || self.shared().pace_for == PaceFor::Light,
            "--past needs --pace-for light"
        );
        let settings = self.settings()?;
        let rows = workload.rosters.values().map(Vec::len).sum::<usize>() as u64;
        let lanes = |roster: &Vec<_>| sizing::lanes_among(&settings, roster.len() as u32, rows);
        Ok(Plan {
            relays,
            lanes: workload.rosters.values().map(lanes).collect(),
            settings,
        })
    }

    /// Completes the first directory of the [`plan`](Self::plan).
    pub(super) fn amend(&self, workload: &Workload, first: &mut Directory) -> Result<()> {
        self.list_uplinks(first);
        for (entry, roster) in first.organizers.iter_mut().zip(workload.rosters.values()) {
            entry.roster = Some(roster.len() as u32);
        }
        if self.shared().pace_for == PaceFor::Whole {
            ensure!(
                matches!(self.shared().reads, Reads::Whole | Reads::Mixed),
                "light and encrypted reads need --pace-for light"
            );
            return Ok(());
        }
        ensure!(
            self.epsilon == 0.0 && self.pace.is_none(),
            "--pace-for light takes no --epsilon or --pace"
        );
        let rounds = (self.page_seconds * 1000.0).round() / f64::from(first.settings.round_ms);
        ensure!(
            rounds >= 1.0 && rounds == f64::from(rounds as u16),
            "--page-seconds must be a whole number of rounds of {} ms",
            first.settings.round_ms
        );
        (first.lay_out(rounds as u16, self.channel_members)).map_err(anyhow::Error::msg)
    }

    /// Gives each relay its uplink, if they are to be full.
    fn list_uplinks(&self, directory: &mut Directory) {
        let is_small = |index: usize| self.uneven_uplinks && index % 4 == 3;
        let relays = f64::from(self.relays);
        let small = (0..self.relays.into()).filter(|index| is_small(*index));
        let small = small.count() as f64;
        // Each bucket has one more phone, which keeps its pages.
        let phones = self.shared.phones + usize::from(directory.settings.buckets);
        let usual_kbit = f64::from(self.fit_mbit) * 1e3 / PHONES_PER_RELAY as f64 * phones as f64;
        for (index, relay) in directory.relays.iter_mut().enumerate() {
            let part = match is_small(index) {
                true => SMALL_UPLINK,
                false => (relays - SMALL_UPLINK * small) / (relays - small),
            };
            let kbit = part * usual_kbit / relays + self.mesh_mbit * 1e3;
            relay.uplink_kbit = self.full_uplinks.then_some(kbit as u32);
        }
    }

    fn settings(&self) -> Result<Settings> {
        ensure!(
            self.epsilon == 0.0 || (0.001..=1e6).contains(&self.epsilon),
            "--epsilon must be 0, or from 0.001 to 1,000,000"
        );
        let usual = Settings::sized_for(self.relays, self.peak);
        let buckets = self.buckets.unwrap_or(usual.buckets);
        let column_bytes = self.column_bytes.unwrap_or(usual.column_bytes);
        let epsilon_milli = (self.epsilon * 1000.0).round() as u32;
        let mut settings = Settings {
            buckets,
            shards: self.shards.unwrap_or(usual.shards.min(buckets)),
            round_ms: self.round_ms.unwrap_or(usual.round_ms),
            uplink_mbit: Some(self.fit_mbit),
            members: Some(PHONES_PER_RELAY * u64::from(self.relays)),
            budget: (epsilon_milli > 0).then(|| Budget::new(epsilon_milli)),
            ..usual
        };
        settings.set_columns(sizing::FORMAT, column_bytes);
        let fitting =
            || sizing::fitting_pace(&settings, self.relays.into(), sizing::pace(&settings));
        settings.pace = self.pace.unwrap_or_else(fitting);
        Ok(settings)
    }
}
