//! Whether a partner has room for one more share.
//!
//! It knows nothing of networks, so it first takes every share for a large network's. A front offers a
//! small network's again if that is refused. So the partner learns which is which only when nearly full.

use lantern_protocol::LayoutId;
use lantern_subscription::partner_frames::ShareId;

use super::Partner;
use super::client::Client;
use crate::Replica;
use crate::limits::{self, Fill, LAYOUTS};

/// The sixteenths of the room that are kept from large networks, and from fronts with more than an even part.
const KEPT_FROM_NETWORKS: usize = 3;
const KEPT_FROM_FRONTS: usize = 1;

/// The shares that a limit is on, or the memory of the questions among them.
#[derive(Clone, Copy)]
enum Scope {
    Layout(LayoutId),
    All,
    Questions,
}

impl Scope {
    fn held_for(self, client: &Client) -> usize {
        match self {
            Self::Layout(layout) => client.by_layout.get(&layout).copied().unwrap_or(0),
            Self::All => client.shares.len(),
            Self::Questions => client.question_bytes,
        }
    }
}

impl Partner {
    pub fn fill(&self, replica: &impl Replica) -> Fill {
        let held = self.clients.values().flat_map(|client| {
            let layouts = client.by_layout.keys().map(|it| Scope::Layout(*it));
            (layouts.chain([Scope::All, Scope::Questions]))
                .flat_map(|it| self.held_and_limit(client, it, replica))
        });
        Fill::of(&Vec::from_iter(held), self.refused_ms, replica)
    }

    pub(super) fn has_room(
        &self,
        client: &Client,
        (share, layout): (ShareId, LayoutId),
        is_question: bool,
        replica: &impl Replica,
    ) -> bool {
        let fits = |scope| {
            let [(own, most), (total, limit)] = self.held_and_limit(client, scope, replica);
            let kept = KEPT_FROM_NETWORKS * usize::from(!client.refused.contains(&share))
                + KEPT_FROM_FRONTS * usize::from(own >= limit / self.clients.len());
            own < most && total < limit - limit * kept / 16
        };
        client.unopened.len() + client.errands.len() < self.most_of_a_front()
            && fits(Scope::Layout(layout))
            && fits(Scope::All)
            && (!is_question || fits(Scope::Questions))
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
            Scope::Questions if client.front == self.me => [replica.question_bytes(); 2].into(),
            Scope::Questions => (replica.question_bytes() / 2, replica.question_bytes()),
        };
        let total = self.clients.values().map(|it| scope.held_for(it)).sum();
        [(scope.held_for(client), most), (total, limit)]
    }
}
