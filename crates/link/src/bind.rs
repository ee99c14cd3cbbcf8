//! Opening the sockets that a relay listens on.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, UdpSocket};

use socket2::{Domain, Socket, Type};

/// All agents, or a relay's load of phones, reconnect at once after a restart.
const BACKLOG: i32 = 4096;

/// Where to listen for an address in the directory: on its port, and on every interface unless it is
/// a loopback address. A host name may stand for either family, so it gets both.
pub fn local_address(listed: &str) -> io::Result<SocketAddr> {
    let everywhere: IpAddr = match listed.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => return Ok(address),
        Ok(SocketAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        Ok(SocketAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        Err(_) => every_address(),
    };
    let port = (listed.rsplit_once(':')).and_then(|(_, port)| port.parse().ok());
    let port = port.ok_or_else(|| io::Error::other("it names no port"))?;
    Ok(SocketAddr::new(everywhere, port))
}

/// A nonblocking listener. `[::]` takes IPv4 too, whatever the host's default is.
pub fn tcp(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = open(address, Type::STREAM)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// A nonblocking socket, for the same addresses as [`tcp`].
pub fn udp(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = open(address, Type::DGRAM)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

fn open(address: SocketAddr, kind: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), kind, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// Of both families, if the host has both.
pub fn every_address() -> IpAddr {
    match Socket::new(Domain::IPV6, Type::DGRAM, None) {
        Ok(_) => Ipv6Addr::UNSPECIFIED.into(),
        Err(_) => Ipv4Addr::UNSPECIFIED.into(),
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;

    use super::*;

    #[test]
    fn a_host_name_listens_on_both_families() {
        let listener = tcp(local_address("relay.example:0").unwrap()).unwrap();
        let port = listener.local_addr().unwrap().port();
        TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
        if TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).is_ok() {
            TcpStream::connect((Ipv6Addr::LOCALHOST, port)).unwrap();
        }
    }

    #[test]
    fn only_a_loopback_address_is_kept() {
        let local = |listed| local_address(listed).map(|address| address.to_string());
        assert_eq!(local("127.0.0.2:7").unwrap(), "127.0.0.2:7");
        assert_eq!(local("192.0.2.1:7").unwrap(), "0.0.0.0:7");
        assert_eq!(local("[2001:db8::1]:7").unwrap(), "[::]:7");
        assert!(local("relay.example").is_err());
    }
}
