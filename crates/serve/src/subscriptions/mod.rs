//! Sockets and threads around [`lantern_front`], which decides.
//!
//! A page goes from `work`, which computes answers, over `links` to each front, and from there to each
//! `phone`. Every step has a thread of its own, which whole reads and handshakes never use, and all
//! that is sent waits only for the `pacer`. No share or seed, sealed or open, is stored or logged.

mod desk;
mod gate;
mod knock;
mod links;
mod outbox;
mod pacer;
mod phone;
mod waiting;
mod work;

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hyper::HeaderMap;
use lantern_feed::{Network, Refusal};
use lantern_protocol::{Bucket, Identity};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;
use tokio_rustls::server::TlsStream;

use crate::admission::Place;
use crate::beat::Watcher;
use crate::browser::WebSocket;
use crate::shared::Shared;
use desk::Desk;
pub(crate) use knock::{Doorstep, KNOCK_SUFFIX};
pub(crate) use waiting::Ticket;

const TIME_EVERY: Duration = Duration::from_millis(100);
/// Once the front has caught up, handshakes go ahead for this long.
const FREE_FOR: Duration = Duration::from_millis(10);
const NOT_LIGHT: Refusal = Refusal::NotFound("this relay has no pages for subscriptions");

/// None depends on what is real, or on what a share selects. All but the first eight are since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscriptionCounts {
    /// Of the limit that it is nearest to, as a front or as a partner.
    pub percent_full: u64,
    /// It turns phones away for lack of room, or did in the last minute.
    pub is_full: bool,
    pub as_front: u64,
    pub as_partner: u64,
    /// The other replicas that have reached this one as its partners.
    pub partners: u64,
    /// What encrypted reads' questions take of memory, as a front and as a partner.
    #[serde(default)]
    pub question_bytes: u64,
    /// The questions on disk, and their bytes.
    #[serde(default)]
    pub stored_questions: u64,
    #[serde(default)]
    pub stored_question_bytes: u64,
    /// For being at a limit.
    pub refusals: u64,
    /// The times that a phone was told of a silent replica.
    pub silences: u64,
    /// Frames sent to phones.
    pub phone_bytes: u64,
    /// Frames sent to other replicas.
    pub partner_bytes: u64,
}

/// Runs nothing until a version of the directory has a layout.
pub(crate) struct Subscriptions {
    shared: Arc<Shared>,
    identity: Identity,
    limit: usize,
    state: Mutex<State>,
    /// When the front last had nothing left to do.
    front_was_free: tokio::sync::Mutex<Option<Instant>>,
}

enum State {
    Idle(Starter),
    Running(Running),
    Stopped,
}

/// A thread that starts the others. They inherit its priority, and could not raise a serving thread's.
struct Starter {
    desks: Sender<Desk>,
    started: Receiver<io::Result<Running>>,
}

struct Running {
    desk: Arc<Desk>,
    news: mpsc::UnboundedSender<News>,
    phones: Runtime,
    links: Watcher,
}

pub(crate) enum News {
    Published(Bucket),
    Void(Bucket),
}

/// Who wants to leave HTTP.
pub(crate) enum Caller {
    /// With whether her request stands for a first frame that asks for keys.
    Phone(Bucket, bool),
    Browser(Bucket, WebSocket),
    Partner(links::Fellow),
}

impl Subscriptions {
    pub fn new(shared: Arc<Shared>, identity: Identity, limit: usize) -> io::Result<Self> {
        Ok(Self {
            shared,
            identity,
            limit,
            state: Mutex::new(State::Idle(Starter::new()?)),
            front_was_free: Default::default(),
        })
    }

    /// Partners must be linked before the first phone comes.
    pub async fn start_when_needed(&self) {
        while self.desk().is_err() {
            tokio::time::sleep(5 * TIME_EVERY).await;
        }
    }

    /// A place in the queue of those who come to subscribe.
    pub fn ticket(&self, network: Network) -> Option<Ticket> {
        Some(Ticket::take(self.desk().ok()?, network))
    }

    /// Counts one of them for whom there is no connection. Returns the notice that tells her so.
    pub fn turn_away(&self) -> Option<Bytes> {
        Some(self.desk().ok()?.hall.turn_away())
    }

    /// Of any phone's, so that the front knows whether callers wait for the relay or for their own network.
    pub fn note_handshake(&self) {
        if let State::Running(running) = &*self.state.lock() {
            running.desk.hall.note_handshake();
        }
    }

    pub fn admit_phone(
        &self,
        (bucket, wants_keys): (Bucket, bool),
        headers: &HeaderMap,
    ) -> Result<Caller, Refusal> {
        self.desk()?;
        self.shared.cache.source.pages(bucket)?;
        Ok(match WebSocket::asked_by(headers) {
            Some(socket) => Caller::Browser(bucket, socket),
            None => Caller::Phone(bucket, wants_keys),
        })
    }

    /// A place outside the phones' limit, if the server name is a partner's knock.
    pub fn answer_knock(&self, server_name: &str) -> Option<Doorstep> {
        knock::answer(&*self.desk().ok()?, server_name)
    }

    pub fn admit_partner(&self, headers: &HeaderMap) -> Result<Caller, Refusal> {
        links::admit(&*self.desk()?, headers).map(Caller::Partner)
    }

