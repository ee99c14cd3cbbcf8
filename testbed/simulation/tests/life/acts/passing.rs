//! Following a desk, whose marked alerts the followers' agents pass on by themselves.

use lantern_agent::{AlertsQuery, Change, Hold, ReplyOutcome, Rule};

use super::people::person;
use crate::ledger::{Aim, number_in};
use crate::life::{Life, holds};
use crate::system::now_ms;

pub const DESK: usize = 0;

impl Life {
    /// It comes before any backup, so no restore forgets it.
    pub fn follow(&mut self, follower: usize) {
        self.tell(
            "follow",
            format!("organizer {follower} follows organizer {DESK}"),
        );
        let (who, mut entry) = self.newcomer();
        self.apply(DESK, vec![Change::Put(person(&entry))]);
        let ids = vec![entry.id.clone()];
        let invited = self.call(DESK, |it| async move { it.invite(ids, false).await });
        let invitation = invited.unwrap().remove(0).invitation;
        let rule = Rule {
            per_hour: 500,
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
        self.followers.insert(follower);
    }

    /// New alerts from before the review of a restore wait for her, and she had stopped none of them.
    fn approve_after_review(&mut self, follower: usize) {
        let following = self.call(follower, |it| async move { it.following().await });
        let waiting = following.unwrap().waiting.into_iter();
        for held in waiting.filter(|it| it.hold == Some(Hold::Review)) {
            let _unreviewed = self.call(follower, |it| async move {
                it.approve(held.desk, held.alert).await
            });
        }
    }

    /// Only the time of a copy is taken from the agent. The ledger says whether it may be, and for whom.
    pub fn note_copies(&mut self, follower: usize) {
        if !self.followers.contains(&follower) {
            return;
        }
        self.approve_after_review(follower);
        let sent = self.call(follower, |it| async move {
            it.alerts(AlertsQuery::default()).await
        });
        for copy in sent
            .unwrap()
            .alerts
            .iter()
            .rev()
            .filter(|it| it.passes_on.is_some())
        {
            if self.known(copy.alert).is_some() {
                continue;
            }
            let original = number_in(&copy.text).expect("a text of the desk's");
            let index = holds(self.ledger.pass_on(follower, original));
            self.tell(
                "copy",
                format!("#{index} is organizer {follower}'s of #{original}"),
            );
            self.ids.resize(self.ledger.versions.len(), copy.alert);
            assert_eq!(
                self.ids[index], copy.alert,
                "#{original} is passed on twice"
            );
            match copy.corrects {
                Some(_) => self.ledger.correct(index, now_ms()),
                None => self.ledger.start(index, &Aim::Everyone),
            }
        }
    }
}
