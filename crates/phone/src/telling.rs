//! The queue from the keeper to the app.
//!
//! An app may take any time over an alert. Meanwhile the keeper goes on storing, and on choosing a
//! light reader's columns.

use std::sync::mpsc::{self, Receiver, Sender, SyncSender};

use crate::keeper::{Announcement, Announcements, Event};
use crate::net::Control;
use crate::store::Bookmark;

/// Nearly all are pages, so this is 19 MB by default. Beyond it, the reader's queue fills.
const QUEUED_EVENTS: usize = 4096;

/// The keeper's end.
pub(crate) struct Teller {
    /// Each with whether it has been stored.
    events: SyncSender<(Event, bool)>,
}

/// What the app has heard, for the keeper.
pub(crate) struct Heard(Receiver<Announcement>);

/// The app's end.
pub(crate) struct Listener {
    events: Receiver<(Event, bool)>,
    heard: Sender<Announcement>,
}

pub(crate) fn telling() -> (Teller, Heard, Listener) {
    let (events, heard) = (mpsc::sync_channel(QUEUED_EVENTS), mpsc::channel());
    let listener = Listener {
        events: events.1,
        heard: heard.0,
    };
    (Teller { events: events.0 }, Heard(heard.1), listener)
}

impl Teller {
    /// The app goes away only after stopping the run.
    pub fn tell(&self, event: Event, is_stored: bool) {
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
