//! The links between fronts and partners: one each way between any two replicas of a shard.
//!
//! The partner dials. So TLS proves the front to it, and its batches leave by a socket whose buffer
//! grows with the path, which an accepted one's does not.

#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Once};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use hyper::header::{CONNECTION, HOST, UPGRADE};
use hyper::{HeaderMap, Request};
use hyper_util::rt::TokioIo;
use lantern_feed::Refusal;
use lantern_front::{Replica, fellow_replicas};
use lantern_link::{dial, tls};
use lantern_protocol::{RelayEntry, RelayId};
use lantern_subscription::partner_frames::MAX_FRAME_BYTES;
use lantern_subscription::wire::{self, Frame};
use rustls::pki_types::ServerName;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use super::desk::Desk;
use super::knock::{self, IN_REQUEST};
use super::outbox::{Outbox, Peer, switch};

const PARTNER_HEADER: &str = "lantern-partner";
/// A partner without it knows no frames for loans or stamps, as in the middle of an upgrade.
const LENDS_HEADER: &str = "lantern-lends";
/// One without it knows none for encrypted reads.
const VOUCHES_HEADER: &str = "lantern-vouches";
const REDIAL_AFTER: Duration = Duration::from_millis(500);
/// A new link has the front ask again for all that the partner owes.
const RELINK_AFTER_MS: u64 = 250;
const CONNECT_LIMIT: Duration = Duration::from_secs(2);
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// Each side speaks twice a second.
const SILENCE_LIMIT: Duration = Duration::from_secs(6);
/// More waits in the outbox, where a new page can pass the backlog.
const UNSENT_BYTES: u32 = 512 << 10;
/// So much is handled while the front or the partner is locked once.
const READ_BYTES: usize = 64 << 10;
const OWN_BUFFER_BYTES: usize = 256 << 10;

/// A replica that has proved itself.
pub(crate) struct Fellow {
    partner: RelayId,
    lends: bool,
    vouches: bool,
}

/// Links the relay's own front and partner, and dials each other front for as long as the directory says.
pub(super) async fn keep(desk: Arc<Desk>) {
    tokio::spawn(keep_own(desk.clone()));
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
    let [lends, vouches] = [LENDS_HEADER, VOUCHES_HEADER].map(|it| headers.contains_key(it));
    Ok(Fellow {
        partner,
        lends,
        vouches,
    })
}

pub(super) async fn accept(
    desk: Arc<Desk>,
    partner: Fellow,
    mut stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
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

/// Every subscription needs this link. When either side ends, the other finds its stream closed.
async fn keep_own(desk: Arc<Desk>) {
    loop {
        let (one, other) = tokio::io::duplex(OWN_BUFFER_BYTES);
        let itself = Fellow {
            partner: desk.me,
            lends: true,
            vouches: true,
        };
        let (front, partner) = tokio::join!(
            tokio::spawn(be_front(desk.clone(), itself, one)),
            tokio::spawn(be_partner(desk.clone(), desk.me, other)),
        );
        tracing::debug!(?front, ?partner, "the relay's link to itself has ended");
        sleep(REDIAL_AFTER).await;
    }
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
        .header(VOUCHES_HEADER, "1")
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
    Fellow {
        partner,
        lends,
        vouches,
    }: Fellow,
    stream: impl AsyncRead + AsyncWrite + Send + 'static,
) -> io::Result<()> {
    let outbox = outbox_to(&desk, partner);
    desk.front(|front, now| {
        (front.links.insert(partner, outbox.clone())).inspect(|earlier| earlier.close());
        front.handle_vouching(partner, vouches);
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
    let forwarded = |questions| {
        desk.front(|front, now| {
            if front.is_link(partner, &outbox) {
                (0..questions).for_each(|_| front.handle_forwarded(partner, now));
            }
        })
    };
    carry(stream, (&outbox, forwarded), |frames| {
        desk.front(|front, now| {
            if front.is_link(partner, &outbox) {
                (frames.into_iter()).for_each(|it| front.handle_frame(partner, it, now));
            }
        });
    })
    .await
}

async fn be_partner(
    desk: Arc<Desk>,
    front: RelayId,
    stream: impl AsyncRead + AsyncWrite + Send + 'static,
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
    carry(stream, (&outbox, drop), |frames| {
        desk.partner(|partner, now| {
            (frames.into_iter()).for_each(|it| partner.handle_frame(front, it, now))
        })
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
    stream: impl AsyncRead + AsyncWrite + Send + 'static,
    (outbox, taken): (&Outbox, impl Fn(usize)),
    handle: impl Fn(Vec<T>),
) -> io::Result<()> {
    let (mut reading, writing) = tokio::io::split(stream);
    let limit = if outbox.peer == Peer::Itself {
        Duration::MAX
    } else {
        SILENCE_LIMIT
    };
    let listen = async {
        let mut unread = Vec::new();
        loop {
            handle(timeout(limit, read_frames(&mut reading, &mut unread)).await??);
            // A socket can hold thousands of frames, and other links must get their turn.
            tokio::task::yield_now().await;
        }
    };
    let writer = outbox.writer(writing);
    tokio::select! {
        ended = writer.run(taken) => ended,
        ended = listen => ended,
    }
}

/// All that have come, and at least one. `unread` keeps the start of the next.
async fn read_frames<T: Frame>(
    stream: &mut (impl AsyncRead + Unpin),
    unread: &mut Vec<u8>,
) -> io::Result<Vec<T>> {
    let mut frames = Vec::new();
    while frames.is_empty() {
        unread.reserve(READ_BYTES);
        if stream
            .read_buf(&mut (&mut *unread).limit(READ_BYTES))
            .await?
            == 0
        {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut rest = &unread[..];
        while let Some(length) = wire::framed_bytes(rest) {
            if length > MAX_FRAME_BYTES {
                return Err(io::ErrorKind::InvalidData.into());
            }
            let Some(frame) = rest.split_off(..length) else {
                break;
            };
            frames.push(T::decode(Bytes::copy_from_slice(frame)).map_err(io::Error::other)?);
        }
        unread.drain(..unread.len() - rest.len());
    }
    Ok(frames)
}

struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        (self.0)();
    }
}
