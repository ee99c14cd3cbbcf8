//! Following a desk: rules, the copies that followers' agents make, and what waits for a decision.

use lantern_agent::{AlertsQuery, Change, Hold, Incoming, ReplyOutcome, Rule};
use lantern_simulation::Party;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::alerts::{KINDS, kind};
use super::people::person;
use crate::ledger::{Aim, Decided, Follower, Wait, number_in};
use crate::life::{Life, holds};
use crate::system::now_ms;

/// So long that what the desk sends at first is no longer a live warning.
const AWAY_MS: u64 = 80_000;
pub const DESK: usize = 0;

impl Life {
    /// It comes before any backup, so no restore forgets it.
    pub fn follow(&mut self, follower: usize) {
        let group = self.ledger.roster(follower).values().next().unwrap().group;
        let hers = Follower {
            kinds: KINDS[..*[2, 3].choose(&mut self.rng).unwrap()].into(),
            aim: [Aim::Everyone, Aim::Group(group)]
                .choose(&mut self.rng)
                .unwrap()
                .clone(),
            approves_each: self.chance(0.15),
            per_hour: *[1, 2, 3, 500, 500].choose(&mut self.rng).unwrap(),
            decided: Decided::default(),
        };
        self.tell(
            "follow",
            format!("organizer {follower} follows organizer {DESK}: {hers:?}"),
        );
        let (who, mut entry) = self.newcomer();
        let listed = person(&entry, self.ledger.names(DESK));
        self.apply(DESK, vec![Change::Put(listed)]);
        let ids = vec![entry.id.clone()];
        let invited = self.call(DESK, |it| async move { it.invite(ids, false).await });
        let invitation = invited.unwrap().remove(0).invitation;
        let rule = Rule {
            kinds: hers.kinds.iter().copied().map(kind).collect(),
            group: matches!(hers.aim, Aim::Group(_)).then(|| group.into()),
            approve: hers.approves_each,
            per_hour: hers.per_hour as u32,
            ..Rule::default()
        };
        let desk = self.call(
            follower,
            |it| async move { it.follow(invitation, rule).await },
        );
        let reply = vec![desk.unwrap().reply.unwrap()];
        let answers = self
            .call(DESK, |it| async move { it.accept(reply).await })
            .unwrap();
        assert!(
            matches!(answers[0].outcome, ReplyOutcome::Enrolled { .. }),
            "{answers:?}"
        );
        (entry.enrolment, entry.follower) = (Some(self.next()), Some(follower));
        self.ledger.roster(DESK).insert(who, entry);
        self.ledger.followers.insert(follower, hers);
    }

    /// Her computer is off while the desk sends several warnings, and corrects some.
    pub fn stay_away(&mut self) -> Option<()> {
        let follower = self.follower()?;
        let is_up = [DESK, follower].map(|it| self.is_sound(Party::Agent(it))) == [true; 2];
        (is_up && !std::mem::replace(&mut self.has_stayed_away, true)).then_some(())?;
        self.note_starts(follower);
        self.tell("away", format!("organizer {follower} for {AWAY_MS} ms"));
        self.town.crash_agent(follower, AWAY_MS);
        let back_ms = now_ms() + AWAY_MS;
        for _ in 0..3 {
            self.send_as(DESK, true);
            self.pass(5_000);
            if self.chance(0.4) {
                self.correct_as(DESK);
            }
        }
        self.pass(back_ms.saturating_sub(now_ms()));
        Some(())
    }

    /// She approves or drops what waits for her.
    pub fn decide(&mut self) -> Option<()> {
        let follower = self.follower()?;
        self.decide_as(follower, 0.25)
    }

