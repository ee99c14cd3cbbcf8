//! Following desks, and deciding what waits to be passed on.
//!
//! A rule sends to her members long after it was made, so only the owner makes or changes one.

use lantern_notification::Invitation;
use lantern_protocol::OrganizerId;

use super::Agent;
use crate::duties::{following, following_status};
use crate::worker::Worker;
use crate::{AlertId, Desk, Error, Following, Incoming, Result, Rule, Unfollowed};

impl Agent {
    /// Takes a desk's invitation. A second one from the same desk renews the enrolment, and replaces the rule.
    pub async fn follow(&self, invitation: String, rule: Rule) -> Result<Desk> {
        self.follow_by(invitation, |_| rule).await
    }

    /// The same, but a desk that she already follows keeps its rule.
    pub async fn follow_or_renew(&self, invitation: String, first: Rule) -> Result<Desk> {
        self.follow_by(invitation, |known| known.cloned().unwrap_or(first))
            .await
    }

    async fn follow_by(
        &self,
        invitation: String,
        rule: impl FnOnce(Option<&Rule>) -> Rule + Send + 'static,
    ) -> Result<Desk> {
        self.check_owner()?;
        let invitation: Invitation = (invitation.parse())
            .map_err(|error| Error::Invalid(format!("that is no invitation: {error}")))?;
        self.call(|it| {
            let rule = rule(it.follower.rules().get(&invitation.organizer()));
            let desk = following::follow(
                &mut it.dispatch,
                &mut it.books,
                &mut it.follower,
                invitation,
                rule,
            )?;
            Ok(describe(it, desk))
        })
        .await
    }

    pub async fn change_rule(&self, desk: OrganizerId, rule: Rule) -> Result<Desk> {
        self.check_owner()?;
        self.call(move |it| {
            following::change(
                &mut it.dispatch,
                &mut it.books,
                &mut it.follower,
                desk,
                rule,
            )?;
            Ok(describe(it, desk))
        })
        .await
    }

    /// Ends the rule, drops what waits under it, and tells the desk.
    pub async fn unfollow(&self, desk: OrganizerId) -> Result<Unfollowed> {
        self.check_owner()?;
        self.call(move |it| {
            following::unfollow(&mut it.dispatch, &mut it.books, &mut it.follower, desk)
        })
        .await
    }

    pub async fn following(&self) -> Result<Following> {
        self.call(|it| Ok(following_status::following(&it.books, &it.follower)))
            .await
    }

    /// `alert` is the desk's id for the version that she has read. A later version refuses it.
    pub async fn approve(&self, desk: OrganizerId, alert: AlertId) -> Result<Incoming> {
        self.answer_for((desk, alert), true).await
    }

    pub async fn drop_waiting(&self, desk: OrganizerId, alert: AlertId) -> Result<Incoming> {
        self.answer_for((desk, alert), false).await
    }

    async fn answer_for(&self, id: (OrganizerId, AlertId), is_approved: bool) -> Result<Incoming> {
        self.ask(&self.queues.prompt, move |it| {
            let (books, follower) = (&mut it.books, &mut it.follower);
            books.check_sound()?;
            let thread = following::answer(&mut it.dispatch, books, follower, id, is_approved)?;
            Ok(following_status::incoming(books, &thread))
        })
        .await
    }
}

fn describe(worker: &Worker, desk: OrganizerId) -> Desk {
    let mut desks = following_status::desks(&worker.books, &worker.follower).into_iter();
    desks.find(|it| it.desk == desk).expect("it has a rule")
}
