//! Admits connections, and turns the one that asks for a stream into a subscriber.
//!
//! Every wait has a deadline, and a phone past the limit is told when to come back. Partners have room
//! of their own and wait behind no phone, since no subscriber can be served without them.

use std::convert::Infallible;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hyper::body::{Body, Incoming};
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request};
use hyper_util::rt::{TokioIo, TokioTimer};
use lantern_feed::route::RESPONSE_HEAD_BYTES;
use lantern_feed::{Allowance, Class, Network, Refusal};
use lantern_protocol::Bucket;
use lantern_subscription::crowding::QUEUE_NAME;
use rustix::net::sockopt;
use rustls::ServerConfig;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{timeout, timeout_at};
use tokio_rustls::server::TlsStream;

use crate::admission::{Admission, Place};
use crate::browser::Extras;
use crate::caller::{Caller, Errand, Hello, phones_greeting};
use crate::fanout::{Fanout, Subscriber, Subscription};
use crate::lobby::Lobby;
use crate::response::{NO_STORE, Response, binary, date, refusing};
use crate::routes::{Answer, Routes};
use crate::shared::{IDLE_LIMIT, Shared};
use crate::subscriptions::Ticket;

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// For one who has queued. Her link may be full of a crowd's packets, and to hang up would only have hers sent again.
const CALLERS_HANDSHAKE_LIMIT: Duration = Duration::from_secs(30);
/// A phone that lost its turn would dial again, and wait behind all who came since.
const TURN_LIMIT: Duration = Duration::from_secs(60);
/// The same for one who is told why she waits.
const QUEUE_LIMIT: Duration = Duration::from_secs(900);
/// Connections past the limit whose first message is awaited, since it may be a partner's.
const UNHEARD: usize = 256;
/// The kernel ends a connection that accepts no bytes for this long.
const STALL_LIMIT_MS: u32 = 30_000;
/// Connections that are being turned away at one time. Others are closed without an answer.
const TURNING_AWAY: usize = 512;
const TURN_AWAY_LIMIT: Duration = Duration::from_secs(2);
/// A stream's body ends with its connection, so a page needs no framing of its own.
const STREAM_HEAD: &str = "HTTP/1.1 200 OK\r\ncontent-type: application/octet-stream\r\n\
    cache-control: no-store\r\nx-accel-buffering: no\r\nconnection: close\r\n";
const BACKLOG_STEP_BYTES: usize = 32 << 10;
/// A stream this near the newest page is fed from memory, with time to spare before its pages leave it.
const JOIN_PAGES: u64 = 32;
const TURNED_AWAY: Network = Network(u32::MAX);

type Stream = TlsStream<TcpStream>;

pub(crate) struct Listener {
    pub tls: Arc<ServerConfig>,
    pub admission: Arc<Admission>,
    pub routes: Routes,
    pub fanout: Fanout,
    /// Phones' tasks move there, so that no partner waits behind a handshake. The door goes on watching their sockets.
    pub serving: Handle,
}

pub(crate) fn prepare(listener: std::net::TcpListener) -> io::Result<TcpListener> {
    listener.set_nonblocking(true)?;
    // Accepted sockets inherit these.
    sockopt::set_tcp_nodelay(&listener, true)?;
    sockopt::set_tcp_user_timeout(&listener, STALL_LIMIT_MS)?;
    // The phones of a failed relay all arrive at once.
    rustix::net::listen(&listener, i32::from(u16::MAX))?;
    // Each of a newcomer's messages is answered, so an acknowledgement needs no packet of its own. Listening resets this.
    sockopt::set_tcp_quickack(&listener, false)?;
    TcpListener::from_std(listener)
}

impl Listener {
    pub async fn accept(self: Arc<Self>, socket: TcpListener) {
        let turning_away = Arc::new(Semaphore::new(TURNING_AWAY));
        let mut unheard = Lobby::new(UNHEARD);
        loop {
            let (socket, address) = match socket.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a phone");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            let place = self.admission.admit(address.ip());
            if let Some(errand) = phones_greeting(&socket) {
                self.clone()
                    .receive_phone((Caller::Unread(socket), errand), place, &turning_away);
                continue;
            }
            let has_place = place.is_some();
            let greeting = tokio::spawn(self.clone().greet(socket, place, turning_away.clone()));
            if !has_place {
                unheard.enter(address.ip(), greeting.abort_handle());
            }
        }
    }

    /// Reads the first message, and starts the task for that kind of caller.
    async fn greet(
        self: Arc<Self>,
        socket: TcpStream,
        place: Option<Place>,
        turning_away: Arc<Semaphore>,
    ) -> io::Result<()> {
        let limit = place.as_ref().map_or(TURN_AWAY_LIMIT, |_| HANDSHAKE_LIMIT);
        let until = tokio::time::Instant::now() + limit;
        timeout_at(until, socket.readable()).await??;
        if let Some(errand) = phones_greeting(&socket) {
            self.receive_phone((Caller::Unread(socket), errand), place, &turning_away);
            return Ok(());
        }
        let hello = timeout_at(until, Box::pin(Caller::Unread(socket).hello())).await??;
        let as_partner = (hello.client_hello().server_name())
            .and_then(|name| self.routes.subscriptions.answer_knock(name));
        if let Some(doorstep) = as_partner {
            tokio::spawn(async {
                tokio::select! {
                    _ = timeout(HANDSHAKE_LIMIT, link(hello, self)) => {}
                    _ = doorstep => {}
                }
            });
        } else {
            let errand = match hello.client_hello().server_name() {
                Some(QUEUE_NAME) => Errand::Queues,
                _ => Errand::Unknown,
            };
            self.receive_phone(
                (Caller::Read(Box::new(hello)), errand),
                place,
                &turning_away,
            );
        }
        Ok(())
    }

