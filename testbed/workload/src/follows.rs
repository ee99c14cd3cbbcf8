//! Desks, and the copies of their alerts that other organizers pass on.

use super::{Id, Recipients, Send, Workload};

impl Workload {
    pub fn followers(&self, desk: Id) -> impl Iterator<Item = Id> {
        (self.follows.iter().filter(move |it| it.1 == desk)).map(|it| it.0)
    }

    /// Whether its organizer marks it as one to pass on. A copy is never passed on again.
    pub fn is_marked(&self, send: &Send) -> bool {
        send.desk.is_none()
            && send.to == Recipients::All
            && self.followers(send.organizer).next().is_some()
    }

    /// The one at this place in the directory.
    pub fn organizer_at(&self, place: u32) -> Option<Id> {
        self.rosters.keys().nth(place as usize).copied()
    }

    /// Puts each marked send's copies behind it, once. A merged one has none, since its agent must refuse it.
    pub(crate) fn add_copies(&mut self) {
        for id in self.follows.iter().flat_map(|it| [it.0, it.1]) {
            self.rosters.entry(id).or_default();
        }
        for send in std::mem::take(&mut self.sends) {
            let is_passed_on = self.is_marked(&send) && !send.merge;
            let followers = (self.followers(send.organizer))
                .filter(|it| is_passed_on && !self.roster(*it).is_empty());
            let copies = Vec::from_iter(followers.map(|organizer| Send {
                organizer,
                desk: Some(send.organizer),
                groups: Vec::new(),
                ..send.clone()
            }));
            self.sends.push(send);
            self.sends.extend(copies);
        }
    }
}
