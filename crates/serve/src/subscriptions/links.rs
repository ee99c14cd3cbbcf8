//! The links between fronts and partners: one each way between any two replicas of a shard.
//!
//! The partner dials. So TLS proves the front to it, and its batches leave by a socket whose buffer
//! grows with the path, which an accepted one's does not.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Once};
use std::time::Duration;

use hyper::header::{CONNECTION, HOST, UPGRADE};
use hyper::{HeaderMap, Request};
use hyper_util::rt::TokioIo;
use lantern_feed::Refusal;
use lantern_front::{Replica, fellow_replicas};
use lantern_link::{dial, tls};
use lantern_protocol::{RelayEntry, RelayId};
use lantern_subscription::partner_frames::MAX_FRAME_BYTES;
use lantern_subscription::wire::Frame;
use rustls::pki_types::ServerName;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use super::desk::Desk;
use super::knock::{self, IN_REQUEST};
use super::outbox::{Outbox, Peer, read_frame, switch};

const PARTNER_HEADER: &str = "lantern-partner";
/// A partner without it knows no frames for loans or stamps, as in the middle of an upgrade.
const LENDS_HEADER: &str = "lantern-lends";
const REDIAL_AFTER: Duration = Duration::from_millis(500);
/// A new link has the front ask again for all that the partner owes.
const RELINK_AFTER_MS: u64 = 250;
const CONNECT_LIMIT: Duration = Duration::from_secs(2);
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// Each side speaks twice a second.
const SILENCE_LIMIT: Duration = Duration::from_secs(6);
/// More waits in the outbox, where a new page can pass the backlog.
const UNSENT_BYTES: u32 = 512 << 10;
const OWN_BUFFER_BYTES: usize = 256 << 10;

/// A replica that has proved itself.
pub(crate) struct Fellow {
    partner: RelayId,
    lends: bool,
}

/// Links the relay's own front and partner, and dials each other front for as long as the directory says.
pub(super) async fn keep(desk: Arc<Desk>) {
    let (one, other) = tokio::io::duplex(OWN_BUFFER_BYTES);
    tokio::spawn(be_front(
        desk.clone(),
        Fellow {
            partner: desk.me,
            lends: true,
        },
        one,
    ));
    tokio::spawn(be_partner(desk.clone(), desk.me, other));
    let mut dialled = HashMap::<RelayId, (String, JoinHandle<()>)>::new();
    loop {
        let now = desk.moment();
        let fellows = fellow_replicas(now.directories(), desk.me, now.now().unix_ms);
        let is_outdated = |id: &_, (address, _): &mut (String, _)| {
            fellows
                .get(id)
                .is_none_or(|it| it.public_address != *address)
        };
        for (id, (_, dialling)) in dialled.extract_if(is_outdated) {
            dialling.abort();
            desk.front(|front, _| front.links.get(&id).map(|link| link.close()));
        }
        for (id, front) in fellows {
            let dial = || {
                (
                    front.public_address.clone(),
                    tokio::spawn(keep_dialling(desk.clone(), front.clone())),
                )
            };
            dialled.entry(id).or_insert_with(dial);
        }
        sleep(REDIAL_AFTER).await;
    }
}

/// The fellow replica that made this request.
pub(super) fn admit(desk: &Desk, headers: &HeaderMap) -> Result<Fellow, Refusal> {
    let now = desk.moment();
    let prove = || IN_REQUEST.check(desk, headers.get(PARTNER_HEADER)?.to_str().ok()?, &[]);
    let partner = prove().ok_or(Refusal::NotFound(
        "only a replica of one of this relay's shards is its partner",
    ))?;
    let mut linked_at_ms = desk.linked_at_ms.lock();
    if (linked_at_ms.get(&partner)).is_some_and(|at_ms| now.now().ms < at_ms + RELINK_AFTER_MS) {
        return Err(Refusal::Overloaded);
    }
    linked_at_ms.insert(partner, now.now().ms);
    let lends = headers.contains_key(LENDS_HEADER);
    Ok(Fellow { partner, lends })
}

pub(super) async fn accept(
    desk: Arc<Desk>,
    partner: Fellow,
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
) -> io::Result<()> {
    switch(&mut stream).await?;
    be_front(desk, partner, stream).await
}

/// A city's link carries over 20 Mbit/s. CUBIC takes every loss for congestion, and at 1% of it and a
/// round trip of 60 ms sends a tenth of that. BBR goes by the rate that arrives.
pub(super) fn tune(socket: &TcpStream) -> io::Result<()> {
    static WARNING: Once = Once::new();
    if let Err(error) = rustix::net::sockopt::set_tcp_congestion(socket, "bbr") {
        WARNING.call_once(|| {
            tracing::warn!(%error, "links to other replicas cannot use BBR, so lost packets will make subscribers late; run `modprobe tcp_bbr` as root, and restart the relay");
        });
    }
    SockRef::from(socket).set_tcp_notsent_lowat(UNSENT_BYTES)
}

