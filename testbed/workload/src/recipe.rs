//! Writes seeded workloads: the same options give the same files.

use std::ops::RangeInclusive;

use super::texts::Texts;

/// One member in this many is on `--busy-rosters` rosters, unless `--busy-members` says otherwise.
const MEMBERS_FOR_EACH_BUSY: u32 = 2000;
/// Bounds the memory that a recipe can ask for, at ten times Lantern Mutual and more.
const MAX_ROSTER_ROWS: u64 = 100_000_000;
const MAX_TEXT_BYTES_IN_ALL: u64 = 8 << 30;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Shape {
    /// Each sender sends one text to many of its members.
    Citywide,
    /// Each sender sends one text to her whole roster.
    Everyone,
    /// A desk with no members sends one text, and every organizer passes it on to her whole roster.
    PassedOn,
    /// Every notification has a text of its own.
    Personal,
    /// Many sends of 1 to 40 recipients, over two minutes.
    Trickle,
    /// Mostly small sends and a few large ones, busier by day than by night.
    Day,
    /// No sends.
    Silence,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Senders {
    /// The k-th organizer has 1/k of the first one's members, and sends in proportion.
    Zipf,
    /// All rosters are the same size.
    Equal,
    /// The first organizer sends everything.
    One,
}

#[derive(Clone, Debug, clap::Parser)]
pub struct Recipe {
    pub shape: Shape,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value = "zipf")]
    pub senders: Senders,
    #[arg(long, default_value_t = 2_000_000)]
    pub members: u32,
    #[arg(long, default_value_t = 300)]
    pub organizers: u16,
    /// The rosters that a member is on, on average. All grow alike, except a lone sender's.
    #[arg(long, default_value_t = 1.0, value_parser = overlap)]
    pub overlap: f64,
    /// [default: 30% of the members, or 5% for a day]
    #[arg(long)]
    pub notifications: Option<u32>,
    /// Spread the sends over this many seconds [default: 0, 120 for a trickle, 86400 for a day]
    #[arg(long, value_name = "SECONDS")]
    pub over: Option<u32>,
    /// A size such as 280, or a range such as 60-3000 in which small sizes are likelier.
    #[arg(long, default_value = "280", value_parser = size_range)]
    pub text_bytes: RangeInclusive<u16>,
    #[arg(long, default_value = "natural")]
    pub texts: Texts,
    /// Split each roster into standing groups, one of which its organizer's first send goes to.
    #[arg(long)]
    pub groups: bool,
    /// With --groups, send to the same people as two groups that overlap, less this many others.
    #[arg(long, value_name = "PEOPLE", requires = "groups")]
    pub two_groups_less: Option<u16>,
    /// This percentage of members read a second language, and get a text of their own.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=100))]
    pub translated_percent: u8,
    /// Each member reads one of this many languages, and gets every text but the probes' in hers.
    #[arg(long, conflicts_with_all = ["translated_percent", "texts"], value_parser = clap::value_parser!(u8).range(1..=8))]
    pub languages: Option<u8>,
    /// Merge a name, a flat and a random code into every text but the probes'.
    #[arg(long)]
    pub merge: bool,
    /// This percentage of members joined, left or changed phones after the keys were delivered.
    #[arg(long, default_value_t = 0.0, value_parser = percent)]
    pub churn_percent: f64,
    /// This percentage of phones missed the keys, and come back as the sends start.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=100))]
    pub away_percent: u8,
    /// Send everything again, with new texts, this many seconds later.
    #[arg(long, value_name = "SECONDS")]
    pub second_wave: Option<u32>,
    /// The largest organizer writes urgently to her whole roster this many seconds after the sends.
    #[arg(long, value_name = "SECONDS")]
    pub correction: Option<u32>,
    /// Leave this many seconds of quiet before the sends.
    #[arg(long, default_value_t = 0, value_name = "SECONDS")]
    pub after: u32,
    /// Members who are on many rosters [default: 1 in 2,000]
    #[arg(long)]
    pub busy_members: Option<u32>,
    /// The rosters that a busy member is on.
    #[arg(long, default_value_t = 25)]
    pub busy_rosters: u16,
    /// Add this many urgent alerts, each to one live phone.
    #[arg(long, default_value_t = 0)]
    pub probes: u16,
    /// The probes fall at random in this many seconds from the start.
    #[arg(long, default_value_t = 60, value_name = "SECONDS")]
    pub probes_over: u32,
    /// The size of their texts [default: --text-bytes]
    #[arg(long, value_parser = size_range)]
    pub probe_bytes: Option<RangeInclusive<u16>>,
    /// The probes all come from the first organizer, who is the largest or the lone sender.
    #[arg(long)]
    pub probes_by_first: bool,
    /// Kill this many relays, drawn from --relays.
    #[arg(long, default_value_t = 0)]
    pub kill: u16,
    /// Kill exactly these, counted from 0.
    #[arg(long, conflicts_with = "kill", value_delimiter = ',')]
    pub kill_relays: Vec<u16>,
    /// The killed relays answer nothing, where their hosts would send resets.
    #[arg(long)]
    pub silent: bool,
    /// They are silent, and also lose the writes that were not synced.
    #[arg(long, conflicts_with = "silent")]
    pub power_loss: bool,
    /// They lose their logs.
    #[arg(long, conflicts_with_all = ["silent", "power_loss"])]
    pub wipe: bool,
    /// They are killed in so many turns, each a second after the last has restarted.
    #[arg(long, default_value_t = 1, requires = "restart_after", value_parser = clap::value_parser!(u16).range(1..))]
    pub waves: u16,
    /// Kill the agent of the first organizer, who is the largest or the lone sender.
    #[arg(long)]
    pub kill_agent: bool,
    /// Kill the agents of this percentage of the organizers, drawn at random.
    #[arg(long, default_value_t = 0, conflicts_with = "kill_agent", value_parser = clap::value_parser!(u8).range(0..=100))]
    pub kill_agents_percent: u8,
    #[arg(long, default_value_t = 48)]
    pub relays: u16,
    /// Restart what was killed this many seconds later [default: never]
    #[arg(long, value_name = "SECONDS")]
    pub restart_after: Option<u32>,
    /// This percentage of the recipients' phones go offline, all at once.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=100))]
    pub reconnect_percent: u8,
    /// How long they are away. They come back a second after --faults-at.
    #[arg(long, default_value_t = 1, value_name = "SECONDS")]
    pub offline_for: u32,
    /// When the relays die and the phones reconnect.
    #[arg(long, default_value_t = 20, value_name = "SECONDS")]
    pub faults_at: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum RecipeError {
    #[error("there must be at least one organizer, and a member for each")]
    TooFewMembers,
    #[error("a citywide alert reaches a member once: --notifications cannot exceed --members")]
    TooManyNotifications,
    #[error("`everyone` and `passed-on` send to whole rosters, so they take no --notifications")]
    NotificationsAreFixed,
    #[error("an alert to pass on has no merged fields, so `passed-on` takes no --merge")]
    MergedToPassOn,
    #[error("--overlap is too large: a roster would need more members than there are")]
    TooMuchOverlap,
    #[error("the relays to kill must be among --relays")]
    TooManyKills,
    #[error("the workload would pass 100,000,000 roster rows or notifications, or 8 GiB of text")]
    TooLarge,
}

