//! What all light readers' connections draw on.

use std::sync::Arc;

use lantern_feed::{Allowance, Class};
use lantern_protocol::Bucket;

use super::links::Links;
use super::sums::Sums;
use super::tickets::Tickets;
use crate::shared::{OWN_BYTES, Shared};

#[derive(Clone)]
pub(crate) struct Light {
    pub(super) shared: Arc<Shared>,
    pub(super) sums: Arc<Sums>,
    pub(super) tickets: Arc<Tickets>,
    pub(super) links: Arc<Links>,
}

impl Light {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            sums: Arc::new(Sums::new(shared.clone())),
            tickets: Arc::default(),
            links: Arc::new(Links::new(shared.clone())),
            shared,
        }
    }

    /// Waits until the uplink has room for a reply, which is about the bucket's pages from `first` on.
    pub(super) async fn admit(
        &self,
        allowance: &mut Allowance,
        (bucket, first): (Bucket, u64),
        bytes: usize,
    ) {
        let next = self
            .shared
            .cache
            .source
            .pages(bucket)
            .map_or(u64::MAX, |held| held.end);
        let class = Class::of_light_reply(next.saturating_sub(first), bytes);
        self.shared.uplink.answer(allowance, class, bytes).await;
    }

    /// The bytes at which a run of digests should end.
    pub(super) fn longest_run(&self) -> usize {
        (self.shared.uplink.dispatcher().longest_run(Class::Old)).max(OWN_BYTES / 2)
    }
}
