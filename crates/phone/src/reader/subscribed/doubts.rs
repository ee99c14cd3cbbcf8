//! What has gone wrong with which replicas, and so whom to ask next.
//!
//! Little of it names a culprit. A failed check says that one of those who answered has lied, and a
//! front's word that a partner is silent says that one of the two is at fault, or the link between them.
//! So the phone ranks every choice of front and partners by how well it avoids all of that.

use super::patience::RECENT_MS;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::RelayId;
use lantern_subscription::{KeyId, SignedKey};

pub(in crate::reader) const MAY_BE_FAULTY: usize = 2;
/// How long a failed check counts against those who answered.
const WRONG_MS: u64 = 3_600_000;
/// How long a partner that some front did not hear comes after the others.
const DOUBTED_MS: u64 = 180_000;
/// How long that front is not given it at all, unless it has been away since.
const BARRED_MS: u64 = 20_000;

/// The replicas that hold the shares of one sharing.
pub(super) type Team = BTreeSet<RelayId>;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Teams {
    /// Of so many, who can also be asked directly.
    Majorities(usize),
    /// A front and one partner.
    Pairs,
}

impl Teams {
    pub fn size(self) -> usize {
        match self {
            Self::Majorities(shares) => shares,
            Self::Pairs => 2,
        }
    }
}

/// Some candidates, with a bit for each place in the phone's order.
type Places = u32;

/// What speaks against a team. Less is better.
struct Rated {
    team: Places,
    /// When its check failed, if that was just now. An old lie must not outweigh who is silent today.
    just_wrong_ms: Option<u64>,
    /// The doubts about its members, and then when its check failed and the suspects that it leaves out.
    risk: (usize, (Option<u64>, Reverse<u32>)),
    luck: u64,
}

/// A replica, as the phone finds it now.
pub(super) struct Candidate {
    pub id: RelayId,
    pub cooperative: String,
    /// When it may be asked again, if that is still to come, and else 0.
    pub rests_until_ms: u64,
    /// A dial to it is taking long.
    pub is_slow: bool,
    /// It says that it lacks a page which is owed.
    pub is_behind: bool,
    /// It has failed the phone lately.
    pub has_failed: bool,
    /// How many of the phone's other subscriptions have it as their front.
    pub load: usize,
    /// Decides among partners that are otherwise alike.
    pub draw: u32,
    /// How often it has been dropped for an encrypted answer.
    pub strikes: usize,
    /// Those with whom it has failed an audit.
    pub accomplices: Vec<RelayId>,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Plan {
    /// `None` if each is asked directly.
    pub front: Option<RelayId>,
    pub team: Team,
    /// Not before this.
    pub at_ms: u64,
}

#[derive(Default)]
pub(super) struct Doubts {
    /// Oldest first.
    wrong: Vec<(Team, u64)>,
    /// By front: how many checks have failed there, and when the last did.
    wrong_fronts: BTreeMap<RelayId, (usize, u64)>,
    /// By front and partner: when the one did not hear the other, and when it may be tried again.
    unheard: BTreeMap<(RelayId, RelayId), (u64, u64)>,
    /// By front and partner: the key that the one last offered for the other.
    offered: BTreeMap<(RelayId, RelayId), KeyId>,
}

impl Doubts {
    pub fn failed_check(&mut self, plan: &Plan, now_ms: u64) {
        self.wrong.retain(|(it, _)| *it != plan.team);
        self.wrong.push((plan.team.clone(), now_ms));
        if let Some(front) = plan.front {
            let (count, at_ms) = self.wrong_fronts.entry(front).or_default();
            (*count, *at_ms) = (*count + 1, now_ms);
        }
    }

    /// A front can spoil the answer of any team. Its first failure is let off, since that may be a
    /// partner's lie, and each further front sees her address.
    fn repeated_failures(&self, front: RelayId) -> usize {
        (self.wrong_fronts.get(&front)).map_or(0, |(count, _)| count - 1)
    }

    pub fn not_heard(&mut self, front: RelayId, partner: RelayId, now_ms: u64) {
        self.unheard
            .insert((front, partner), (now_ms, now_ms + BARRED_MS));
    }

    /// It comes after the others, and that front may still be given it.
    pub fn was_busy(&mut self, front: RelayId, partner: RelayId, now_ms: u64) {
        self.unheard.entry((front, partner)).or_default().0 = now_ms;
    }

    /// A partner that a front offers again, or with a new key, is back from whatever made it silent.
    pub fn note_keys(&mut self, front: RelayId, replicas: &[RelayId], keys: &[SignedKey]) {
        for &partner in replicas {
            let key = keys
                .iter()
                .find(|it| it.relay == partner)
                .map(SignedKey::id);
            let before = self.offered.remove(&(front, partner));
            self.offered.extend(key.map(|it| ((front, partner), it)));
            if key.is_some() && key != before {
                self.unheard
                    .entry((front, partner))
                    .and_modify(|(_, until_ms)| *until_ms = 0);
            }
        }
    }

