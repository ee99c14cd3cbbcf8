//! What a monitor may know of an agent, which is the same in silence and in a surge.
//!
//! It is read without the worker, whose delay would show how busy she is. Nor does it tell of the
//! store, which an alert can fill, or of the end of a start, which waits for the outbox to be read.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::{Finding, link_problems};
use crate::links::Shared;
use crate::now_ms;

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
    bars: Mutex<Bars>,
}

/// The part of the [`Vitals`] that only the worker knows.
#[derive(Clone, Copy)]
pub(crate) struct Bars {
    pub needs_review: bool,
    pub is_barred: bool,
}

impl Monitor {
    /// `None` while no agent is unlocked.
    pub fn vitals(&self) -> Option<Vitals> {
        let signs = self.0.lock().upgrade()?;
        let (traffic, now_ms) = (signs.links.traffic.lock().clone(), now_ms());
        let bars = *signs.bars.lock();
        let mut link_problems = link_problems(&traffic, now_ms);
        link_problems.retain(|it| !bars.is_barred || it.holds_uninvited());
        Some(Vitals {
            needs_review: bars.needs_review,
            is_barred: bars.is_barred,
            is_offering: traffic.is_offering(now_ms),
            relays_linked: traffic.relays_linked,
            link_problems,
        })
    }

    pub(crate) fn watch(&self, links: Arc<Shared>, bars: Bars) -> Arc<Signs> {
        let bars = Mutex::new(bars);
        let signs = Arc::new(Signs { links, bars });
        *self.0.lock() = Arc::downgrade(&signs);
        signs
    }
}

impl Signs {
    pub(crate) fn update(&self, bars: Bars) {
        *self.bars.lock() = bars;
    }
}
