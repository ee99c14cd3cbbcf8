//! Serving HTTP on a local port that anyone on the machine can reach.
//!
//! A connection is a stranger's until a handler [vouches](Caller::vouch) for it. Strangers have few
//! places and little time, and the oldest makes way for a newcomer, so they can neither use up the
//! process nor keep others out.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tower_layer::Layer;

/// Or half the files that the process may open, if that is fewer.
const MAX_CONNECTIONS: u64 = 2048;
pub const MAX_STRANGERS: usize = 128;
const MAX_HEAD_BYTES: usize = 128 << 10;
/// Time for a request to be read and vouched for, before its connection can be made to give way.
const GRACE: Duration = Duration::from_millis(250);
/// After this a stranger may finish one request, within [`PARTING`].
const STRANGER_LIFE: Duration = Duration::from_secs(20);
const PARTING: Duration = Duration::from_secs(10);
const LONGEST_IDLE: Duration = Duration::from_secs(600);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// The connection that a request came on. It is among each request's extensions.
#[derive(Clone)]
pub struct Caller {
    pub from: SocketAddr,
    pub to: SocketAddr,
    is_known: Arc<AtomicBool>,
}

impl Caller {
    /// It has shown a secret, so it may stay.
    pub fn vouch(&self) {
        self.is_known.store(true, Relaxed);
    }

    fn is_known(&self) -> bool {
        self.is_known.load(Relaxed)
    }
}

/// Once this is dropped, connections end after the requests that are under way.
pub async fn serve(listener: &TcpListener, routes: Router) -> Infallible {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let places = (files / 2).min(MAX_CONNECTIONS) as usize;
    let room = Arc::new(Semaphore::new(places));
    let (_open, closed) = watch::channel(());
    let mut strangers = VecDeque::<(Instant, Caller, AbortHandle)>::new();
    loop {
        let is_there = |it: &(_, Caller, AbortHandle)| !it.1.is_known() && !it.2.is_finished();
        strangers.retain(is_there);
        if strangers.len() >= MAX_STRANGERS.min(places / 2).max(1) {
            let (came, _, task) = &strangers[0];
            if came.elapsed() < GRACE {
                sleep_until((*came + GRACE).min(Instant::now() + GRACE / 50)).await;
            } else {
                task.abort();
                strangers.pop_front();
            }
            continue;
        }
        let place = room.clone().acquire_owned().await;
        let Ok((stream, caller)) = accept(listener).await else {
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        let serving = converse(stream, caller.clone(), routes.clone(), closed.clone());
        let task = tokio::spawn(async move {
            serving.await;
            drop(place);
        });
        strangers.push_back((Instant::now(), caller, task.abort_handle()));
    }
}

async fn accept(listener: &TcpListener) -> std::io::Result<(TcpStream, Caller)> {
    let (stream, from) = listener.accept().await?;
    let (to, is_known) = (stream.local_addr()?, Arc::default());
    Ok((stream, Caller { from, to, is_known }))
}

async fn converse(
    stream: TcpStream,
    caller: Caller,
    routes: Router,
    mut closed: watch::Receiver<()>,
) {
    let service = TowerToHyperService::new(Extension(caller.clone()).layer(routes));
    let mut connection = pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(LONGEST_IDLE)
            .max_buf_size(MAX_HEAD_BYTES)
            .serve_connection(TokioIo::new(stream), service)
    );
    let overstayed = async {
        sleep(STRANGER_LIFE).await;
        if caller.is_known() {
            std::future::pending().await
        }
    };
    tokio::select! {
        _ = &mut connection => return,
        _ = closed.changed() => {}
        () = overstayed => {}
    }
    connection.as_mut().graceful_shutdown();
    if timeout(PARTING, &mut connection).await.is_err() && caller.is_known() {
        let _ended = connection.await;
    }
}
