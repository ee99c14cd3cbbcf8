//! The parts of a node.

use rand_chacha::ChaCha8Rng;

use super::ageing::Ageing;
use super::apply::Acknowledgements;
use super::compaction::Checkpoints;
use super::currency::Currency;
use super::disk::Disk;
use super::elections::Elections;
use super::group::Group;
use super::leading::Leadership;
use super::needed::Needed;
use super::outbox::Outbox;
use super::reports::Reports;
use super::retreat::Doubts;
use super::screen::Screen;
use super::shelf::Shelf;
use super::signing::Signing;
use super::terms::Terms;
use super::ticks::Ticks;
use super::writer::Writer;
use crate::clock::Now;
use crate::repair;
use crate::setup::Setup;
use crate::store::{Image, Store};

pub(crate) struct Node<S> {
    pub(super) group: Group,
    pub(super) outbox: Outbox,
    pub(super) ticks: Ticks,
    // What is believed.
    pub(super) screen: Screen,
    pub(super) terms: Terms,
    pub(super) doubts: Doubts,
    // Who leads.
    pub(super) elections: Elections,
    pub(super) leadership: Leadership,
    // From an entry to the archive.
    pub(super) acknowledgements: Acknowledgements,
    pub(super) signing: Signing,
    pub(super) shelf: Shelf,
    // The disk.
    pub(super) disk: Disk<S>,
    pub(super) writer: Writer,
    pub(super) checkpoints: Checkpoints,
    pub(super) ageing: Ageing,
    // Its standing.
    pub(super) reports: Reports,
    pub(super) currency: Currency,
    pub(super) needed: Needed,
}

impl<S: Store> Node<S> {
    pub fn new(setup: Setup, mut store: S, mut image: Image, rng: ChaCha8Rng, now: Now) -> Self {
        repair::apply(&setup.directories, setup.shard, &mut image, &mut store);
        repair::excuse(
            &setup.directories,
            setup.shard,
            &mut image,
            (now.wall_ms, 0),
        );
        let signing = Signing::starting_from(&image);
        let mut group = Group::new(setup, image, rng, now);
        Self {
            outbox: Outbox::default(),
            ticks: Ticks::default(),
            screen: Screen::default(),
            terms: Terms::default(),
            doubts: Doubts::default(),
            elections: Elections::default(),
            leadership: Leadership::default(),
            acknowledgements: Acknowledgements::default(),
            signing,
            shelf: Shelf::new(&group, store.archive()),
            disk: Disk::new(store),
            writer: Writer::new(),
            ageing: Ageing::default(),
            checkpoints: Checkpoints::default(),
            reports: Reports::default(),
            currency: Currency::new(&mut group),
            needed: Needed::default(),
            group,
        }
    }
}

#[cfg(test)]
mod for_simulation {
    use lantern_protocol::{RelayId, Round};

    use super::Node;
    use crate::candidate::Candidate;
    use crate::chain::Chain;
    use crate::log::Log;
    use crate::node::compaction::bytes;

    impl<S> Node<S> {
        pub fn chain(&self) -> &Chain {
            &self.group.chain
        }

        /// The rounds of a disputed page that `leader` sent and of those built on it, unless they are certified.
        pub fn disputed_rounds_from(&self, leader: RelayId) -> Vec<Round> {
            let rounds = self.signing.rounds();
            let dispute = (rounds.dissent.first).filter(|it| it.sent_by == Some(leader));
            dispute.map_or(Vec::new(), |it| rounds.rounds_from(it.page.0))
        }

        pub fn waiting(&self) -> impl Iterator<Item = &Candidate> {
            self.signing.rounds().waiting()
        }

        pub fn unsettled_until(&self, end: u64) -> Log {
            crate::node::tails::unsettled_until(&self.group, &self.signing, end)
        }

        pub fn is_sound(&self) -> bool {
            self.group.is_sound()
        }

        pub fn has_seen_fail(&self, relay: RelayId) -> bool {
            self.leadership.watch().has_failed(relay)
        }

        pub fn logged_bytes(&self) -> usize {
            self.group.log().after(0).iter().map(bytes).sum()
        }

        pub fn step_down(&mut self) {
            self.group.step_down();
        }

        pub fn resign(&mut self) {
            self.leadership.resign(&self.group);
        }
    }
}
