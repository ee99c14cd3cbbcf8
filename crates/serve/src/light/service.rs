//! What all light readers' connections draw on.

use std::sync::Arc;

use lantern_feed::{Allowance, Class};

use super::links::Links;
use super::sums::Sums;
use super::tickets::Tickets;
use crate::shared::{OWN_BYTES, Shared};

/// A reply this small goes ahead of backlogs, a few at a time. It is about what a stream gets.
const TICK_BYTES: usize = 4 << 10;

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

    /// Waits until the uplink has room for a reply.
    pub(super) async fn admit(&self, allowance: &mut Allowance, bytes: usize) {
        let class = match bytes {
            ..=TICK_BYTES => Class::Newest,
            _ if bytes <= OWN_BYTES => Class::Recent,
            _ => Class::Old,
        };
        self.shared.uplink.answer(allowance, class, bytes).await;
    }

    /// The bytes at which a run of digests should end.
    pub(super) fn longest_run(&self) -> usize {
        (self.shared.uplink.dispatcher().longest_run(Class::Old)).max(OWN_BYTES / 2)
    }
}