    /// What she has stopped before, she drops again.
    pub fn decide_as(&mut self, follower: usize, odds_of_a_drop: f64) -> Option<()> {
        self.note_starts(follower);
        for (original, held) in self.waiting(follower) {
            let decided = &self.ledger.followers.get(&follower)?.decided;
            let drops = decided.stopped.contains(&original) || self.chance(odds_of_a_drop);
            let outcome = self.call(follower, |it| async move {
                match drops {
                    true => it.drop_waiting(held.desk, held.alert).await,
                    false => it.approve(held.desk, held.alert).await,
                }
            });
            self.tell(
                if drops { "drop" } else { "approve" },
                format!(
                    "organizer {follower}, #{original}, held for {:?}: {:?}",
                    held.hold,
                    outcome.as_ref().map(|it| it.fate)
                ),
            );
            let decided = &mut self.ledger.followers.get_mut(&follower)?.decided;
            if drops {
                outcome.expect("what waits can be dropped");
                decided.stopped.insert(original);
            } else if outcome.is_ok() {
                decided.approved.insert(original);
            }
            self.note_copies(follower);
        }
        Some(())
    }

    /// One whose agent runs.
    pub(super) fn follower(&mut self) -> Option<usize> {
        let all = self.ledger.followers.keys().copied();
        let running = all.filter(|it| self.town.world.is_running(Party::Agent(*it)));
        running.choose(&mut self.rng)
    }

    /// What is held for her, each with the desk's version. It judges all else that her agent shows her too.
    fn waiting(&mut self, follower: usize) -> Vec<(usize, Incoming)> {
        if !self.ledger.followers.contains_key(&follower) {
            return Vec::new();
        }
        let following = self.call(follower, |it| async move { it.following().await });
        let (following, mut waiting) = (following.unwrap(), Vec::new());
        for incoming in following.waiting.iter().chain(&following.recent) {
            self.version_of(DESK, incoming.alert);
            let others = incoming.variants.iter().map(|it| &it.text);
            for text in others.chain([&incoming.text]).filter(|it| !it.is_empty()) {
                holds(self.ledger.judge_incoming(follower, text));
            }
        }
        for incoming in following.waiting {
            let wait = match incoming.hold {
                None => continue,
                Some(Hold::Approval) => Wait::Approval,
                Some(Hold::Rate) => Wait::Rate,
                Some(Hold::Dropped) => Wait::Dropped,
                Some(Hold::Refused(_)) => Wait::Refused,
                Some(Hold::Review) => Wait::Review,
            };
            let original = number_in(&incoming.text).expect("a text of the desk's");
            holds(self.ledger.judge_wait(follower, original, wait));
            waiting.push((original, incoming));
        }
        waiting
    }

    /// Only the time of a copy is taken from the agent, and whether it ended with nobody having it. The
    /// ledger says whether it may be, and for whom.
    pub fn note_copies(&mut self, follower: usize) {
        let Some(rule) = self.ledger.followers.get(&follower) else {
            return;
        };
        let has_nobody = self.ledger.audience(follower, &rule.aim).next().is_none();
        (self.ledger.followers.entry(follower))
            .and_modify(|it| it.decided.had_nobody |= has_nobody);
        let sent = self.call(follower, |it| async move {
            it.alerts(AlertsQuery::default()).await
        });
        let sent = sent.unwrap().alerts;
        for copy in sent.iter().rev().filter(|it| it.passes_on.is_some()) {
            if self.known(copy.alert).is_some() {
                continue;
            }
            let original = holds(number_in(&copy.text).ok_or("not the desk's text".into()));
            self.version_of(DESK, self.ids[original]);
            let times = (copy.send_ms, now_ms());
            let index = holds(self.ledger.pass_on((follower, original), times));
            self.tell(
                "copy",
                format!("#{index} is organizer {follower}'s of #{original}"),
            );
            self.ids.resize(self.ledger.versions.len(), copy.alert);
            assert_eq!(
                self.ids[index], copy.alert,
                "#{original} is passed on twice"
            );
        }
        sent.iter().for_each(|it| self.note_if_void(it));
    }
}