    /// Moves the connection to the thread for its kind. A partner needs no place, since it has one link.
    pub fn take_over(
        &self,
        caller: Caller,
        mut stream: Box<TlsStream<TcpStream>>,
        place: Option<Place>,
    ) -> io::Result<()> {
        let State::Running(Running {
            desk,
            phones,
            links,
            ..
        }) = &*self.state.lock()
        else {
            return Ok(());
        };
        match (caller, place) {
            (Caller::Phone(..) | Caller::Browser(..), None) => return Ok(()),
            (Caller::Phone(bucket, wants_keys), Some(place)) => phones.spawn(phone::serve(
                desk.clone(),
                (bucket, wants_keys),
                stream,
                place,
            )),
            (Caller::Browser(bucket, socket), Some(place)) => phones.spawn(phone::serve_browser(
                desk.clone(),
                bucket,
                (socket, stream),
                place,
            )),
            (Caller::Partner(relay), _) => {
                let (socket, _inside) = (stream.get_mut().0, links.runtime.enter());
                *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
                links::tune(socket)?;
                links
                    .runtime
                    .spawn(links::accept(desk.clone(), relay, stream))
            }
        };
        Ok(())
    }

    /// It does not wait for the threads that serve.
    pub fn tell(&self, news: News) {
        if let State::Running(running) = &*self.state.lock() {
            // It fails only once the server is stopping.
            _ = running.news.send(news);
        }
    }

    /// Waits behind what the front has yet to do for the phones that it has. If their pages were late
    /// for a newcomer's sake, each of them would dial three more replicas.
    pub async fn make_way(&self) {
        let mut was_free = self.front_was_free.lock().await;
        if was_free.is_some_and(|at| at.elapsed() < FREE_FOR) {
            return;
        }
        let last_in_line = match &*self.state.lock() {
            State::Running(running) => running.phones.spawn(async {}),
            _ => return,
        };
        _ = last_in_line.await;
        *was_free = Some(Instant::now());
    }

    pub fn counts(&self) -> SubscriptionCounts {
        self.desk().map(|desk| desk.counts()).unwrap_or_default()
    }

    /// Closes every connection, and erases every key and share.
    pub fn stop(&self) {
        if let State::Running(running) = std::mem::replace(&mut *self.state.lock(), State::Stopped)
        {
            running.stop();
        }
    }

    fn desk(&self) -> Result<Arc<Desk>, Refusal> {
        let mut state = self.state.lock();
        if let State::Idle(starter) = &*state {
            let (directories, key) = (
                self.shared.cache.source.directories(),
                self.identity.public_key(),
            );
            directories
                .iter()
                .find(|it| it.layout.is_some())
                .ok_or(NOT_LIGHT)?;
            let me = (directories.iter().rev()).find_map(|it| it.relay_with_key(&key));
            let desk = Desk::new(
                self.shared.clone(),
                (me.ok_or(NOT_LIGHT)?.id, &self.identity),
                self.limit,
            );
            let running = starter.start(desk);
            let running =
                running.inspect_err(|error| tracing::warn!(%error, "cannot serve subscriptions"));
            *state = State::Running(running.or(Err(Refusal::Overloaded))?);
        }
        match &*state {
            State::Running(running) => Ok(running.desk.clone()),
            _ => Err(NOT_LIGHT),
        }
    }
}

impl Starter {
    fn new() -> io::Result<Self> {
        let ((desks, given), (done, started)) = (channel(), channel());
        let start = move |desk| _ = done.send(Running::start(Arc::new(desk)));
        std::thread::Builder::new().spawn(move || given.iter().for_each(start))?;
        Ok(Self { desks, started })
    }

    fn start(&self, desk: Desk) -> io::Result<Running> {
        _ = self.desks.send(desk);
        self.started.recv().map_err(io::Error::other)?
    }
}

impl Running {
    fn start(desk: Arc<Desk>) -> io::Result<Self> {
        let (news, heard) = mpsc::unbounded_channel();
        let running = Self {
            desk: desk.clone(),
            news,
            links: Watcher::start("partners")?,
            phones: (Builder::new_multi_thread().worker_threads(1))
                .thread_name("front")
                .enable_time()
                .build()?,
        };
        if let Err(error) = work::start(&desk) {
            running.stop();
            return Err(error);
        }
        running.links.runtime.spawn(keep_time(desk.clone(), heard));
        running.links.runtime.spawn(links::keep(desk));
        Ok(running)
    }

    fn stop(self) {
        self.desk.stop();
        self.phones.shutdown_background();
    }
}

async fn keep_time(desk: Arc<Desk>, mut news: mpsc::UnboundedReceiver<News>) {
    let mut clock = tokio::time::interval(TIME_EVERY);
    clock.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some(news) = news.recv() => match news {
                News::Published(bucket) => {
                    desk.partner(|partner, now| partner.handle_page(bucket, now));
                    desk.front(|front, now| front.handle_page(bucket, now));
                }
                News::Void(bucket) => desk.front(|front, now| front.handle_void(bucket, now)),
            },
            _ = clock.tick() => {
                desk.tell_partner_the_time();
                desk.front(|front, now| front.handle_time(now));
                desk.hall.review(&desk);
            }
        }
    }
}
