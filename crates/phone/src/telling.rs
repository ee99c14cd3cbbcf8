//! The queue from the keeper to the app.
//!
//! An app may take any time over an alert. The keeper never waits for it, or relays would see pages
//! read again because an alert came.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};

use crate::keeper::{Announcement, Announcements, Event};
use crate::net::Control;
use crate::store::Bookmark;

/// 75 MB by default, and nine hours. Further ones are left out. No other event is large or frequent.
const QUEUED_PAGES: usize = 16_384;

/// The keeper's end.
pub(crate) struct Teller {
    /// Each with whether it has been stored.
    events: Sender<(Event, bool)>,
    pages: Arc<AtomicUsize>,
}

/// What the app has heard, for the keeper.
pub(crate) struct Heard(Receiver<Announcement>);

/// The app's end.
pub(crate) struct Listener {
    events: Receiver<(Event, bool)>,
    pages: Arc<AtomicUsize>,
    heard: Sender<Announcement>,
}

pub(crate) fn telling() -> (Teller, Heard, Listener) {
    let (events, heard) = (mpsc::channel(), mpsc::channel());
    let pages = Arc::default();
    let listener = Listener {
        events: events.1,
        pages: Arc::clone(&pages),
        heard: heard.0,
    };
    (
        Teller {
            events: events.0,
            pages,
        },
        Heard(heard.1),
        listener,
    )
}

impl Teller {
    /// The app goes away only after stopping the run.
    pub fn tell(&self, event: Event, is_stored: bool) {
        if matches!(event, Event::Page(_)) {
            if self.pages.load(Ordering::Relaxed) >= QUEUED_PAGES {
                return;
            }
            self.pages.fetch_add(1, Ordering::Relaxed);
        }
        _ = self.events.send((event, is_stored));
    }
}

impl Heard {
    pub fn strike_from(&mut self, announcements: &mut Announcements) {
        self.0.try_iter().for_each(|it| announcements.heard(it));
    }
}

impl Listener {
    /// Returns when the keeper has ended.
    pub fn listen(self, control: &Control, bookmark: &Bookmark, mut on_event: impl FnMut(Event)) {
        for (event, is_stored) in self.events {
            let announcement = Announcement::of(&event);
            let is_page = matches!(event, Event::Page(_));
            self.pages.fetch_sub(is_page.into(), Ordering::Relaxed);
            on_event(event);
            if let Some(heard) = announcement.filter(|_| !control.has_failed_to_announce()) {
                // One that is not stored would be no place in the stored list.
                if is_stored {
                    bookmark.set(announcement);
                }
                _ = self.heard.send(heard);
            }
        }
    }
}
