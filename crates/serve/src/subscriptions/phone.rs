//! One phone's connection to its front.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::FutureExt;
use lantern_feed::Network;
use lantern_front::{PhoneId, limits};
use lantern_protocol::Bucket;
use lantern_subscription::crowding::KEYS_HEADER;
use lantern_subscription::frames::{ASK_KIND, Request, SharingNumber};
use lantern_subscription::wire::{Frame, HEAD_BYTES};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use tokio_rustls::server::TlsStream;

use super::desk::Desk;
use super::outbox::{Outbox, Peer, Sink, read_frame, read_head, switch, switching};
use crate::admission::Place;
use crate::browser::WebSocket;
use crate::shared::{IDLE_LIMIT, OWN_BYTES};

const GOODBYE_LIMIT: Duration = Duration::from_secs(1);
/// A question may take any time to come, as long as each piece of this length takes less than [`IDLE_LIMIT`].
const PIECE_BYTES: usize = 4096;
/// A browser or a proxy hides acknowledgements from the phone, so she is told this often that pieces are coming.
const PROGRESS_EVERY: Duration = Duration::from_millis(500);

pub(super) async fn serve(
    desk: Arc<Desk>,
    (bucket, wants_keys): (Bucket, bool),
    mut stream: Box<TlsStream<TcpStream>>,
    mut place: Place,
) -> io::Result<()> {
    let mut first = Vec::new();
    if wants_keys {
        // It stays in the buffer, and shares a packet with the keys.
        let head = switching(&format!("{KEYS_HEADER}: 1\r\n"));
        io::Write::write_all(&mut stream.get_mut().1.writer(), head.as_bytes())?;
        first = Request::Keys.encode();
    } else {
        switch(&mut stream).await?;
    }
    match converse(&desk, (bucket, &mut place), (&first, stream)).await {
        Some(mut stream) => timeout(GOODBYE_LIMIT, stream.shutdown()).await?,
        None => Ok(()),
    }
}

pub(super) async fn serve_browser(
    desk: Arc<Desk>,
    bucket: Bucket,
    (socket, stream): (WebSocket, impl AsyncRead + AsyncWrite + Unpin),
    mut place: Place,
) -> io::Result<()> {
    // A layout may grow while the connection lasts.
    let socket = socket.taking(2 * limits::request_bytes(&desk.moment()));
    let place = (bucket, &mut place);
    let talk = |bytes| converse(&desk, place, (&[], bytes)).map(drop);
    socket.carry(stream, talk).await
}

/// Its subscriptions end when it is dropped.
struct Connected<'a>(&'a Desk, PhoneId);

impl Drop for Connected<'_> {
    fn drop(&mut self) {
        self.0.front(|front, _| {
            front.phones.remove(&self.1);
            front.handle_hang_up(self.1);
        });
    }
}

/// She is taken to have sent `first` before the stream began. Returns the stream, for a goodbye.
async fn converse(
    desk: &Desk,
    (bucket, place): (Bucket, &mut Place),
    (first, stream): (&[u8], impl AsyncRead + AsyncWrite + Send + 'static),
) -> Option<Sink> {
    let (network, ticket) = (place.network(), place.ticket.take());
    let outbox = Arc::new(Outbox::new(Peer::Phone(network)));
    let phone = desk.front(|front, _| {
        let phone = front.handle_phone(bucket, network);
        if let Some(ticket) = &ticket {
            front.handle_caller_gone(ticket.caller, Some(phone));
        }
        front.phones.insert(phone, outbox.clone());
        phone
    });
    drop(ticket);
    let _connected = Connected(desk, phone);
    let (reading, writing) = tokio::io::split(stream);
    let taken =
        |fetches| desk.front(|front, _| (0..fetches).for_each(|_| front.handle_taken(phone)));
    let writer = outbox.writer(writing);
    tokio::select! {
        biased;
        _ = writer.run(taken) => {}
        _ = listen(desk, (phone, network), first.chain(reading)) => {}
    }
    writer.finish()
}

async fn listen(
    desk: &Desk,
    (phone, network): (PhoneId, Network),
    mut stream: impl AsyncRead + Unpin,
) -> io::Result<()> {
    let mut gathered = None;
    loop {
        let kind = match timeout(IDLE_LIMIT, stream.read_u8()).await {
            Err(_) if desk.front(|front, _| front.has_sharing(phone)) => continue,
            kind => kind??,
        };
        // In a box, so that a phone that only listens takes less memory.
        Box::pin(async {
            let Some(request) = read_request(desk, (phone, network), &mut stream, kind).await?
            else {
                return Ok(());
            };
            let cost = desk.front(|front, now| front.cost(phone, &request, now));
            if cost.opening_us > 0 {
                desk.gates.gather(&mut gathered).await;
            }
            desk.gates.pass(network, cost).await;
            let uploaded = match &request {
                Request::Ask {
                    question, bytes, ..
                } => bytes.as_ref().map(|_| *question),
                _ => None,
            };
            if let Some((question, store)) = uploaded.zip(desk.questions.get()) {
                store.note_upload(question, network);
            }
            desk.front(|front, now| {
                front.handle_request(phone, request, now);
                let outbox = &front.phones[&phone];
                outbox.allow(front.unread_bytes(phone));
                outbox.has_uploaded.fetch_or(uploaded.is_some(), Relaxed);
            });
            io::Result::Ok(())
        })
        .await?;
    }
}

/// The rest of one whose first byte has been read. `None` if it was a question for which the front had no room.
async fn read_request(
    desk: &Desk,
    (phone, network): (PhoneId, Network),
    stream: &mut (impl AsyncRead + Unpin),
    kind: u8,
) -> io::Result<Option<Request>> {
    if kind != ASK_KIND {
        let most_bytes = limits::request_bytes(&desk.moment());
        let request = timeout(IDLE_LIMIT, read_frame(stream, kind, most_bytes));
        return request.await?.map(Some);
    }
    let most_bytes = limits::ask_bytes(&desk.moment());
    let (mut frame, length) = timeout(IDLE_LIMIT, read_head(stream, kind, most_bytes)).await??;
    let mut rest = stream.take((length - HEAD_BYTES) as u64);
    if length > OWN_BYTES {
        let time_us = limits::upload_us(length, &desk.moment());
        timeout(IDLE_LIMIT, desk.gates.pass_upload(network, time_us)).await?;
    }
    let mut told_at = Instant::now();
    // It takes memory only as its bytes come, so a stranger cannot fill the room with heads.
    while frame.len() < length {
        let start = frame.len();
        let end = length.min((start + 1).next_multiple_of(PIECE_BYTES));
        frame.reserve_exact(length.min(end.next_multiple_of(OWN_BYTES)) - start);
        frame.resize(end, 0);
        timeout(IDLE_LIMIT, rest.read_exact(&mut frame[start..])).await??;
        let asker = (phone, SharingNumber(frame[HEAD_BYTES]));
        if length > OWN_BYTES
            && !desk.front(|front, now| front.handle_upload(asker, end - start, now))
        {
            drop(frame);
            timeout(
                IDLE_LIMIT,
                tokio::io::copy(&mut rest, &mut tokio::io::sink()),
            )
            .await??;
            return Ok(None);
        }
        if end < length && told_at.elapsed() >= PROGRESS_EVERY {
            told_at = Instant::now();
            desk.front(|front, now| front.handle_slow_upload(phone, now));
        }
    }
    let request = Request::decode(frame.into());
    request.map(Some).map_err(io::Error::other)
}
