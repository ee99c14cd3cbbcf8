//! Telling the organizer's own programs from other accounts', since on loopback all have one address.

use std::net::{IpAddr, SocketAddr};

use lantern_agent::http::Caller;
use tokio::sync::Semaphore;

const ESTABLISHED: &str = "01";

/// Whether the connection's other end belongs to the account that runs this process. Where the
/// system does not say, none does.
pub async fn is_ours(caller: Caller) -> bool {
    // The tables are long on a busy machine, so a flood of guesses gets one thread.
    static READING: Semaphore = Semaphore::const_new(1);
    let permit = READING.acquire().await;
    let find = move || {
        let _permit = permit;
        ["/proc/net/tcp", "/proc/net/tcp6"]
            .iter()
            .find_map(|path| owner(&std::fs::read_to_string(path).ok()?, caller.from, caller.to))
    };
    let found = tokio::task::spawn_blocking(find).await;
    found.ok().flatten() == Some(rustix::process::geteuid().as_raw())
}

/// The table's form is in proc_net(5). A socket that was closed is listed as root's.
fn owner(table: &str, from: SocketAddr, to: SocketAddr) -> Option<u32> {
    let plain = |it: SocketAddr| Some((it.ip().to_canonical(), it.port()));
    table.lines().find_map(|line| {
        let words = Vec::from_iter(line.split_whitespace());
        let [_, local, remote, state, _, _, _, uid, ..] = words[..] else {
            return None;
        };
        let is_it = state == ESTABLISHED && end(local) == plain(from) && end(remote) == plain(to);
        is_it.then(|| uid.parse().ok())?
    })
}

/// An address is printed as 32-bit words in the machine's own order.
fn end(text: &str) -> Option<(IpAddr, u16)> {
    let (address, port) = text.split_once(':')?;
    let printed = hex::decode(address).ok()?;
    let words = printed.as_chunks().0.iter();
    let bytes = Vec::from_iter(words.flat_map(|it| u32::from_be_bytes(*it).to_ne_bytes()));
    let v4 = <[u8; 4]>::try_from(&bytes[..]).map(IpAddr::from);
    let address = v4.or_else(|_| <[u8; 16]>::try_from(&bytes[..]).map(IpAddr::from));
    let port = u16::from_str_radix(port, 16).ok()?;
    Some((address.ok()?.to_canonical(), port))
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_connection_is_its_makers_while_it_is_open() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let to = listener.local_addr().unwrap();
        let stream = TcpStream::connect(to).unwrap();
        let from = stream.local_addr().unwrap();
        let find = || owner(&std::fs::read_to_string("/proc/net/tcp").unwrap(), from, to);
        // A line can be missed while other sockets come and go.
        let found = std::iter::repeat_with(find).take(20).flatten().next();
        assert_eq!(found, Some(rustix::process::geteuid().as_raw()));
        drop(stream);
        assert_eq!(find(), None);
    }
}
