//! Asking the running relays how they are, and which directories they hold.
//!
//! A relay is believed about itself. Directories are believed only for their signatures.

use std::collections::BTreeMap;

use lantern_protocol::{
    Directories, Directory, Hash, RelayEntry, RelayId, Round, Shard, SignedDirectory,
};
use serde::{Deserialize, Serialize};

use crate::error::Error;
use crate::network::{self, Connection, Network, ReplicaReport, Report, Unheard};

/// Less than this between the clocks is not worth a word.
const CLOCK_TOLERANCE_MS: u64 = 5000;

#[derive(Debug)]
pub struct Answer {
    pub report: Report,
    /// How far the relay's clock is ahead of this machine's.
    pub ahead_ms: i64,
    /// The number and id of the newest version that it holds.
    pub newest: (u32, Hash),
}

/// A version that every shard's pages have reached. That stays true, so it can be carried to a key that is offline.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Reached {
    pub version: u32,
    pub id: Hash,
    /// No page that names an older version is from a later round.
    by: Option<Round>,
}

pub struct Survey {
    /// The folder's versions, or the relays' if those go further or more relays hold them.
    pub directories: Directories,
    /// From every relay that is listed now or will be.
    pub answers: BTreeMap<RelayId, Result<Answer, Unheard>>,
    /// What an earlier survey found, if this one asks nobody.
    pub(crate) noted: Option<Reached>,
    /// By this machine's clock.
    began_ms: u64,
    ended_ms: u64,
}

impl Survey {
    /// Asks nobody.
    pub fn offline(directories: Directories, now_ms: u64) -> Self {
        Self {
            directories,
            answers: BTreeMap::new(),
            noted: None,
            began_ms: now_ms,
            ended_ms: now_ms,
        }
    }

    pub fn take(directories: Directories, network: &dyn Network) -> Self {
        let mut survey = Self::offline(directories, network.now_ms());
        let mut asked: Vec<RelayEntry> = Vec::new();
        // Versions that the folder lacks may list relays that it does not know.
        loop {
            let mut relays = survey.relays();
            relays.retain(|relay| !asked.contains(relay));
            if relays.is_empty() {
                return survey;
            }
            let answers = network::each(network, &relays, |relay| ask(relay, network));
            for (relay, answer) in relays.iter().zip(answers) {
                if answer.is_ok() || survey.answer(relay.id).is_none() {
                    survey.answers.insert(relay.id, answer);
                }
            }
            asked.extend(relays);
            survey.follow_relays(&asked, network);
            survey.ended_ms = network.now_ms();
        }
    }

    /// The relays that are listed now or will be, once for each address.
    pub fn relays(&self) -> Vec<RelayEntry> {
        let coming = self.directories.current_and_coming(self.now_ms());
        let mut relays = Vec::from_iter(coming.flat_map(|it| it.relays.iter().cloned()));
        relays.sort_by_key(|relay| relay.id);
        relays.dedup_by(|a, b| (a.id, &a.public_address) == (b.id, &b.public_address));
        relays
    }

    pub fn is_online(&self) -> bool {
        !self.answers.is_empty()
    }

    pub fn answer(&self, relay: RelayId) -> Option<&Answer> {
        self.answers.get(&relay)?.as_ref().ok()
    }

    /// Whether it was asked and did not answer, though others did.
    pub fn is_silent(&self, relay: RelayId) -> bool {
        self.answers.get(&relay).is_some_and(Result::is_err) && self.answered().next().is_some()
    }

    /// The newest of the versions that some relay holds. `None` if none was heard.
    pub fn published(&self) -> Option<u32> {
        let known = self.answered().filter(|it| it.agrees(&self.directories));
        known.map(|answer| answer.newest.0).max()
    }

    pub fn answered(&self) -> impl Iterator<Item = &Answer> {
        self.answers.values().flatten()
    }

    pub fn replica(&self, relay: RelayId, shard: Shard) -> Option<&ReplicaReport> {
        let replicas = &self.answer(relay)?.report.shards;
        replicas.iter().find(|replica| replica.shard == shard)
    }

    /// Whether the relay has left the directory, or is silent and on its way out.
    pub fn is_gone(&self, relay: RelayId) -> bool {
        self.answer(relay).is_none() && self.in_force().relay(relay).is_none_or(|it| it.retiring)
    }

    /// Whether the shard has stopped for want of relays that are gone, so that it can vote no successor in.
    pub fn is_stranded(&self, shard: Shard) -> bool {
        self.needing_the_gone(shard)
            .is_some_and(|it| !it.keeps_up())
    }