    /// It has restarted, so the fronts that did not hear it were right.
    pub fn forget_silence(&mut self, partner: RelayId) {
        self.unheard.retain(|quarrel, _| quarrel.1 != partner);
    }

    pub fn forget_old(&mut self, now_ms: u64) {
        self.wrong.retain(|(_, at_ms)| now_ms < at_ms + WRONG_MS);
        (self.wrong_fronts).retain(|_, (_, at_ms)| now_ms < *at_ms + WRONG_MS);
        (self.unheard).retain(|_, (at_ms, until_ms)| now_ms < (*at_ms + DOUBTED_MS).max(*until_ms));
    }

    /// Whether any front has lately failed to hear a partner.
    pub fn has_quarrels(&self) -> bool {
        !self.unheard.is_empty()
    }

    pub fn is_barred(&self, front: RelayId, partner: RelayId, now_ms: u64) -> bool {
        (self.unheard.get(&(front, partner))).is_some_and(|(_, until_ms)| now_ms < *until_ms)
    }

    /// A front that accuses many is more likely at fault than any of them.
    fn doubt(&self, it: &Candidate, now_ms: u64) -> usize {
        let quarrels = self
            .unheard
            .keys()
            .filter(|(front, partner)| [*front, *partner].contains(&it.id));
        4 * usize::from(
            it.rests_until_ms > 0 || it.is_behind || self.was_just_silent(it.id, now_ms),
        ) + 2 * usize::from(it.has_failed || it.is_slow)
            + 3 * it.strikes
            + quarrels.count()
    }

    /// On the word of a front that names no more than can be faulty.
    fn was_just_silent(&self, partner: RelayId, now_ms: u64) -> bool {
        let fresh = (self.unheard.iter()).filter(|(_, (at_ms, _))| now_ms < at_ms + RECENT_MS);
        let fresh = fresh.map(|(quarrel, _)| *quarrel);
        let named_by = |front| fresh.clone().filter(|it| it.0 == front).count();
        (fresh.clone()).any(|(front, named)| named == partner && named_by(front) <= MAY_BE_FAULTY)
    }

    /// Those of whom one alone could have made the latest checks fail, and who are in all `others`.
    pub fn suspects(&self, others: &[Plan]) -> Team {
        let mut teams = self.wrong.iter().rev().map(|(team, _)| team);
        let latest = teams.next().cloned().unwrap_or_default();
        let narrow = |so_far: Team, team: &Team| match so_far.is_disjoint(team) {
            true => so_far,
            false => &so_far & team,
        };
        (others.iter()).fold(teams.fold(latest, narrow), |so_far, plan| {
            &so_far & &plan.team
        })
    }

    /// For each replica as the front, those that it may not be given.
    fn bars(&self, replicas: &[Candidate], now_ms: u64) -> Vec<Places> {
        let barred =
            |front: &Candidate| places(replicas, |it| self.is_barred(front.id, it.id, now_ms));
        replicas.iter().map(barred).collect()
    }

    /// The fronts that have said that they lack partners.
    pub fn stranded(&self, replicas: &[Candidate], shares: usize, now_ms: u64) -> usize {
        let bars = self
            .bars(replicas, now_ms)
            .into_iter()
            .filter(|it| *it != 0);
        bars.filter(|barred| {
            teams(replicas, shares)
                .iter()
                .all(|team| team & barred != 0)
        })
        .count()
    }

    /// The best way to ask, beside the sharings that are `trying`. `replicas` are in the phone's order.
    pub fn plan(
        &self,
        replicas: &[Candidate],
        kind: Teams,
        trying: &[Plan],
        now_ms: u64,
    ) -> Option<Plan> {
        let teams = self.rate(replicas, kind.size(), trying, now_ms);
        let bars = self.bars(replicas, now_ms);
        let choices = (replicas.iter().enumerate())
            .filter_map(|(place, front)| Some((place, front, best_at(&teams, place, &bars)?)));
        let choices = Vec::from_iter(choices);
        let ids = |team| members(replicas, team).map(|it| it.id).collect();
        // Asking directly shows her address to all, so it takes more than one front's word.
        let has_front = choices
            .iter()
            .any(|(_, it, _)| !it.has_failed && !it.is_slow);
        if kind != Teams::Pairs && !has_front && replicas.len() > choices.len() + 1 {
            let rest_ms = |team| {
                members(replicas, team)
                    .map(|it| it.rests_until_ms)
                    .max()
                    .unwrap_or(0)
            };
            let best = teams.iter().min_by_key(|it| {
                let slow = members(replicas, it.team).filter(|it| it.is_slow).count();
                let failed = members(replicas, it.team)
                    .filter(|it| it.has_failed)
                    .count();
                (
                    it.just_wrong_ms,
                    slow,
                    rest_ms(it.team),
                    failed,
                    it.risk.1,
                    it.luck,
                )
            })?;
            return Some(Plan {
                front: None,
                team: ids(best.team),
                at_ms: rest_ms(best.team),
            });
        }
        let (_, front, best) = choices.into_iter().min_by_key(|(place, front, it)| {
            let is_tried = trying.iter().any(|it| it.front == Some(front.id));
            let reach = (front.is_slow, front.rests_until_ms, front.is_behind);
            (
                reach,
                self.repeated_failures(front.id),
                it.just_wrong_ms,
                is_tried,
                it.risk,
                front.load,
                *place,
            )
        })?;
        Some(Plan {
            front: Some(front.id),
            team: ids(best.team),
            at_ms: front.rests_until_ms,
        })
    }

