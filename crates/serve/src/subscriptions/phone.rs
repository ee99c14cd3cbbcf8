//! One phone's connection to its front.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use lantern_feed::Network;
use lantern_front::{PhoneId, limits};
use lantern_protocol::Bucket;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use super::desk::Desk;
use super::outbox::{Outbox, Peer, read_frame, switch};
use crate::admission::Place;
use crate::browser::WebSocket;
use crate::shared::IDLE_LIMIT;

const GOODBYE_LIMIT: Duration = Duration::from_secs(1);

pub(super) async fn serve(
    desk: Arc<Desk>,
    bucket: Bucket,
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    place: Place,
) -> io::Result<()> {
    switch(&mut stream).await?;
    converse(&desk, (bucket, place.network()), &mut stream).await;
    timeout(GOODBYE_LIMIT, stream.shutdown()).await?
}

pub(super) async fn serve_browser(
    desk: Arc<Desk>,
    bucket: Bucket,
    (socket, stream): (WebSocket, impl AsyncRead + AsyncWrite + Unpin),
    place: Place,
) -> io::Result<()> {
    // A layout may grow while the connection lasts.
    let socket = socket.taking(2 * limits::request_bytes(&desk.moment()));
    socket
        .carry(stream, |bytes| {
            converse(&desk, (bucket, place.network()), bytes)
        })
        .await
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

async fn converse(
    desk: &Desk,
    (bucket, network): (Bucket, Network),
    stream: impl AsyncRead + AsyncWrite,
) {
    let outbox = Arc::new(Outbox::new(Peer::Phone));
    let phone = desk.front(|front, _| {
        let phone = front.handle_phone(bucket, network);
        front.phones.insert(phone, outbox.clone());
        phone
    });
    let _connected = Connected(desk, phone);
    let (reading, writing) = tokio::io::split(stream);
    let taken =
        |fetches| desk.front(|front, _| (0..fetches).for_each(|_| front.handle_taken(phone)));
    tokio::select! {
        biased;
        _ = outbox.write_to(writing, taken) => {}
        _ = listen(desk, (phone, network), reading) => {}
    }
}

async fn listen(
    desk: &Desk,
    (phone, network): (PhoneId, Network),
    mut stream: impl AsyncRead + Unpin,
) -> io::Result<()> {
    loop {
        let kind = match timeout(IDLE_LIMIT, stream.read_u8()).await {
            Err(_) if desk.front(|front, _| front.has_sharing(phone)) => continue,
            kind => kind??,
        };
        let most_bytes = limits::request_bytes(&desk.moment());
        // In a box, so that a phone that only listens takes less memory.
        Box::pin(async {
            let request = timeout(IDLE_LIMIT, read_frame(&mut stream, kind, most_bytes)).await??;
            let cost = desk.front(|front, now| front.cost(phone, &request, now));
            desk.gates.pass(network, cost).await;
            desk.front(|front, now| front.handle_request(phone, request, now));
            io::Result::Ok(())
        })
        .await?;
    }
}
