//! Dialling with threads, for the phone library.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::io::AllowStdIo;
use tokio_socks::io::Compat;

use super::lookup::{Names, SYSTEM};
use super::{HEAD_START, LOOKUP_LIMIT, PROXY_LIMIT, Proxy};

const STOP_CHECK_PERIOD: Duration = Duration::from_millis(50);

/// Connects to `address`, through `proxy` if there is one, and turns Nagle's algorithm off.
///
/// Each of the name's addresses gets `limit`. The look-up and the proxy's own work do not count
/// against it, so start any deadline for an answer when this returns. Gives up with
/// `ConnectionAborted` soon after `stopped` turns true.
pub fn tcp_blocking(
    address: &str,
    proxy: Option<&Proxy>,
    limit: Duration,
    stopped: impl Fn() -> bool,
) -> io::Result<TcpStream> {
    let Some(proxy) = proxy else {
        return direct(&SYSTEM, address, limit, &stopped);
    };
    let socket = direct(&SYSTEM, &proxy.address, limit, &stopped);
    let socket = socket.map_err(|error| proxy.unreachable(&error))?;
    let (proxy, address, (done, outcome)) = (proxy.clone(), address.to_owned(), channel());
    thread::Builder::new().spawn(move || done.send(through(&proxy, socket, &address)))?;
    wait(&outcome, PROXY_LIMIT, &stopped)?.ok_or(ErrorKind::TimedOut)?
}

/// The address, if there is only one and no look-up has to be waited for.
pub fn sole_address(address: &str) -> Option<SocketAddr> {
    let (done, answer) = channel();
    SYSTEM.look_up(address, move |found| drop(done.send(found)));
    let [address] = answer.try_recv().ok()?.ok()?.try_into().ok()?;
    Some(address)
}

pub(super) fn direct(
    names: &Arc<Names>,
    address: &str,
    limit: Duration,
    stopped: &impl Fn() -> bool,
) -> io::Result<TcpStream> {
    let (done, answer) = channel();
    names.look_up(address, move |found| drop(done.send(found)));
    let addresses = wait(&answer, LOOKUP_LIMIT, stopped)?.ok_or(ErrorKind::TimedOut)??;
    let socket = race(addresses, limit, stopped)?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

fn race(
    addresses: Vec<SocketAddr>,
    limit: Duration,
    stopped: &impl Fn() -> bool,
) -> io::Result<TcpStream> {
    let (done, outcomes) = channel();
    let mut failure = ErrorKind::AddrNotAvailable.into();
    let mut unanswered = addresses.len();
    let mut untried = addresses.into_iter();
    while unanswered > 0 {
        if let Some(address) = untried.next() {
            let done = done.clone();
            let attempt = move || done.send(TcpStream::connect_timeout(&address, limit));
            thread::Builder::new().spawn(attempt)?;
        }
        match wait(&outcomes, HEAD_START, stopped)? {
            Some(Ok(socket)) => return Ok(socket),
            Some(Err(error)) => (failure, unanswered) = (error, unanswered - 1),
            None => {}
        }
    }
    Err(failure)
}

fn through(proxy: &Proxy, socket: TcpStream, target: &str) -> io::Result<TcpStream> {
    socket.set_read_timeout(Some(PROXY_LIMIT))?;
    let opening = proxy.open(Compat::new(AllowStdIo::new(&socket)), target);
    (opening.now_or_never()).expect("blocking reads and writes are always ready")?;
    socket.set_read_timeout(None)?;
    Ok(socket)
}

/// `None` once `limit` has passed.
fn wait<T>(
    results: &Receiver<T>,
    limit: Duration,
    stopped: &impl Fn() -> bool,
) -> io::Result<Option<T>> {
    let began = Instant::now();
    while let Some(left) = limit.checked_sub(began.elapsed()) {
        if stopped() {
            return Err(ErrorKind::ConnectionAborted.into());
        }
        if let Ok(result) = results.recv_timeout(left.min(STOP_CHECK_PERIOD)) {
            return Ok(Some(result));
        }
    }
    Ok(None)
}
