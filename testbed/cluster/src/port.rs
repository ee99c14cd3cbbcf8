//! Loopback ports that stay ours while the relay that uses them is down.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use socket2::{Domain, SockRef, Socket, Type};

/// Below the ports that the kernel gives to whoever asks for any, so no UDP socket lands on ours. Those
/// start at 32,768 by default, and at 16,384 on some virtual machines.
const PORTS: Range<u16> = 10_000..16_384;
const ATTEMPTS: usize = 1000;

/// A port for both TCP and UDP. A TCP socket that is bound and never listens keeps other
/// reservations off it, while a process that sets `SO_REUSEADDR` can listen there.
pub struct ReservedPort {
    pub address: SocketAddr,
    _socket: Socket,
}

impl ReservedPort {
    pub fn new() -> io::Result<Self> {
        let attempts = (0..ATTEMPTS).map(|_| Self::take(rand::random_range(PORTS)));
        let taken = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
        let mut outcomes = attempts.filter(|outcome| !outcome.as_ref().is_err_and(taken));
        (outcomes.next()).unwrap_or(Err(io::ErrorKind::AddrInUse.into()))
    }

    fn take(port: u16) -> io::Result<Self> {
        let everywhere = SocketAddr::from((Ipv4Addr::UNSPECIFIED, port));
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.bind(&everywhere.into())?;
        // A program that another thread is starting holds this probe for a moment after we drop it.
        SockRef::from(&UdpSocket::bind(everywhere)?).set_reuse_address(true)?;
        socket.set_reuse_address(true)?;
        Ok(Self {
            address: (Ipv4Addr::LOCALHOST, port).into(),
            _socket: socket,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_reserved_port_refuses_connections_until_someone_listens() {
        let port = ReservedPort::new().unwrap();
        assert!(ReservedPort::take(port.address.port()).is_err());
        assert!(TcpStream::connect(port.address).is_err());
        let _listener = TcpListener::bind(port.address).unwrap();
        assert!(TcpStream::connect(port.address).is_ok());
    }

    #[test]
    fn a_reserved_port_takes_datagrams_at_once_while_other_threads_start_programs() {
        let starter = std::thread::spawn(|| {
            for _ in 0..200 {
                std::process::Command::new("true").status().unwrap();
            }
        });
        while !starter.is_finished() {
            let port = ReservedPort::new().unwrap();
            let socket = Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
            socket.set_reuse_address(true).unwrap();
            socket.bind(&port.address.into()).unwrap();
        }
    }
}
