//! A proxy for agents.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::thread;

/// Serves one SOCKS5 connection to a port on loopback that it `allows`: RFC 1928.
pub fn serve(mut client: TcpStream, allows: impl Fn(u16) -> bool) -> io::Result<u64> {
    let take = |mut from: &TcpStream, count: usize| {
        let mut bytes = vec![0; count];
        from.read_exact(&mut bytes).map(|()| bytes)
    };
    take(&client, take(&client, 2)?[1].into())?;
    client.write_all(&[5, 0])?;
    let address_bytes = match take(&client, 4)?[3] {
        1 => 4,
        _ => take(&client, 1)?[0].into(),
    };
    let port = u16::from_be_bytes(
        take(&client, address_bytes + 2)?[address_bytes..]
            .try_into()
            .unwrap(),
    );
    if !allows(port) {
        return Ok(0);
    }
    let mut server = TcpStream::connect(("127.0.0.1", port))?;
    client.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])?;
    let (mut from, mut to) = (client.try_clone()?, server.try_clone()?);
    thread::spawn(move || io::copy(&mut from, &mut to));
    io::copy(&mut server, &mut client)
}
