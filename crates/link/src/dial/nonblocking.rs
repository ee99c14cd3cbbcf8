//! Dialling on tokio.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::lookup::{Answer, Names, SYSTEM};
use super::{HEAD_START, LOOKUP_LIMIT, PROXY_LIMIT, Proxy};

/// As [`tcp_blocking`](super::tcp_blocking). Drop the future to stop it.
pub async fn tcp(address: &str, proxy: Option<&Proxy>, limit: Duration) -> io::Result<TcpStream> {
    let Some(proxy) = proxy else {
        return direct(&SYSTEM, address, limit).await;
    };
    let socket = direct(&SYSTEM, &proxy.address, limit).await;
    let socket = socket.map_err(|error| proxy.unreachable(&error))?;
    timeout(PROXY_LIMIT, proxy.open(socket, address)).await?
}

/// As [`tcp`] with no proxy and no remembered address, for a check that must notice a name that has lapsed.
pub async fn tcp_afresh(address: &str, limit: Duration) -> io::Result<TcpStream> {
    direct(&Names::of_system(), address, limit).await
}

pub(super) async fn direct(
    names: &Arc<Names>,
    address: &str,
    limit: Duration,
) -> io::Result<TcpStream> {
    let attempt = |address| async move { timeout(limit, TcpStream::connect(address)).await? };
    let socket = race(look_up(names, address).await?, attempt).await?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

async fn look_up(names: &Arc<Names>, address: &str) -> Answer {
    let (done, answer) = oneshot::channel();
    names.look_up(address, move |found| drop(done.send(found)));
    (timeout(LOOKUP_LIMIT, answer).await?).map_err(io::Error::other)?
}

/// The first attempt to succeed. Each begins when the one before has failed or had its head start.
async fn race<C, T, F>(
    candidates: impl IntoIterator<Item = C>,
    attempt: impl Fn(C) -> F,
) -> io::Result<T>
where
    F: Future<Output = io::Result<T>>,
{
    let mut failure = ErrorKind::AddrNotAvailable.into();
    let mut untried = candidates.into_iter();
    let mut running = FuturesUnordered::new();
    loop {
        running.extend(untried.next().map(&attempt));
        match timeout(HEAD_START, running.next()).await {
            Ok(Some(Ok(connected))) => return Ok(connected),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}
