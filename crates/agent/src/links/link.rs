//! One link to one relay, dialled again whenever it ends.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lantern_link::{Dialler, Link, Receiver, Sender, is_displaced};
use lantern_protocol::{PublicKey, RelayId};
use lantern_round::ToAgent;
use tokio::sync::{Notify, mpsc};
use tokio::time::sleep;

/// A directory takes milliseconds to check, so a flood of false ones would hold up every invite.
const DIRECTORY_PAUSE: Duration = Duration::from_millis(50);

pub enum LinkEvent {
    /// With the go-between, if it is a detour.
    Up(Sender, Option<PublicKey>),
    Frame(ToAgent),
    /// The relay took a newer link with this agent's key, so another copy is running. `Down` follows.
    Displaced,
    Down,
}

pub struct RelayLink {
    pub relay: RelayId,
    pub address: String,
    pub key: PublicKey,
    pub dialler: Dialler,
    pub max_frame_bytes: usize,
    pub events: mpsc::Sender<(RelayId, LinkEvent)>,
}

impl RelayLink {
    pub async fn run(self) {
        let is_up = AtomicBool::new(false);
        let (never, carry) = (Notify::new(), |link| self.carry(link, &is_up));
        (self
            .dialler
            .keep_linked(&self.address, self.key, &never, carry))
        .await;
    }

    async fn carry(&self, link: Link, is_up: &AtomicBool) -> io::Error {
        // A detour takes the place of a link that has not ended, and so does the way back from one.
        if is_up.swap(true, Ordering::Relaxed) {
            self.report(LinkEvent::Down).await;
        }
        self.report(LinkEvent::Up(link.sender, link.go_between))
            .await;
        let Err(cause) = self.read(link.receiver).await;
        is_up.store(false, Ordering::Relaxed);
        if is_displaced(&cause) {
            self.report(LinkEvent::Displaced).await;
        }
        self.report(LinkEvent::Down).await;
        cause
    }

    async fn read(&self, mut receiver: Receiver) -> io::Result<Infallible> {
        receiver.limit_frames(self.max_frame_bytes);
        let (relay, events) = (self.relay, self.events.clone());
        receiver.shortcut(move |frame| {
            !matches!(frame, ToAgent::Directory(_))
                && events.try_send((relay, LinkEvent::Frame(frame))).is_ok()
        });
        loop {
            let frame = receiver.receive().await?;
            let is_directory = matches!(frame, ToAgent::Directory(_));
            self.report(LinkEvent::Frame(frame)).await;
            if is_directory {
                sleep(DIRECTORY_PAUSE).await;
            }
        }
    }

    async fn report(&self, event: LinkEvent) {
        let _stopping = self.events.send((self.relay, event)).await;
    }
}
