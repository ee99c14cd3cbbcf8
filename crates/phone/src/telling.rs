//! The queue from the keeper to the app.
//!
//! An app may take any time over an alert. The keeper never waits for it, or relays would see pages
//! read again because an alert came.
//!
//! The keeper may wait long for the disk. So it says how long `Current` holds, and if it is not back
//! by then, the app's end says `CutOff` for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use crate::clock::Moment;
use crate::keeper::{Announcement, Announcements, Event};
use crate::net::Control;
use crate::store::Bookmark;
use crate::system_clock::uptime_ms;

/// 75 MB by default, and nine hours. Further ones are left out. No other event is large or frequent.
const QUEUED_PAGES: usize = 16_384;
/// A keeper that is not held up renews its verdict within this of when that ends.
const RENEWAL_MS: u64 = 200;
/// The verdict's end can come nearer without an event, and a timer stands still while the phone sleeps.
const LOOK_AGAIN_MS: u64 = 2000;

#[derive(Default)]
struct Shared {
    /// The `Page` events in the queue.
    pages: AtomicUsize,
    /// As time since boot.
    verdict_ends_ms: AtomicU64,
    is_overruled: AtomicBool,
}

/// The keeper's end.
pub(crate) struct Teller {
    /// Each with whether it has been stored.
    events: Sender<(Event, bool)>,
    shared: Arc<Shared>,
}

/// What the app has heard, for the keeper.
pub(crate) struct Heard(Receiver<Announcement>);

/// The app's end.
pub(crate) struct Listener {
    events: Receiver<(Event, bool)>,
    shared: Arc<Shared>,
    heard: Sender<Announcement>,
}

pub(crate) fn telling() -> (Teller, Heard, Listener) {
    let (events, heard) = (mpsc::channel(), mpsc::channel());
    let shared = Arc::default();
    let listener = Listener {
        events: events.1,
        shared: Arc::clone(&shared),
        heard: heard.0,
    };
    (
        Teller {
            events: events.0,
            shared,
        },
        Heard(heard.1),
        listener,
    )
}

impl Teller {
    /// The app goes away only after stopping the run.
    pub fn tell(&self, event: Event, is_stored: bool) {
        if matches!(event, Event::Page(_)) {
            if self.shared.pages.load(Ordering::Relaxed) >= QUEUED_PAGES {
                return;
            }
            self.shared.pages.fetch_add(1, Ordering::Relaxed);
        }
        _ = self.events.send((event, is_stored));
    }

    /// The verdict that it has told, or is about to tell, holds for so long from `now`.
    pub fn vouch(&self, now: Moment, holds_ms: u64) {
        let ends_ms = now.uptime_ms.saturating_add(holds_ms);
        (self.shared.verdict_ends_ms).store(ends_ms, Ordering::SeqCst);
    }

    /// Whether the app has been told `CutOff` in its place, since it last asked.
    pub fn was_overruled(&self) -> bool {
        self.shared.is_overruled.swap(false, Ordering::SeqCst)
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
        let mut is_current = None;
        while let Some((event, is_stored)) = self.next(is_current == Some(true)) {
            match &event {
                Event::Current | Event::CutOff => {
                    let says = Some(matches!(event, Event::Current));
                    if std::mem::replace(&mut is_current, says) == says {
                        continue;
                    }
                }
                Event::Page(page) => {
                    self.shared.pages.fetch_sub(1, Ordering::Relaxed);
                    bookmark.handle_page(page.header().number);
                }
                _ => {}
            }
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

    fn next(&self, is_current: bool) -> Option<(Event, bool)> {
        if !is_current {
            return self.events.recv().ok();
        }
        let left_ms = || {
            let ends_ms = self.shared.verdict_ends_ms.load(Ordering::SeqCst);
            (ends_ms.saturating_add(RENEWAL_MS)).saturating_sub(uptime_ms())
        };
        loop {
            let wait = Duration::from_millis(left_ms().min(LOOK_AGAIN_MS));
            match self.events.recv_timeout(wait) {
                Err(RecvTimeoutError::Timeout) if left_ms() > 0 => {}
                Err(RecvTimeoutError::Timeout) => {
                    self.shared.is_overruled.store(true, Ordering::SeqCst);
                    return Some((Event::CutOff, true));
                }
                outcome => return outcome.ok(),
            }
        }
    }
}

#[test]
fn the_app_is_told_that_it_is_cut_off_while_the_keeper_is_held_up() {
    let ((teller, _, listener), (app, heard)) = (telling(), mpsc::channel());
    std::thread::spawn(move || {
        listener.listen(&Control::default(), &Bookmark::default(), |it| {
            _ = app.send(it)
        })
    });
    let next = || heard.recv_timeout(Duration::from_secs(60));
    teller.vouch(Moment::now(), 50);
    teller.tell(Event::Current, true);
    assert!(matches!(
        [next(), next()],
        [Ok(Event::Current), Ok(Event::CutOff)]
    ));
    assert!(teller.was_overruled() && !teller.was_overruled());

    teller.vouch(Moment::now(), u64::MAX);
    teller.tell(Event::CutOff, true);
    teller.tell(Event::Current, true);
    drop(teller);
    assert!(matches!(Vec::from_iter(heard)[..], [Event::Current]));
}
