//! The gate that a starting replica passes before it votes or acknowledges.
//!
//! Raft assumes that a disk remembers every vote and acknowledgement. Ours may be old, empty or
//! damaged, and an old one looks like a current one. Two mechanisms stand in for that memory.
//!
//! * **The survey** covers promises that others have already acted on. The replica collects
//!   [`Report`]s until every majority must contain a truthful one, and takes the highest term and
//!   log position among them as its [`Floor`]. It then votes as if its own log reached the floor,
//!   and stands for election only once it does.
//! * **[Incarnations](crate::starts)** cover promises still in flight. Every message names the newest start of
//!   each replica that its sender knows. A quorum that counts a forgotten promise also counts a
//!   surveyed replica, which either reported the outcome or tells the counter to discard the
//!   promise. These are the crash vectors of Michael, Ports, Sharma and Szekeres, "Recovering
//!   Shared Objects Without Stable Storage" (DISC 2017).

use std::collections::BTreeMap;

use lantern_protocol::{Hash, RelayId, Round, Stretch};
use serde::{Deserialize, Serialize};

use crate::membership::{Membership, majority};
use crate::position::Position;

/// How long a survey waits for the last replica before it assumes that at most one disk is bad.
/// It is also longer than pings take to bring a directory.
pub(crate) const SURVEY_WAIT_MS: u64 = 3_000;

/// How far a replica's account of its own log can be trusted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Trust {
    /// The disk was found empty, damaged or copied.
    #[default]
    Lost = 0,
    /// The disk looks intact, and may still be an old one.
    Unproven = 2,
    /// The log has reached a surveyed floor, and has lost nothing since.
    Sound = 3,
    /// It counts as lost, but is no reason for a repair. Either its last write has sectors of zeros, as a
    /// power cut leaves, or a repair has been signed since its loss.
    // Logs store a variant's place in this list, and the numbers give the order.
    Excused = 1,
}

impl Trust {
    pub fn looks_intact(self) -> bool {
        self >= Self::Unproven
    }
}

/// What a replica tells its peers about itself, every second and whenever asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub trust: Trust,
    /// Its disk was in doubt at its start, and it has not passed the gate since. No peer can cause that.
    pub may_have_forgotten: bool,
    /// Its disk looked lost at its start, and it has had no leader since. It may have passed the gate.
    pub began_as_copy: bool,
    pub term: u64,
    pub last: Position,
    pub commit: Position,
    /// The sender leads and has committed in its own term, so its log holds every served page.
    pub leading: bool,
    /// As of `commit`. Has no voters on an empty disk.
    pub membership: Membership,
    /// The next page number if the whole log were committed.
    pub pages_logged: u64,
    /// One past the highest certified page held.
    pub pages_archived: u64,
    /// The round of that page.
    pub certified_round: Option<Round>,
    /// Later rounds in the log that are from before a revocation, for a peer that is sent them late.
    pub rounds_held: Vec<Hash>,
    /// Whether the archive has been searched for holes, and those that peers could fill filled.
    pub swept: bool,
    /// Whether it holds every page, so that nobody else's copy is needed.
    pub complete: bool,
    /// Its clock is off, it has resigned or it reaches no majority, so it leads only if nobody else can.
    pub reluctant: bool,
    /// The leaders under which it has lately seen no page for too long.
    pub passed_over: Vec<RelayId>,
    /// How long its disk takes for a sync.
    pub sync_ms: u64,
    /// How slow its relay's processor is.
    pub stretch: Stretch,
    /// For how much of the last seconds that has kept something waiting.
    pub behind_percent: u8,
    pub leader: Option<RelayId>,
    /// To whom it is handing over.
    pub successor: Option<RelayId>,
    /// Drawn afresh whenever the sender starts or falls out of touch.
    pub challenge: u64,
    /// The receiver's challenge, which shows it that this report is not an old one.
    pub echo: Option<u64>,
}

/// Bounds on everything that this replica may have promised and forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Floor {
    pub term: u64,
    pub last: Position,
    /// A majority's disks may have forgotten a swap, and the surveyor's the directory that called for it.
    pub is_doubtful: bool,
}

/// A replica in a later version of the directory, whose time has come.
pub(crate) struct Successor {
    pub id: RelayId,
    pub standing: Standing,
}

/// What has become of a successor's place. The less is left of it, the likelier that it never answers.
#[derive(Clone, Copy)]
pub(crate) enum Standing {
    Listed,
    Replaced,
    /// Its version is void, which the replicas may have heard only after the swap.
    Withdrawn,
}