fn size_range(text: &str) -> Result<RangeInclusive<u16>, String> {
    let (least, most) = text.split_once('-').unwrap_or((text, text));
    match (least.parse(), most.parse()) {
        (Ok(least), Ok(most)) if 0 < least && least <= most => Ok(least..=most),
        _ => Err("expected a size from 1 to 65535, or a rising range such as 60-3000".into()),
    }
}

fn percent(text: &str) -> Result<f64, &'static str> {
    let percent = text.parse().ok().filter(|p| (0.0..=100.0).contains(p));
    percent.ok_or("expected a number from 0 to 100")
}

fn overlap(text: &str) -> Result<f64, &'static str> {
    let rosters = text.parse().ok().filter(|it| (1.0..=25.0).contains(it));
    rosters.ok_or("expected a number from 1 to 25")
}

impl Recipe {
    pub(crate) fn check(&self) -> Result<(), RecipeError> {
        let busy_rows = u64::from(self.busy_members()) * u64::from(self.busy_rosters);
        let notifications = self.notifications() as u64;
        let texts = match self.shape {
            Shape::Citywide | Shape::Everyone | Shape::PassedOn => self.organizers.into(),
            _ => notifications,
        };
        // On average a translation has under twice the bytes.
        let texts = texts * self.languages.map_or(1, |count| 2 * u64::from(count));
        let rows = (u64::from(self.members) + busy_rows).max(self.rows() as u64);
        if self.organizers == 0 || self.members < self.organizers.into() {
            Err(RecipeError::TooFewMembers)
        } else if self.shape == Shape::Citywide && notifications > self.members.into() {
            Err(RecipeError::TooManyNotifications)
        } else if matches!(self.shape, Shape::Everyone | Shape::PassedOn)
            && self.notifications.is_some()
        {
            Err(RecipeError::NotificationsAreFixed)
        } else if self.shape == Shape::PassedOn && self.merge {
            Err(RecipeError::MergedToPassOn)
        } else if self.kill > self.relays || self.kill_relays.iter().any(|it| *it >= self.relays) {
            Err(RecipeError::TooManyKills)
        } else if rows.max(notifications) > MAX_ROSTER_ROWS
            || texts * u64::from(*self.text_bytes.end()) > MAX_TEXT_BYTES_IN_ALL
        {
            Err(RecipeError::TooLarge)
        } else {
            Ok(())
        }
    }