    fn receive_phone(
        self: Arc<Self>,
        (phone, errand): (Caller, Errand),
        place: Option<Place>,
        turning_away: &Arc<Semaphore>,
    ) {
        if let Some(place) = place {
            let ticket = || self.routes.subscriptions.ticket(place.network());
            match (errand == Errand::Queues).then(ticket).flatten() {
                // Notices must go out when the threads that shake hands have no time.
                Some(ticket) => tokio::spawn(queue(phone, self, place, ticket)),
                None => self.serving.clone().spawn(await_turn(phone, self, place)),
            };
        } else {
            self.routes.shared.count_shed();
            if errand == Errand::Queues
                && let Some(notice) = self.routes.subscriptions.turn_away()
            {
                phone.hang_up_after(&notice);
            } else if let Ok(permit) = turning_away.clone().try_acquire_owned() {
                self.serving
                    .clone()
                    .spawn(timeout(TURN_AWAY_LIMIT, turn_away(phone, self, permit)));
            }
        }
    }
}

fn http() -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_LIMIT)
        .max_buf_size(16 << 10);
    builder
}

/// A knock can be copied, so it gets nothing but the chance to ask for a link.
async fn link(hello: Hello, listener: Arc<Listener>) -> io::Result<()> {
    let subscriptions = &listener.routes.subscriptions;
    let mut stream = hello.into_stream(listener.tls.clone()).await?;
    let answer = |request: Request<Incoming>| {
        std::future::ready(match subscriptions.admit_partner(request.headers()) {
            Ok(partner) => Answer::Subscriptions(partner),
            Err(refusal) => Answer::Response(closing(&refusal), Class::Newest),
        })
    };
    match exchange(&mut stream, answer).await {
        Some((Answer::Subscriptions(partner), _)) => {
            subscriptions.take_over(partner, Box::new(stream), None)
        }
        _ => stream.shutdown().await,
    }
}

/// A refusal that ends its connection.
fn closing(refusal: &Refusal) -> Response {
    let mut response = refusing(refusal, true);
    (response.headers_mut()).insert(CONNECTION, HeaderValue::from_static("close"));
    response
}

async fn turn_away(
    phone: Caller,
    listener: Arc<Listener>,
    _: OwnedSemaphorePermit,
) -> io::Result<()> {
    // All who are turned away share one network's part of the link.
    listener.routes.shared.uplink.handshake(TURNED_AWAY).await;
    let stream = TokioIo::new(phone.shake_hands(&listener.tls).await?);
    let service = service_fn(|request: Request<Incoming>| async move {
        let mut response = refusing(&Refusal::Overloaded, true);
        Extras::for_request(request.headers()).add_to(response.headers_mut());
        Ok::<_, Infallible>(response)
    });
    let connection = http().keep_alive(false).serve_connection(stream, service);
    connection.await.map_err(io::Error::other)
}

/// A phone that has found another relay meanwhile costs no handshake.
async fn await_turn(phone: Caller, listener: Arc<Listener>, place: Place) -> io::Result<()> {
    let (accepted, routes) = (Instant::now(), &listener.routes);
    let turn = async {
        let _turn = routes.shared.uplink.handshake(place.network()).await;
        routes.subscriptions.make_way().await;
        routes.subscriptions.note_handshake();
    };
    timeout(TURN_LIMIT, phone.stays_until(turn)).await??;
    // In a box, so that a phone that only waits takes little memory.
    Box::pin(serve(phone, listener, place, accepted)).await
}

/// The same for one who comes to subscribe, whose turn the front gives.
async fn queue(
    phone: Caller,
    listener: Arc<Listener>,
    mut place: Place,
    mut ticket: Ticket,
) -> io::Result<()> {
    let accepted = Instant::now();
    let handed_over = timeout(QUEUE_LIMIT, phone.stays_until(ticket.wait(&phone))).await???;
    place.ticket = Some(ticket.into());
    listener.serving.clone().spawn(async move {
        drop(handed_over);
        Box::pin(serve(phone, listener, place, accepted)).await
    });
    Ok(())
}