    /// The best pair with this front, unless that has failed her too.
    pub fn plan_at(&self, replicas: &[Candidate], front: RelayId, now_ms: u64) -> Option<Plan> {
        let is_sound = |it: &Candidate| it.id == front && !it.has_failed && !it.is_slow;
        let place = replicas.iter().position(is_sound)?;
        let teams = self.rate(replicas, Teams::Pairs.size(), &[], now_ms);
        let best = best_at(&teams, place, &self.bars(replicas, now_ms))?;
        Some(Plan {
            front: Some(front),
            team: members(replicas, best.team).map(|it| it.id).collect(),
            at_ms: 0,
        })
    }

    fn rate(
        &self,
        replicas: &[Candidate],
        shares: usize,
        trying: &[Plan],
        now_ms: u64,
    ) -> Vec<Rated> {
        let of = |team: &Team| places(replicas, |it| team.contains(&it.id));
        let suspects = of(&self.suspects(trying));
        let doubts = Vec::from_iter(replicas.iter().map(|it| self.doubt(it, now_ms)));
        let wrong = BTreeMap::from_iter(self.wrong.iter().map(|(team, at_ms)| (of(team), *at_ms)));
        let rated = |team: Places| {
            let (wrong_ms, left_out) = (wrong.get(&team).copied(), (suspects & !team).count_ones());
            Rated {
                team,
                just_wrong_ms: wrong_ms.filter(|at_ms| now_ms < at_ms + RECENT_MS),
                risk: (members(&doubts, team).sum(), (wrong_ms, Reverse(left_out))),
                luck: members(replicas, team).map(|it| u64::from(it.draw)).sum(),
            }
        };
        teams(replicas, shares).into_iter().map(rated).collect()
    }

    /// Those who could take a partner's place at this front, best first.
    pub fn stand_ins(&self, replicas: &[Candidate], front: RelayId, now_ms: u64) -> Vec<RelayId> {
        let suspects = self.suspects(&[]);
        let mut open = Vec::from_iter(
            replicas
                .iter()
                .filter(|it| !self.is_barred(front, it.id, now_ms)),
        );
        open.sort_by_key(|it| (self.doubt(it, now_ms), suspects.contains(&it.id), it.draw));
        open.into_iter().map(|it| it.id).collect()
    }
}

/// For the front in this place.
fn best_at<'a>(teams: &'a [Rated], place: usize, bars: &[Places]) -> Option<&'a Rated> {
    let serves = |it: &&Rated| it.team >> place & 1 == 1 && it.team & bars[place] == 0;
    (teams.iter().filter(serves)).min_by_key(|it| (it.just_wrong_ms, it.risk, it.luck))
}

/// Every choice of so many replicas of different cooperatives. A shard has at most seven. Two
/// who have failed an audit are not in one, unless no other is left.
fn teams(replicas: &[Candidate], shares: usize) -> Vec<Places> {
    let fellows = |one: &Candidate| places(replicas, |it| it.cooperative == one.cooperative);
    let fellows = Vec::from_iter(replicas.iter().map(fellows));
    let accomplices = |one: &Candidate| places(replicas, |it| one.accomplices.contains(&it.id));
    let accomplices = Vec::from_iter(replicas.iter().map(accomplices));
    let is_sound = |team: &Places| members(&accomplices, *team).all(|it| it & team == 0);
    let mut all = Vec::with_capacity(1 << replicas.len());
    all.extend((0..1 << replicas.len()).filter(|team: &Places| {
        team.count_ones() as usize == shares
            && members(&fellows, *team).all(|it| (it & team).count_ones() == 1)
    }));
    if all.iter().any(is_sound) {
        all.retain(is_sound);
    }
    all
}

fn places(replicas: &[Candidate], is_in: impl Fn(&Candidate) -> bool) -> Places {
    (replicas.iter().rev()).fold(0, |later, it| later << 1 | Places::from(is_in(it)))
}

fn members<T>(all: &[T], places: Places) -> impl Iterator<Item = &T> {
    (all.iter().enumerate()).filter_map(move |(place, it)| (places >> place & 1 == 1).then_some(it))
}
