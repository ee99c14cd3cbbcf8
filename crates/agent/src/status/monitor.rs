//! What a monitor may know of an agent, which is the same in silence and in a surge.
//!
//! It is read without the worker, whose delay would show how busy she is. Nor does it tell of the
//! store, which an alert can fill, or of the end of a start, which waits for the outbox to be read.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::{Finding, link_problems};
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::links::Shared;
use crate::{Error, Refusal, now_ms};

/// Watches whichever agent was last started with a clone of it in its [options](crate::Options).
#[derive(Clone, Default)]
pub struct Monitor(Arc<Mutex<Weak<Signs>>>);

#[derive(Clone, Debug)]
pub struct Vitals {
    pub needs_review: bool,
    /// The directory lacks her, has her under another id, has no room for her, or needs an upgrade.
    pub is_barred: bool,
    pub is_offering: bool,
    pub relays_linked: usize,
    pub link_problems: Vec<Finding>,
}

/// The worker holds it and keeps it current, so it ends when the agent does.
pub(crate) struct Signs {
    links: Arc<Shared>,
    needs_review: AtomicBool,
    is_barred: AtomicBool,
}

impl Monitor {
    /// `None` while no agent is unlocked.
    pub fn vitals(&self) -> Option<Vitals> {
        let signs = self.0.lock().upgrade()?;
        let (traffic, now_ms) = (signs.links.traffic.lock().clone(), now_ms());
        Some(Vitals {
            needs_review: signs.needs_review.load(Relaxed),
            is_barred: signs.is_barred.load(Relaxed),
            is_offering: traffic.is_offering(now_ms),
            relays_linked: traffic.relays_linked,
            link_problems: link_problems(&traffic, now_ms),
        })
    }

    pub(crate) fn watch(
        &self,
        links: Arc<Shared>,
        dispatch: &Dispatch,
        books: &Books,
    ) -> Arc<Signs> {
        let signs = Arc::new(Signs {
            links,
            needs_review: AtomicBool::default(),
            is_barred: AtomicBool::default(),
        });
        signs.update(dispatch, books);
        *self.0.lock() = Arc::downgrade(&signs);
        signs
    }
}

impl Signs {
    pub(crate) fn update(&self, dispatch: &Dispatch, books: &Books) {
        let now_ms = books.clock.wall_ms();
        let refusal = books.check_may_send(now_ms).err();
        let needs_review = matches!(refusal, Some(Error::Refused(Refusal::NeedsReview)));
        let is_barred = (refusal.is_some() && !needs_review)
            || books.listing.has_old_records(now_ms)
            || dispatch.sender.arrangement().awaits_layout();
        self.needs_review.store(needs_review, Relaxed);
        self.is_barred.store(is_barred, Relaxed);
    }
}
