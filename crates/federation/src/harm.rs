//! What new versions would spoil: a shard that has a majority, or a key that is shut out.
//!
//! It looks at the versions and not at the command, so it holds for every change, and for what was
//! signed offline and is published days later.

use std::collections::BTreeSet;

use lantern_protocol::{Directory, PublicKey, RelayId, Round, Shard};

use crate::doubt::Doubt;
use crate::survey::Survey;
use crate::timeline::Timeline;

/// How long a newcomer takes to copy a shard and vote. Either extreme may be the one that does harm.
const HANDOVERS_MS: [u64; 2] = [0, 600_000];

/// The shards that `after` stops, and that `before` would not, if no relay starts or dies.
pub fn stopped_shards(survey: &Survey, before: &Timeline, after: &Timeline) -> Option<Doubt> {
    let now = survey.round();
    let moments = after.moments(now.next());
    let is_harmed = |shard: Shard, handover_ms: u64| {
        let forecast = || Forecast::new(survey, before.at(now), shard, handover_ms);
        let [without, with] = [before, after].map(|timeline| {
            let mut forecast = forecast();
            (timeline.0.iter().skip(before.0.len())).for_each(|new| forecast.repair(new));
            Vec::from_iter(
                moments
                    .iter()
                    .map(|round| forecast.reach(timeline.at(*round))),
            )
        });
        let today = forecast().state(before.at(now));
        (without.into_iter().zip(with)).any(|(without, with)| with < without.min(today))
    };
    let shards = before.at(now).settings.all_shards();
    let shards =
        Vec::from_iter(shards.filter(|it| HANDOVERS_MS.iter().any(|ms| is_harmed(*it, *ms))));
    let silent = survey.answers.keys().filter(|it| survey.is_silent(**it));
    let silent = Vec::from_iter(
        silent
            .copied()
            .filter(|it| before.at(now).relay(*it).is_some()),
    );
    (!shards.is_empty()).then_some(Doubt::StopsShards { shards, silent })
}

/// A key that `after` lists in some round from `from` on, though it should be `shut_out` then.
pub fn returning_key(
    after: &Timeline,
    from: Round,
    shut_out: impl Fn(Round) -> BTreeSet<PublicKey>,
) -> Option<Doubt> {
    after.moments(from).into_iter().find_map(|round| {
        let (out, listed) = (shut_out(round), after.at(round));
        let is_out = |key: PublicKey| out.contains(&key);
        let organizer = listed.organizers.iter().find(|it| is_out(it.card.signing));
        let relay = listed.relays.iter().find(|it| is_out(it.card.signing));
        let organizer = organizer.map(|it| format!("organizer {}, {}", it.id, it.name));
        let relay = || relay.map(|it| format!("relay {}, of {}", it.id, it.cooperative));
        organizer.or_else(relay).map(Doubt::ListsAgain)
    })
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    /// Most of its voters have left, so starting a relay would not help.
    Lost,
    NoMajority,
    NoPages,
    Going,
}

/// One shard's voters, as the versions to come hand it over.
struct Forecast<'a> {
    survey: &'a Survey,
    today: &'a Directory,
    shard: Shard,
    voters: Vec<RelayId>,
    /// Those of them that have the log.
    sound: BTreeSet<RelayId>,
    /// The version that they are handing over to.
    handing_to: &'a Directory,
    handover_ms: u64,
}

impl<'a> Forecast<'a> {
    fn new(survey: &'a Survey, today: &'a Directory, shard: Shard, handover_ms: u64) -> Self {
        let listed = today.replicas(shard);
        let reports = listed.iter().filter_map(|it| survey.replica(*it, shard));
        let known = reports.filter(|it| !it.voters.is_empty());
        let best = known.max_by_key(|it| (it.keeps_up(), it.last_round));
        let voters = best.map_or(listed, |it| &it.voters).to_vec();
        let is_sound = |it: &RelayId| survey.replica(*it, shard).is_none_or(|it| it.is_sound());
        Self {
            sound: voters.iter().copied().filter(is_sound).collect(),
            handing_to: today,
            handover_ms,
            survey,
            today,
            shard,
            voters,
        }
    }

    /// A repair names its voters outright, as soon as it is known.
    fn repair(&mut self, by: &Directory) {
        if by.repairs.iter().any(|it| it.shard == self.shard) {
            self.voters = by.replicas(self.shard).to_vec();
            let lacking = self
                .voters
                .iter()
                .filter(|it| !self.sound.contains(it) || !self.is_up(by, **it));
            if self.voters.iter().all(|it| self.is_up(by, *it))
                || 2 * lacking.count() < self.voters.len()
            {
                self.sound.extend(&self.voters);
            }
        }
    }

    /// A relay that is yet to be listed is taken on trust. One that has left has no vote.
    fn is_up(&self, directory: &Directory, relay: RelayId) -> bool {
        let is_new = self.today.relay(relay).is_none();
        directory.relay(relay).is_some() && (is_new || !self.survey.is_silent(relay))
    }

    fn state(&self, directory: &Directory) -> State {
        let is_up = |relay: &&RelayId| self.is_up(directory, **relay);
        let voting = self
            .voters
            .iter()
            .filter(is_up)
            .filter(|it| self.sound.contains(it));
        let signing = directory.replicas(self.shard).iter().filter(is_up);
        let listed = self
            .voters
            .iter()
            .filter(|it| directory.relay(**it).is_some());
        if listed.count() <= self.voters.len() / 2 {
            State::Lost
        } else if voting.count() <= self.voters.len() / 2 {
            State::NoMajority
        } else if signing.count() < directory.settings.majority() {
            State::NoPages
        } else {
            State::Going
        }
    }

    /// Goes on to the time of `directory`.
    fn reach(&mut self, directory: &'a Directory) -> State {
        let (was, wanted) = (self.handing_to, self.handing_to.replicas(self.shard));
        let [since_ms, until_ms] =
            [was, directory].map(|it| it.settings.round_start_ms(it.activation));
        let is_ready = |it: &RelayId| self.voters.contains(it) || self.is_up(was, *it);
        if until_ms.saturating_sub(since_ms.max(self.survey.now_ms())) >= self.handover_ms
            && self.state(was) > State::NoMajority
            && wanted.iter().all(is_ready)
        {
            self.voters = wanted.to_vec();
            self.sound.extend(wanted);
        }
        if directory.replicas(self.shard) != wanted {
            self.handing_to = directory;
        }
        self.state(directory)
    }
}