    pub(crate) fn notifications(&self) -> usize {
        let members = self.members as usize;
        match (self.shape, self.notifications) {
            (Shape::Silence, _) => 0,
            (_, Some(notifications)) => notifications as usize,
            (Shape::Day, None) => members / 20,
            (_, None) => members * 3 / 10,
        }
    }

    /// The enrolments that `--overlap` asks for.
    pub(crate) fn rows(&self) -> usize {
        (f64::from(self.members) * self.overlap).round() as usize
    }

    pub(crate) fn busy_members(&self) -> u32 {
        let usual = self.members / MEMBERS_FOR_EACH_BUSY;
        self.busy_members.unwrap_or(usual).min(self.members)
    }

    pub(crate) fn over_ms(&self) -> u64 {
        let usual = match self.shape {
            Shape::Trickle => 120,
            Shape::Day => 86_400,
            _ => 0,
        };
        u64::from(self.over.unwrap_or(usual)) * 1000
    }

    /// Each organizer has a member at least. A lone sender has enough for the default surge.
    pub(crate) fn roster_sizes(&self) -> Vec<usize> {
        let organizers = usize::from(self.organizers);
        let weights: Vec<f64> = (1..=organizers)
            .map(|rank| match self.senders {
                Senders::Equal => 1.0,
                Senders::Zipf | Senders::One => 1.0 / rank as f64,
            })
            .collect();
        let spare = self.members as usize - organizers;
        let mut sizes = apportion(spare, &weights);
        let surge = (self.members as usize * 3 / 10).max(self.notifications());
        if self.senders == Senders::One && sizes[0] < surge {
            sizes = vec![surge.saturating_sub(1).min(spare)];
            sizes.extend(apportion(spare - sizes[0], &weights[1..]));
        }
        sizes.iter().map(|size| size + 1).collect()
    }
}

/// Splits `total` in proportion to the weights, exactly.
pub(crate) fn apportion(total: usize, weights: &[f64]) -> Vec<usize> {
    let sum: f64 = weights.iter().sum();
    let (mut running, mut given) = (0.0, 0);
    let fraction = |weight: &f64| {
        running += weight;
        let before = given;
        given = (total as f64 * running / sum).round() as usize;
        given - before
    };
    weights.iter().map(fraction).collect()
}
