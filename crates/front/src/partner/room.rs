//! Whether a partner has room for one more share.
//!
//! It knows nothing of networks, so it first takes every share for a large network's. A front offers a
//! small network's again if that is refused. So the partner learns which is which only when nearly full.
//! The phones of dead replicas must go somewhere, so they get the room that is otherwise kept.

use lantern_protocol::{Bucket, LayoutId};
use lantern_subscription::Terms;
use lantern_subscription::partner_frames::ShareId;

use super::Partner;
use super::client::Client;
use crate::Replica;
use crate::limits::{self, Fill, LAYOUTS, UNHEARD_MS};

/// The sixteenths of the room that are kept from large networks, and from fronts with more than an even part.
const KEPT_FROM_NETWORKS: usize = 3;
const KEPT_FROM_FRONTS: usize = 1;

/// The shares that a limit is on, or the memory of the questions among them.
#[derive(Clone, Copy)]
enum Scope {
    Layout(LayoutId),
    All,
    /// Parked or not, since the next page may want them all.
    QuestionsOf(LayoutId),
    /// Those that cannot be parked.
    BusyQuestions,
}

impl Scope {
    fn held_for(self, client: &Client) -> usize {
        let of = |layout| client.by_layout.get(&layout).copied().unwrap_or_default();
        match self {
            Self::Layout(layout) => of(layout).shares,
            Self::All => client.shares.len(),
            Self::QuestionsOf(layout) => of(layout).question_bytes,
            Self::BusyQuestions => client.question_bytes - client.idle_bytes,
        }
    }
}

impl Partner {
    pub fn fill(&self, replica: &impl Replica) -> Fill {
        let held = self.clients.values().flat_map(|client| {
            let layouts = client.by_layout.keys();
            let layouts = layouts.flat_map(|it| [Scope::Layout(*it), Scope::QuestionsOf(*it)]);
            (layouts.chain([Scope::All, Scope::BusyQuestions]))
                .flat_map(|it| self.held_and_limit(client, it, replica))
        });
        Fill::of(&Vec::from_iter(held), self.refused_ms, replica)
    }

    pub(super) fn has_room(
        &self,
        client: &Client,
        (share, Terms { layout, bucket, .. }): (ShareId, Terms),
        is_question: bool,
        replica: &impl Replica,
    ) -> bool {
        let (live, replicas) = self.live_replicas(bucket, replica);
        let fits = |scope| {
            let [(own, most), (total, limit)] = self.held_and_limit(client, scope, replica);
            let kept = KEPT_FROM_NETWORKS * usize::from(!client.refused.contains(&share))
                + KEPT_FROM_FRONTS * usize::from(own >= limit / self.clients.len());
            let open = (limit - limit * kept / 16).saturating_mul(replicas) / live;
            own < most && total < limit.min(open)
        };
        client.unopened.len() + client.errands.len() < self.most_of_a_front()
            && fits(Scope::Layout(layout))
            && fits(Scope::All)
            && (!is_question || fits(Scope::QuestionsOf(layout)) && fits(Scope::BusyQuestions))
    }

    /// A question that was admitted may have the last of the memory.
    pub(super) fn has_room_to_unpark(&self, replica: &impl Replica) -> bool {
        let busy = (self.clients.values()).map(|it| Scope::BusyQuestions.held_for(it));
        busy.sum::<usize>() < replica.question_bytes()
    }

    /// The bucket's replicas that are heard, and all of them. Neither is zero.
    fn live_replicas(&self, bucket: Bucket, replica: &impl Replica) -> (usize, usize) {
        let now = replica.now();
        let in_force = replica.directories().at_time(now.unix_ms);
        let shard = in_force.settings.shard_of(bucket);
        let replicas = shard.map_or(&[][..], |it| in_force.replicas(it));
        let is_live = |relay| {
            let heard_ms = self.links.get(relay).map(|it| self.clients[it].heard_ms);
            *relay == self.me || heard_ms.is_some_and(|ms| now.ms < ms + UNHEARD_MS)
        };
        let live = replicas.iter().filter(|it| is_live(*it)).count();
        (live.max(1), replicas.len().max(1))
    }

    pub(super) fn most_of_a_front(&self) -> usize {
        self.most_subscriptions.saturating_mul(LAYOUTS)
    }

    /// For one front, and for all.
    fn held_and_limit(
        &self,
        client: &Client,
        scope: Scope,
        replica: &impl Replica,
    ) -> [(usize, usize); 2] {
        let limit =
            limits::subscriptions(self.most_subscriptions, replica) * limits::most_shares(replica);
        let (most, limit) = match scope {
            Scope::Layout(_) => (self.most_subscriptions, limit),
            Scope::All => (self.most_of_a_front(), LAYOUTS * limit),
            // Each question has one front, so the relay's own brings about half.
            _ if client.front == self.me => [replica.question_bytes(); 2].into(),
            _ => (replica.question_bytes() / 2, replica.question_bytes()),
        };
        let total = self.clients.values().map(|it| scope.held_for(it)).sum();
        [(scope.held_for(client), most), (total, limit)]
    }
}
