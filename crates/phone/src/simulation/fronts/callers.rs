//! Dials that wait in a front's queue, and the notices that they get.

use lantern_feed::Network;
use lantern_front::{CallerId, PhoneId};
use lantern_protocol::RelayId;
use lantern_subscription::crowding::{Crowded, MOST_CROWDED_MS, Notice};

use super::Fronts;
use super::view::View;
use crate::simulation::faults::Fault;
use crate::simulation::replicas::Replicas;

pub struct Caller {
    pub(super) relay: RelayId,
    pub(super) id: CallerId,
    pub(super) is_let_in: bool,
    is_near: bool,
}

/// Full replicas' words come several times over. Each other's is old, from the future, or signed by another.
pub fn forged_notice(replicas: &Replicas, now_ms: u64) -> Notice {
    let word = |id: u16| {
        let (signer, clock_ms) = match (replicas.fault(RelayId(id), now_ms), now_ms / 100 % 3) {
            (Some(Fault::Full), _) => (id, now_ms),
            (_, 0) => (id, now_ms - 20_000),
            (_, 1) => (id, now_ms + 60_000),
            _ => ((id + 1) % 6, now_ms),
        };
        Crowded::sign(
            (RelayId(id), &replicas.identities[usize::from(signer)]),
            clock_ms,
            u32::MAX,
            u32::MAX,
        )
    };
    Notice {
        words: (0..6).chain(0..6).map(word).collect(),
        is_near: false,
    }
}

/// A relay that shows the words of all replicas on every connection.
#[derive(Clone, Copy, Default)]
pub struct Showing {
    /// What each replica signs.
    pub least_waits_ms: [u32; 6],
    pub is_near: bool,
}

/// What all replicas would truly sign in a crowd.
pub fn true_notice(replicas: &Replicas, showing: Showing, now_ms: u64) -> Notice {
    let word = |id: u16| {
        let signer = (RelayId(id), &replicas.identities[usize::from(id)]);
        Crowded::sign(
            signer,
            now_ms,
            MOST_CROWDED_MS,
            showing.least_waits_ms[usize::from(id)],
        )
    };
    Notice {
        words: (0..6).map(word).collect(),
        is_near: showing.is_near,
    }
}

impl Fronts {
    /// Joins the queue, unless it has. Returns whether it has been let in.
    pub fn queue(
        &mut self,
        replicas: &mut Replicas,
        (dial, relay): (usize, RelayId),
        ms: u64,
    ) -> bool {
        self.wake(replicas, ms);
        let directories = self.known.directories(replicas);
        if !self.callers.contains_key(&dial)
            && let Some(process) = self.running.get_mut(&relay)
        {
            let view = View::new(replicas, &directories, relay);
            let id = process.front.handle_caller(Network(dial as u32), &view);
            let (is_let_in, is_near) = (false, process.front.is_near(id));
            self.callers.insert(
                dial,
                Caller {
                    relay,
                    id,
                    is_let_in,
                    is_near,
                },
            );
            self.send(&view);
        }
        self.callers.get(&dial).is_some_and(|it| it.is_let_in)
    }

    pub fn is_near(&self, dial: usize) -> bool {
        self.callers.get(&dial).is_some_and(|it| it.is_near)
    }

    /// Its handshake takes no time once its turn has come.
    pub fn leave_queue(&mut self, dial: usize, phone: Option<PhoneId>) {
        if let Some(caller) = self.callers.remove(&dial) {
            let front = &mut self.process(caller.relay).front;
            front.handle_caller_gone(caller.id, phone.filter(|_| caller.is_let_in));
        }
    }

    /// With the time until the next. A caller who is `turned_away` counts towards later ones.
    pub fn notice(
        &mut self,
        replicas: &mut Replicas,
        (relay, turned_away): (RelayId, bool),
        ms: u64,
    ) -> Option<(Notice, u64)> {
        self.wake(replicas, ms);
        let directories = self.known.directories(replicas);
        let view = View::new(replicas, &directories, relay);
        let front = &mut self.running.get_mut(&relay)?.front;
        front.handle_turned_away(turned_away.into(), &view);
        front.notice(&view)
    }
}