    /// The shard's newest report, if its voters have no majority without those that are gone.
    pub(crate) fn needing_the_gone(&self, shard: Shard) -> Option<&ReplicaReport> {
        let reports = self
            .answers
            .keys()
            .filter_map(|it| self.replica(*it, shard));
        let newest = reports
            .filter(|it| !it.voters.is_empty())
            .max_by_key(|it| it.last_round);
        let lacks_a_majority = |voters: &[RelayId]| {
            let gone = voters.iter().filter(|it| self.is_gone(**it)).count();
            gone > 0 && 2 * gone >= voters.len()
        };
        newest.filter(|it| lacks_a_majority(&it.voters) || lacks_a_majority(&it.outgoing))
    }

    /// How far the relays' time is ahead of this machine's: the median of their clocks. Between two
    /// in the middle it is the one nearer to the newest round, or with no pages, to this machine's.
    fn offset_ms(&self) -> i64 {
        let mut offsets = Vec::from_iter(self.answered().map(|answer| answer.ahead_ms));
        offsets.sort_unstable();
        let Some(&upper) = offsets.get(offsets.len() / 2) else {
            return 0;
        };
        let settings = &self.directories.latest().settings;
        let newest_ms = self.newest_round().map(|it| settings.round_start_ms(it));
        let distance = |offset: &i64| {
            let theirs_ms = self.ended_ms.saturating_add_signed(*offset);
            theirs_ms.abs_diff(newest_ms.unwrap_or(self.ended_ms))
        };
        std::cmp::min_by_key(offsets[(offsets.len() - 1) / 2], upper, distance)
    }

    /// The newest round that any shard has committed, on the word of two replicas if it has two.
    fn newest_round(&self) -> Option<Round> {
        let mut rounds: BTreeMap<Shard, Vec<Round>> = BTreeMap::new();
        for replica in self.answered().flat_map(|it| &it.report.shards) {
            (rounds.entry(replica.shard).or_default()).extend(replica.last_round);
        }
        let vouched = |mut rounds: Vec<Round>| {
            rounds.sort_unstable();
            rounds.get(rounds.len().saturating_sub(2)).copied()
        };
        rounds.into_values().filter_map(vouched).max()
    }

    /// The round after the last from which a shard went back. One replica's word is enough: a lie only puts
    /// off the closing of a version, and to close it too soon would cut phones off for good.
    fn round_after_future_pages(&self) -> Option<Round> {
        let replicas = self.answered().flat_map(|it| &it.report.shards);
        let ahead = replicas.filter(|it| it.latest_round > it.last_round);
        ahead
            .filter_map(|it| Some(Round(it.latest_round?.0.saturating_add(1))))
            .max()
    }

    pub fn has_relays_time(&self) -> bool {
        self.answered().next().is_some()
    }

    /// The same, if it is enough to tell her of.
    pub fn clock_error_ms(&self) -> Option<i64> {
        Some(self.offset_ms()).filter(|it| it.unsigned_abs() > CLOCK_TOLERANCE_MS)
    }

    /// The relays' time when the survey ended, which is the one by which versions take effect.
    pub fn now_ms(&self) -> u64 {
        self.ended_ms.saturating_add_signed(self.offset_ms())
    }

    /// The relays' time before any of them was asked.
    pub fn began_ms(&self) -> u64 {
        self.began_ms.saturating_add_signed(self.offset_ms())
    }

    pub fn round(&self) -> Round {
        self.directories.latest().settings.round_at(self.now_ms())
    }

    /// The first round that starts more than `delay_s` from now.
    pub fn round_in(&self, delay_s: u32) -> Round {
        let then_ms = self.now_ms() + u64::from(delay_s) * 1000;
        self.directories.latest().settings.round_at(then_ms).next()
    }

    pub fn in_force(&self) -> &SignedDirectory {
        self.directories.at_time(self.now_ms())
    }

    /// The newest version that every shard's pages have reached, on the word of a majority of its
    /// replicas. No later page names an older one.
    fn version_of_pages(&self) -> Option<u32> {
        let directory: &Directory = self.in_force();
        let reached = |shard| {
            let replicas = directory.replicas(shard).iter();
            let reports = replicas.filter_map(|relay| self.replica(*relay, shard));
            // Only one that holds every page knows of any from the future.
            reports.clone().find(|it| it.holds_every_page())?;
            let named = reports.filter_map(|it| it.page_directory);
            let mut named = Vec::from_iter(named);
            named.sort_unstable();
            named
                .into_iter()
                .nth_back(directory.settings.majority() - 1)
        };
        let oldest = directory.settings.all_shards().map(reached).min()?;
        oldest.filter(|version| *version <= directory.version)
    }

