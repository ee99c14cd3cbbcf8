//! Admits connections, and turns the one that asks for a stream into a subscriber.
//!
//! Every wait has a deadline, and a phone past the limit is told when to come back.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Body;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use lantern_protocol::Bucket;
use rustix::net::sockopt;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::fanout::Subscriber;
use crate::routes::{self, Answer};
use crate::uplink::NoRoom;
use crate::{Shared, light};

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// Between the requests of one connection.
pub(crate) const IDLE_LIMIT: Duration = Duration::from_secs(60);
/// The kernel ends a connection that accepts no bytes for this long.
const STALL_LIMIT_MS: u32 = 30_000;
/// Bounds the kernel's memory for a slow phone, and still carries over 1 MB/s at 80 ms.
const SEND_BUFFER_BYTES: usize = 64 << 10;
/// Connections that are being turned away at one time. Others wait in the kernel's queue.
const TURNING_AWAY: usize = 512;
const TURN_AWAY_LIMIT: Duration = Duration::from_secs(2);
/// A stream's body ends with its connection, so a page needs no framing of its own.
const STREAM_HEAD: &[u8] = b"HTTP/1.1 200 OK\r\ncontent-type: application/octet-stream\r\n\
    cache-control: no-store\r\nx-accel-buffering: no\r\nconnection: close\r\n\r\n";
const BACKLOG_STEP_BYTES: usize = 32 << 10;
/// A stream this near the newest page is fed from memory, with time to spare before its pages leave it.
const JOIN_PAGES: u64 = 32;
/// What a relay sends to open and close a connection, and the head of a response.
const HANDSHAKE_BYTES: usize = 2000;
const RESPONSE_HEAD_BYTES: usize = 120;

pub(crate) fn prepare(listener: std::net::TcpListener) -> io::Result<TcpListener> {
    listener.set_nonblocking(true)?;
    // Accepted sockets inherit these.
    sockopt::set_tcp_nodelay(&listener, true)?;
    sockopt::set_socket_send_buffer_size(&listener, SEND_BUFFER_BYTES)?;
    sockopt::set_tcp_user_timeout(&listener, STALL_LIMIT_MS)?;
    // The phones of a failed relay all arrive at once.
    rustix::net::listen(&listener, i32::from(u16::MAX))?;
    TcpListener::from_std(listener)
}

pub(crate) async fn accept(listener: TcpListener, tls: TlsAcceptor, shared: Arc<Shared>) {
    let turning_away = Arc::new(Semaphore::new(TURNING_AWAY));
    loop {
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a phone");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        shared.uplink.charge(HANDSHAKE_BYTES);
        if let Ok(place) = shared.room.clone().try_acquire_owned() {
            tokio::spawn(serve(socket, tls.clone(), shared.clone(), place));
        } else if let Ok(turn) = turning_away.clone().acquire_owned().await {
            shared.counters.count_shed();
            let refusal = turn_away(socket, tls.clone(), turn);
            tokio::spawn(timeout(TURN_AWAY_LIMIT, refusal));
        }
    }
}

fn http() -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_LIMIT)
        .max_buf_size(16 << 10)
        .auto_date_header(false);
    builder
}

async fn turn_away(socket: TcpStream, tls: TlsAcceptor, _: OwnedSemaphorePermit) -> io::Result<()> {
    let stream = TokioIo::new(tls.accept(socket).await?);
    let service = service_fn(|_| async { Ok::<_, Infallible>(routes::overloaded()) });
    let connection = http().keep_alive(false).serve_connection(stream, service);
    connection.await.map_err(io::Error::other)
}

async fn serve(
    socket: TcpStream,
    tls: TlsAcceptor,
    shared: Arc<Shared>,
    place: OwnedSemaphorePermit,
) -> io::Result<()> {
    let stream = timeout(HANDSHAKE_LIMIT, tls.accept(socket)).await??;
    let (wants_socket, mut socket_wanted) = mpsc::channel(1);
    let service = service_fn(|request| {
        let (shared, wants_socket) = (&shared, &wants_socket);
        async move {
            match routes::answer(shared, request).await {
                Answer::Response(response) => match shared.uplink.pull(bytes_of(&response)).await {
                    Ok(()) => Ok::<_, Infallible>(response),
                    Err(NoRoom) => {
                        shared.counters.count_shed();
                        Ok(routes::overloaded())
                    }
                },
                Answer::Status(response) => {
                    shared.uplink.charge(bytes_of(&response));
                    Ok(response)
                }
                takeover => {
                    // hyper gives up the socket below, before it has written a response.
                    let _ = wants_socket.send(takeover).await;
                    std::future::pending().await
                }
            }
        }
    });
    let mut connection = http().serve_connection(TokioIo::new(stream), service);
    let takeover = tokio::select! {
        ended = &mut connection => return ended.map_err(io::Error::other),
        Some(takeover) = socket_wanted.recv() => takeover,
    };
    let stream = connection.into_parts().io.into_inner();
    match takeover {
        Answer::Stream {
            bucket,
            from,
            chained,
        } => subscribe(stream, &shared, bucket, from, chained, place).await,
        Answer::Light(bucket) => light::converse(stream, &shared, bucket).await,
        Answer::Response(_) | Answer::Status(_) => Ok(()),
    }
}

fn bytes_of(response: &routes::Response) -> usize {
    RESPONSE_HEAD_BYTES + response.body().size_hint().lower() as usize
}

/// Sends the backlog that is on disk at the phone's own speed, then hands the socket to the fan-out thread.
async fn subscribe(
    mut stream: TlsStream<TcpStream>,
    shared: &Shared,
    bucket: Bucket,
    mut next: u64,
    chained: bool,
    place: OwnedSemaphorePermit,
) -> io::Result<()> {
    stream.write_all(STREAM_HEAD).await?;
    let end = loop {
        stream.flush().await?;
        let Ok(held) = shared.shelf.source.pages(bucket) else {
            return Ok(());
        };
        let is_near =
            held.end.saturating_sub(next) <= JOIN_PAGES && shared.shelf.source.is_current(bucket);
        if next >= held.end || is_near && shared.shelf.recall(bucket, next..held.end).await {
            break held.end;
        }
        let run = shared
            .shelf
            .run(bucket, next, held.end - next, BACKLOG_STEP_BYTES);
        let (pages, count) = run.await?;
        if let Err(NoRoom) = shared.uplink.pull(pages.len()).await {
            shared.counters.count_shed();
            return Ok(());
        }
        stream.write_all(&pages).await?;
        shared.counters.count_served(pages.len());
        next += count;
    };
    let (socket, mut tls) = stream.into_inner();
    tls.set_buffer_limit(None);
    let subscriber = Subscriber {
        socket: socket.into_std()?,
        tls,
        next,
        // A backlog goes whole, so that a phone can show a page that does not follow its last.
        chained_from: if chained { end } else { u64::MAX },
        _place: place,
    };
    shared.fanout.join(bucket, subscriber);
    Ok(())
}
