//! The proxy's TCP, which it carries one TLS record at a time.

use std::io;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::Result;
use socket2::Socket;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use super::wire::{Route, Transport, Wire};
use lantern_judge::record::Node;

const TLS_HEADER_BYTES: usize = 5;
/// How long a connection made during a cut waits for its end. Bounds what redialling piles up.
const DIAL_HANG: Duration = Duration::from_secs(20);

pub(super) fn serve(socket: Socket, wire: Wire) -> io::Result<()> {
    socket.listen(4096)?;
    let listener = TcpListener::from_std(socket.into())?;
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(join(wire.clone(), stream));
        }
    });
    Ok(())
}

async fn join(mut wire: Wire, near: TcpStream) -> Result<()> {
    let Route {
        caller,
        callee,
        source,
        target,
    } = wire.route(near.local_addr()?.ip())?;
    let open = (wire.rules).wait_for(|rules| !rules.cut.contains(&(caller, callee)));
    tokio::time::timeout(DIAL_HANG, open).await??;
    let far = TcpSocket::new_v4()?;
    if source != Ipv4Addr::LOCALHOST {
        far.bind((source, 0).into())?;
    }
    let far = far.connect(target).await?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let (near, far) = (near.into_split(), far.into_split());
    let _closed = tokio::join!(
        carry(wire.clone(), (near.0, caller), (far.1, callee)),
        carry(wire, (far.0, callee), (near.1, caller)),
    );
    Ok(())
}

/// Forwards records one way until either end closes. A close waits out a cut too.
async fn carry(
    mut wire: Wire,
    (reader, from): (OwnedReadHalf, Node),
    (mut writer, to): (OwnedWriteHalf, Node),
) -> Result<()> {
    let mut reader = BufReader::new(reader);
    loop {
        let record = read_record(&mut reader).await;
        let (delay, halved) = {
            let open = (wire.rules).wait_for(|rules| !rules.cut.contains(&(from, to)));
            let rules = open.await?;
            (rules.delays.get(&from).copied(), rules.halved.contains(&to))
        };
        let record = record?;
        if let Some(delay) = delay {
            tokio::time::sleep(delay).await;
        }
        wire.note((from, to), Transport::Tcp, record.len());
        let (first, second) = record.split_at(if halved { record.len() / 2 } else { 0 });
        if halved {
            writer.write_all(first).await?;
            let whole = wire.rules.wait_for(|rules| !rules.halved.contains(&to));
            whole.await?;
        }
        writer.write_all(second).await?;
    }
}

async fn read_record(reader: &mut BufReader<OwnedReadHalf>) -> io::Result<Vec<u8>> {
    let mut record = vec![0; TLS_HEADER_BYTES];
    reader.read_exact(&mut record).await?;
    let length = u16::from_be_bytes([record[3], record[4]]);
    record.resize(TLS_HEADER_BYTES + usize::from(length), 0);
    reader.read_exact(&mut record[TLS_HEADER_BYTES..]).await?;
    Ok(record)
}