/// Returns the floor if `reports`, which include the surveyor's own, are enough to give one.
///
/// The newest committed membership in the reports says who must answer. The old voters count in
/// every quorum until a swap is finished, and whoever holds the entry that finishes it knows that the
/// swap began. So it is out of date only if a majority of its voters have forgotten that. Then the log
/// is with the `successors` of its version.
pub(crate) fn survey(
    reports: &BTreeMap<RelayId, &Report>,
    successors: impl FnOnce(u32) -> Vec<Successor>,
    waited_ms: u64,
) -> Option<Floor> {
    let membership = &reports
        .values()
        .max_by_key(|report| report.commit.index)?
        .membership;
    // A learner may hold an entry that no voter has, and could never be elected with it.
    let voters = || {
        reports
            .iter()
            .filter(|(id, _)| membership.votes(**id))
            .map(|(_, report)| report)
    };
    // Going on from a log that lacks a certified page would give its number to another page.
    let logged = voters().map(|report| report.pages_logged).max();
    let archived = reports.values().map(|report| report.pages_archived).max();
    let mut unheard = successors(membership.version);
    unheard.retain(|it| !membership.votes(it.id) && !reports.contains_key(&it.id));
    let sets = [&membership.voters, &membership.outgoing].into_iter();
    let tallies = Vec::from_iter(
        sets.filter(|it| !it.is_empty())
            .map(|it| Tally::of(it, reports)),
    );
    let covered = tallies.iter().all(|tally| {
        let lacks_a_successor = unheard.iter().any(|it| tally.must_hear(it.standing));
        tally.covers(lacks_a_successor, waited_ms)
    });
    let floor = Floor {
        term: reports.values().map(|report| report.term).max()?,
        last: voters().map(|report| report.last).max()?,
        is_doubtful: tallies.iter().any(Tally::is_doubtful),
    };
    (covered && logged >= archived && !needs_repair(reports)).then_some(floor)
}

/// Whether most voters' disks are lost, and the rest are in doubt. They may have saved pages that nobody in
/// reach has, or given the shard to others. Going on would use those pages' numbers again unseen, whereas a
/// repair has agents send again and phones go back.
///
/// The caller must count a sound voter as unproven if the others could have saved a page without it.
/// Excused logs are taken, unless an archive shows that they lack a page: each saved page is in one.
pub(crate) fn needs_repair(reports: &BTreeMap<RelayId, &Report>) -> bool {
    // A founding or a repair begins a log in term 1, and no leader has that term.
    let has_run = |report: &&Report| report.last.term > 1;
    let is_copy = |report: &Report| report.began_as_copy || !report.trust.looks_intact();
    let newest = reports.values().max_by_key(|it| it.commit.index);
    // The new voters of a swap need not hold the entry that began it.
    let settled = newest.filter(|it| it.membership.outgoing.is_empty());
    let is_level = |report: &&Report| settled.is_none_or(|it| report.last >= it.commit);
    let archived = reports.values().map(|it| it.pages_archived).max();
    let is_lost = |voters: &Vec<RelayId>| {
        let tally = Tally::of(voters, reports);
        let theirs = || voters.iter().filter_map(|it| reports.get(it).copied());
        // As when a whole federation is copied to new machines. Backups of different ages are not level.
        let has_moved = theirs().all(|it| is_copy(it) && has_run(&it))
            && theirs().filter(is_level).count() >= tally.majority;
        let is_excused = theirs().filter(|it| it.trust == Trust::Lost).count() < tally.majority;
        let looks_whole =
            (has_moved || is_excused) && theirs().map(|it| it.pages_logged).max() >= archived;
        let all_in_doubt = tally.lost + tally.unproven == voters.len();
        tally.lost >= tally.majority && all_in_doubt && voters.len() > 1 && !looks_whole
    };
    // An empty disk starts from the last repair, however many pages have followed that.
    let was_repaired = newest.is_some_and(|it| it.membership.version > 1);
    (was_repaired || reports.values().any(has_run))
        && newest
            .is_some_and(|it| is_lost(&it.membership.voters) || is_lost(&it.membership.outgoing))
}

/// Whether every voter has answered, and a certified page is in none of their logs.
pub(crate) fn has_lost_a_page(reports: &BTreeMap<RelayId, &Report>) -> bool {
    let most = |of: fn(&Report) -> u64| reports.values().map(|it| of(it)).max();
    let newest = reports.values().max_by_key(|it| it.commit.index);
    let have_answered = |it: &Membership| {
        let mut voters = it.voters.iter().chain(&it.outgoing);
        !it.voters.is_empty() && voters.all(|id| reports.contains_key(id))
    };
    newest.is_some_and(|it| have_answered(&it.membership))
        && most(|it| it.pages_logged) < most(|it| it.pages_archived)
}

/// The floor if `peer` were silent, provided that every majority includes a sound replica even so.
pub(crate) fn survey_without(reports: &BTreeMap<RelayId, &Report>, peer: RelayId) -> Option<Floor> {
    let mut others = reports.clone();
    others.remove(&peer);
    let membership = &others.values().max_by_key(|it| it.commit.index)?.membership;
    membership
        .votes(peer)
        .then(|| survey(&others, |_| Vec::new(), 0))?
}