async fn serve(
    phone: Caller,
    listener: Arc<Listener>,
    place: Place,
    accepted: Instant,
) -> io::Result<()> {
    let shared = &listener.routes.shared;
    let limit = (place.ticket.as_ref()).map_or(HANDSHAKE_LIMIT, |_| CALLERS_HANDSHAKE_LIMIT);
    let mut stream = timeout(limit, phone.shake_hands(&listener.tls)).await??;
    // The phone wrote its request when it dialled, and a lost packet makes that a second or more ago.
    let waited_ms = accepted.elapsed().as_millis() as u64;
    let allowance = Mutex::new(Allowance::new(place.network()));
    let answer = |request| async {
        paced_answer(
            &listener,
            request,
            place.network(),
            &mut *allowance.lock().await,
        )
        .await
    };
    let Some((takeover, extras)) = exchange(&mut stream, answer).await else {
        return stream.shutdown().await;
    };
    let (bucket, subscription) = match takeover {
        Answer::Feed(bucket, request) => {
            // It goes with the first frame.
            stream
                .get_mut()
                .1
                .writer()
                .write_all(stream_head(extras).as_bytes())?;
            (bucket, Subscription::Feed(request, waited_ms))
        }
        Answer::Stream {
            bucket,
            from,
            chained,
        } => {
            stream.write_all(stream_head(extras).as_bytes()).await?;
            let backlog = send_backlog(&mut stream, shared, bucket, from, allowance.into_inner());
            let Some((next, end)) = backlog.await else {
                return stream.shutdown().await;
            };
            // A backlog goes whole, so that a phone can show a page that does not follow its last.
            let chained_from = if chained { end } else { u64::MAX };
            (bucket, Subscription::Stream { next, chained_from })
        }
        Answer::Subscriptions(caller) => {
            return (listener.routes.subscriptions).take_over(
                caller,
                Box::new(stream),
                Some(place),
            );
        }
        Answer::Response(..) => return stream.shutdown().await,
    };
    let (socket, mut tls) = stream.into_inner();
    tls.set_buffer_limit(None);
    let socket = socket.into_std()?;
    (listener.fanout).join(bucket, subscription, Subscriber { socket, tls, place });
    Ok(())
}

fn stream_head(extras: Extras) -> String {
    format!("{STREAM_HEAD}{}date: {}\r\n\r\n", extras.lines(), date())
}

/// Answers requests until the connection ends, or one of them wants the socket for itself.
async fn exchange<F: Future<Output = Answer>>(
    stream: &mut Stream,
    answer: impl Fn(Request<Incoming>) -> F,
) -> Option<(Answer, Extras)> {
    let (wants_socket, mut socket_wanted) = mpsc::channel(1);
    let service = service_fn(|request: Request<Incoming>| async {
        let extras = Extras::for_request(request.headers());
        match answer(request).await {
            Answer::Response(mut response, _) => {
                extras.add_to(response.headers_mut());
                Ok::<_, Infallible>(response)
            }
            takeover => {
                // hyper is dropped below, before it has written a response.
                let _ = wants_socket.send((takeover, extras)).await;
                std::future::pending().await
            }
        }
    });
    tokio::select! {
        _ = http().serve_connection(TokioIo::new(stream), service) => None,
        takeover = socket_wanted.recv() => takeover,
    }
}

async fn paced_answer(
    listener: &Listener,
    request: Request<Incoming>,
    from: Network,
    allowance: &mut Allowance,
) -> Answer {
    let routes = &listener.routes;
    if allowance.only_watches(request.uri().path().ends_with("/head"))
        && listener.admission.is_nearly_full()
    {
        routes.shared.count_shed();
        return Answer::Response(closing(&Refusal::Overloaded), Class::Newest);
    }
    let (shared, is_head) = (&routes.shared, request.method() == Method::HEAD);
    let (response, class) = match routes.answer(request, from).await {
        Answer::Response(response, class) => (response, class),
        _ if is_head => (binary(Bytes::new(), NO_STORE), Class::Newest),
        takeover => return takeover,
    };
    let body_bytes = if is_head {
        0
    } else {
        response.body().size_hint().lower()
    };
    let bytes = RESPONSE_HEAD_BYTES + body_bytes as usize;
    shared.uplink.answer(allowance, class, bytes).await;
    Answer::Response(response, class)
}

/// Sends what is on disk at the phone's own speed. If the stream may go on, returns the page to send
/// next and the first that is still to come.
async fn send_backlog(
    stream: &mut Stream,
    shared: &Shared,
    bucket: Bucket,
    mut next: u64,
    mut allowance: Allowance,
) -> Option<(u64, u64)> {
    let cache = &shared.cache;
    loop {
        stream.flush().await.ok()?;
        let held = cache.servable(bucket).ok()?;
        let (end, class) = (held.numbers.end, held.class_of(next));
        let is_near = end.saturating_sub(next) <= JOIN_PAGES;
        if next >= end || is_near && cache.recall(bucket, next..end).await {
            return Some((next, end));
        }
        let run_bytes = BACKLOG_STEP_BYTES.min(shared.uplink.dispatcher().longest_run(class));
        let (_room, run_bytes) = shared.reserve_run(run_bytes).ok()?;
        let (pages, count) = cache.run(bucket, next, end - next, run_bytes).await.ok()?;
        (shared.uplink.answer(&mut allowance, class, pages.len())).await;
        stream.write_all(&pages).await.ok()?;
        next += count;
    }
}
