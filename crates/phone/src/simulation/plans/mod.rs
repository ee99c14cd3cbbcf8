//! Logs that do not follow the directory's plan: versions that are published late, or withdrawn late.

mod declined;
mod first_page;
mod life;
mod paces;
mod retention;
mod set_aside;

use lantern_protocol::{Directory, RecordFormat};

use super::world::{ORDINARY, World, lay_out, to_whole};
use super::{Trial, at, skewed};
use crate::clock::Moment;
use crate::consent::Consent;
use crate::keeper::{Record, State};
use crate::rows::Rows;
use crate::{AlertId, Choice, Event, Status};

fn whole() -> World {
    World::new(1, |it| it.set_columns(RecordFormat::Revised, 204))
}

fn light() -> World {
    World::light(1, &[3], |_| {})
}

fn every(rounds: u16) -> impl FnOnce(&mut Directory) {
    move |directory| directory.settings.page_rounds = Some(rounds)
}

fn keeping(rounds: Option<u64>) -> impl FnOnce(&mut Directory) {
    move |directory| directory.settings.retention_rounds = rounds
}

impl World {
    /// Signs a version that undoes all which have yet to begin.
    fn withdraw(&mut self) {
        let before = self.directories.at(self.round).clone();
        self.plan(1, |next| {
            (next.settings, next.layout) = (before.settings.clone(), before.layout.clone());
            next.organizers = before.organizers.clone();
        });
    }

    /// An alert in the first of so many pages.
    fn alert_in(&mut self, pages: usize) -> AlertId {
        let alert = self.send(ORDINARY);
        self.publish(pages);
        alert
    }

    /// A change whose withdrawal is signed in time, and published after it has begun. Returns the
    /// alert that was saved meanwhile.
    fn withdraw_late(&mut self, change: impl FnOnce(&mut Directory), pages: usize) -> AlertId {
        self.plan(10, change);
        self.publish_plans();
        self.withdraw();
        while self.in_force().version + 1 < self.directories.latest().version {
            self.publish(1);
        }
        let alert = self.alert_in(pages);
        self.publish_plans();
        alert
    }
}

impl Trial {
    /// A phone that is set up at that moment, with the versions that are published.
    fn joining(world: &World, seed: u64, created: Moment) -> Self {
        let (mut trial, mut directories) = (Self::new(world, seed), world.first_directory.clone());
        for version in world.directories.iter() {
            if world.published_ms.get(&version.version) <= Some(&world.now_ms()) {
                directories.add(version.clone()).unwrap();
            }
        }
        trial.state = State::light_reader(
            directories,
            world.member.clone(),
            Record::new(None, created),
        );
        trial
    }

    /// With a member who must be asked about the light pace, unless she has joined at it.
    pub(super) fn frugal(mut self) -> Self {
        if self.state.consent == Consent::default() {
            self.state.consent = Consent::up_to(0);
        }
        self
    }

    /// Runs while so many more pages are made, and then stops.
    pub(super) fn read_on(&mut self, world: &mut World, pages: usize) {
        let from_ms = world.now_ms();
        world.publish(pages);
        self.run(world, from_ms..world.now_ms(), 0);
        self.state.end_run();
    }

    /// Leaves only what is stored.
    pub(super) fn crash(&mut self) {
        self.state = Rows::of(&self.state, 0).state().unwrap();
    }

    fn status(&self, world: &World) -> Status {
        (self.state).status(skewed(world.now_ms(), self.phone_ahead_ms))
    }

    fn answer(&mut self, world: &World, choice: Choice) {
        assert!(self.status(world).pace.question.is_some());
        let now = skewed(world.now_ms(), self.phone_ahead_ms);
        self.state.answer(choice, now).unwrap();
    }

    fn has_shown(&self, alert: AlertId) -> bool {
        self.shown_ids().contains(&alert)
    }

    fn accusations(&self) -> Vec<&(u64, Event)> {
        let accuses = |it: &&(u64, Event)| matches!(&it.1, Event::Switched { trouble, .. } if trouble.is_lie());
        self.events.iter().filter(accuses).collect()
    }

    #[track_caller]
    fn assert_is_well(&self, world: &World, alerts: &[AlertId]) {
        let lacking = alerts.iter().filter(|it| !self.has_shown(**it));
        assert_eq!(lacking.count(), 0, "saved alerts were not shown");
        let status = self.status(world);
        assert!(
            !status.cut_off && status.pace.question.is_none(),
            "{status:?}"
        );
        assert!(self.accusations().is_empty(), "{:?}", self.accusations());
    }
}