/// One set of voters, by how far each can be believed.
struct Tally {
    majority: usize,
    silent: usize,
    lost: usize,
    unproven: usize,
}

impl Tally {
    fn of(voters: &[RelayId], reports: &BTreeMap<RelayId, &Report>) -> Self {
        let count = |trust| {
            let trusts = voters
                .iter()
                .map(|id| reports.get(id).map(|report| report.trust));
            trusts.filter(|found| *found == trust).count()
        };
        Self {
            majority: majority(voters.len()),
            silent: count(None),
            lost: count(Some(Trust::Lost)) + count(Some(Trust::Excused)),
            unproven: count(Some(Trust::Unproven)),
        }
    }

    /// Whether every majority includes one whose report can be believed.
    fn covers(&self, lacks_a_successor: bool, waited_ms: u64) -> bool {
        let is_certain = self.silent + self.lost + self.unproven < self.majority;
        let silent = self.silent.max(lacks_a_successor.into());
        let bad_disks = self.lost.max(self.unproven.min(1));
        let is_assumed = waited_ms >= SURVEY_WAIT_MS && silent + bad_disks < self.majority;
        // With nobody silent, whatever survives anywhere has been reported and waiting adds nothing.
        is_certain || is_assumed || silent == 0
    }

    /// A mere power cut does not wait for a successor that has lost its place.
    fn must_hear(&self, successor: Standing) -> bool {
        match successor {
            Standing::Listed => true,
            Standing::Replaced => self.lost > 0,
            Standing::Withdrawn => self.lost >= self.majority,
        }
    }

    fn is_doubtful(&self) -> bool {
        self.lost + self.unproven.min(1) >= self.majority
    }
}

#[cfg(test)]
mod tests {
    use super::Trust::{Lost, Sound, Unproven};
    use super::*;

    fn report(trust: Trust, index: u64) -> Report {
        Report {
            trust,
            may_have_forgotten: trust != Sound,
            began_as_copy: trust == Lost,
            term: 1,
            last: Position { term: 1, index },
            membership: Membership::founding(1, (0..5).map(RelayId).collect()),
            commit: Position { term: 1, index },
            pages_logged: index,
            pages_archived: index,
            certified_round: None,
            rounds_held: Vec::new(),
            swept: true,
            complete: true,
            reluctant: false,
            passed_over: Vec::new(),
            leading: false,
            sync_ms: 0,
            stretch: Stretch::NONE,
            behind_percent: 0,
            leader: None,
            successor: None,
            challenge: 0,
            echo: None,
        }
    }

    fn floor(reports: &[Report], waited_ms: u64) -> Option<u64> {
        let reports = (0..).map(RelayId).zip(reports).collect();
        survey(&reports, |_| Vec::new(), waited_ms).map(|floor| floor.last.index)
    }

    fn passes(trusts: &[Trust], waited_ms: u64) -> bool {
        let reports: Vec<_> = trusts.iter().map(|&s| report(s, 1)).collect();
        floor(&reports, waited_ms).is_some()
    }

    #[test]
    fn three_sound_peers_give_their_highest_position() {
        let reports = [
            report(Lost, 0),
            report(Sound, 4),
            report(Sound, 9),
            report(Sound, 7),
        ];
        assert_eq!(floor(&reports, 0), Some(9));
    }

    #[test]
    fn two_silent_peers_keep_the_gate_shut_for_ever() {
        assert!(!passes(&[Lost, Sound, Sound], u64::MAX));
        assert!(!passes(&[Unproven, Sound, Sound], u64::MAX));
    }

    #[test]
    fn two_lost_disks_need_every_replica() {
        assert!(!passes(&[Lost, Lost, Sound, Sound], u64::MAX));
        assert!(passes(&[Lost, Lost, Sound, Sound, Unproven], 0));
    }

    #[test]
    fn after_a_power_cut_five_go_on_at_once_and_four_after_a_wait() {
        assert!(passes(&[Unproven; 5], 0));
        assert!(!passes(&[Unproven; 4], SURVEY_WAIT_MS - 1));
        assert!(passes(&[Unproven; 4], SURVEY_WAIT_MS));
    }

    #[test]
    fn a_certified_page_that_no_log_holds_keeps_the_gate_shut() {
        let mut reports = vec![report(Unproven, 3); 5];
        reports[2].pages_archived = 4;
        assert_eq!(floor(&reports, u64::MAX), None);
    }

    #[test]
    fn both_voter_sets_of_a_swap_must_answer() {
        let mut reports = vec![report(Sound, 3); 5];
        reports[1] = report(Sound, 4);
        let membership = &mut reports[1].membership;
        membership.outgoing =
            std::mem::replace(&mut membership.voters, (3..8).map(RelayId).collect());
        assert_eq!(floor(&reports, u64::MAX), None);
        reports.push(report(Sound, 3));
        assert_eq!(floor(&reports, 0), Some(4));
    }
}