    pub(crate) fn reached(&self) -> Option<Reached> {
        let id_of = |version| self.directories.version(version).map(|it| it.id());
        let Some(version) = self.version_of_pages() else {
            return self.noted.filter(|it| id_of(it.version) == Some(it.id));
        };
        Some(Reached {
            version,
            id: id_of(version)?,
            by: self.newest_round().max(self.round_after_future_pages()),
        })
    }

    /// The version from which to close older ones, if one of those has fewer replicas or one that `next`
    /// does not list, and the pages are known to have left it behind before `next` takes effect.
    pub(crate) fn closable(&self, next: &Directory) -> Option<u32> {
        let reached = self.reached().filter(|it| it.by < Some(next.activation))?;
        (self.leaves_open(next, reached.version)).then_some(reached.version)
    }

    /// Whether, under `next`, a version before `reached` lets former relays certify pages, or too few.
    pub fn leaves_open(&self, next: &Directory, reached: u32) -> bool {
        let open = next.oldest_named.unwrap_or(1)..reached;
        let is_outgrown = |it: &SignedDirectory| {
            // A void plan can be named only from its own time, when the plan that took its place is in force.
            let (then, replicas): (&Directory, _) = match self.directories.at(it.activation) {
                plan if plan.activation > next.activation => (plan, plan.settings.replicas),
                _ => (
                    next,
                    next.settings
                        .replicas
                        .min(self.in_force().settings.replicas),
                ),
            };
            it.settings.replicas < replicas
                || it
                    .shards
                    .iter()
                    .flatten()
                    .any(|relay| then.relay(*relay).is_none())
        };
        let mut open = open.filter_map(|version| self.directories.version(version));
        open.any(is_outgrown)
    }

    /// How many relays hold `version` as `directories` has it.
    pub fn holders(&self, directories: &Directories, version: u32) -> usize {
        let holds = |answer: &&Answer| answer.newest.0 >= version && answer.agrees(directories);
        self.answered().filter(holds).count()
    }

    fn follow_relays(&mut self, relays: &[RelayEntry], network: &dyn Network) {
        for relay in relays {
            let unknown = (self.answer(relay.id)).is_some_and(|it| !it.agrees(&self.directories));
            if unknown
                && let Ok(theirs) = history(&mut *network.dial(relay), Some(&self.directories))
            {
                let parted = common(&theirs, &self.directories) + 1;
                if self.holders(&theirs, parted) > self.holders(&self.directories, parted) {
                    self.directories = theirs;
                }
            }
        }
    }
}

impl Answer {
    /// Whether the relay holds nothing but versions of `directories`.
    pub fn agrees(&self, directories: &Directories) -> bool {
        let (version, id) = self.newest;
        directories.version(version).is_some_and(|it| it.id() == id)
    }
}

/// The last version up to which the two histories are one.
pub fn common(one: &Directories, other: &Directories) -> u32 {
    let pairs = one.iter().zip(other.iter());
    pairs.take_while(|(a, b)| a.id() == b.id()).count() as u32
}

/// Every version that the relay holds. With `known`, it must start as that does, and only what
/// differs is fetched.
pub fn history(
    relay: &mut dyn Connection,
    known: Option<&Directories>,
) -> Result<Directories, Error> {
    let newest = relay.directory(None)?.version;
    let mut fetch = |version: u32| match relay.directory(Some(version))? {
        directory if directory.version == version => Ok(directory),
        _ => Err(Unheard("it sent the wrong version".into())),
    };
    let mut history = match known {
        None => Directories::new(fetch(1)?)?,
        Some(known) => {
            let mut shared = Vec::from_iter(known.iter().take(newest as usize).cloned());
            while let Some(last) = shared.last()
                && fetch(last.version)?.id() != last.id()
            {
                shared.pop();
            }
            Directories::from_versions(shared.into_iter().map(Ok))?
        }
    };
    for version in history.latest().version + 1..=newest {
        history.add(fetch(version)?)?;
    }
    Ok(history)
}

fn ask(relay: &mut dyn Connection, network: &dyn Network) -> Result<Answer, Unheard> {
    let report = relay.report()?;
    let ahead_ms = report.clock_ms.checked_signed_diff(network.now_ms());
    let newest = relay.directory(None)?;
    Ok(Answer {
        report,
        ahead_ms: ahead_ms.ok_or(Unheard("its clock is absurd".into()))?,
        newest: (newest.version, newest.id()),
    })
}