async fn keep_dialling(desk: Arc<Desk>, front: RelayEntry) {
    loop {
        let linked = async {
            let stream = timeout(HANDSHAKE_LIMIT, dial(&desk, &front)).await??;
            be_partner(desk.clone(), front.id, stream).await
        };
        if let Err(error) = linked.await {
            tracing::debug!(relay = %front.id, %error, "no link to a front");
        }
        sleep(REDIAL_AFTER).await;
    }
}

async fn dial(desk: &Desk, front: &RelayEntry) -> io::Result<impl AsyncRead + AsyncWrite + use<>> {
    let socket = dial::tcp(&front.public_address, None, CONNECT_LIMIT).await?;
    tune(&socket)?;
    let mut config = tls::anonymous_client(front.card.signing);
    // The knock travels as the server's name.
    Arc::make_mut(&mut config).enable_sni = true;
    let connector = TlsConnector::from(config);
    let knock = ServerName::try_from(knock::make(desk, front)).map_err(io::Error::other)?;
    let stream = TokioIo::new(connector.connect(knock, socket).await?);
    let request = Request::get("/v1/partner")
        .header(HOST, "lantern")
        .header(CONNECTION, "upgrade")
        .header(UPGRADE, lantern_subscription::frames::UPGRADE)
        .header(LENDS_HEADER, "1")
        .header(PARTNER_HEADER, IN_REQUEST.make(desk, front, &[]));
    let request = request.body(String::new()).map_err(io::Error::other)?;
    let upgrade = async {
        let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
        let upgraded = async { hyper::upgrade::on(sender.send_request(request).await?).await };
        tokio::try_join!(upgraded, connection.with_upgrades())
    };
    Ok(TokioIo::new(upgrade.await.map_err(io::Error::other)?.0))
}

async fn be_front(
    desk: Arc<Desk>,
    Fellow { partner, lends }: Fellow,
    stream: impl AsyncRead + AsyncWrite,
) -> io::Result<()> {
    let outbox = outbox_to(&desk, partner);
    desk.front(|front, now| {
        (front.links.insert(partner, outbox.clone())).inspect(|earlier| earlier.close());
        front.handle_linked(partner, now);
        if !lends {
            front.handle_no_lending(partner);
        }
    });
    let _unlink = OnDrop(|| {
        desk.front(|front, _| {
            if front.is_link(partner, &outbox) {
                front.links.remove(&partner);
                front.handle_unlinked(partner);
            }
        });
    });
    carry(stream, &outbox, |frame| {
        desk.front(|front, now| {
            front
                .is_link(partner, &outbox)
                .then(|| front.handle_frame(partner, frame, now))
        });
    })
    .await
}

async fn be_partner(
    desk: Arc<Desk>,
    front: RelayId,
    stream: impl AsyncRead + AsyncWrite,
) -> io::Result<()> {
    let outbox = outbox_to(&desk, front);
    desk.partner(|partner, now| {
        partner.links.insert(front, outbox.clone());
        partner.handle_linked(front, now);
    });
    let _unlink = OnDrop(|| {
        desk.partner(|partner, _| {
            if partner.is_link(front, &outbox) {
                partner.links.remove(&front);
                partner.handle_unlinked(front);
            }
        });
    });
    carry(stream, &outbox, |frame| {
        desk.partner(|partner, now| partner.handle_frame(front, frame, now))
    })
    .await
}

fn outbox_to(desk: &Desk, relay: RelayId) -> Arc<Outbox> {
    Arc::new(Outbox::new(if relay == desk.me {
        Peer::Itself
    } else {
        Peer::Replica
    }))
}

async fn carry<T: Frame>(
    stream: impl AsyncRead + AsyncWrite,
    outbox: &Outbox,
    handle: impl Fn(T),
) -> io::Result<()> {
    let (mut reading, writing) = tokio::io::split(stream);
    let limit = if outbox.peer == Peer::Itself {
        Duration::MAX
    } else {
        SILENCE_LIMIT
    };
    let listen = async {
        loop {
            let frame = async {
                let kind = reading.read_u8().await?;
                read_frame(&mut reading, kind, MAX_FRAME_BYTES).await
            };
            handle(timeout(limit, frame).await??);
        }
    };
    tokio::select! {
        ended = outbox.write_to(writing, drop) => ended,
        ended = listen => ended,
    }
}

struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        (self.0)();
    }
}
