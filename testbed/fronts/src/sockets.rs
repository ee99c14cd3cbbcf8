//! Real servers on this machine, and a client for them.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::sync::Arc;

use lantern_link::{Credentials, tls};
use lantern_protocol::Bucket;
use lantern_serve::{Limits, Server};
use lantern_subscription::SignedKey;
use lantern_subscription::frames::{Reply, Request, UPGRADE};
use lantern_subscription::wire::{self, Frame, HEAD_BYTES};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::{Archive, REPLICAS};

pub struct Connection(pub TlsStream<TcpStream>);

/// With their addresses.
pub fn listeners() -> ([TcpListener; REPLICAS], [String; REPLICAS]) {
    let listeners = [(); REPLICAS].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses = (listeners.each_ref()).map(|it| it.local_addr().unwrap().to_string());
    (listeners, addresses)
}

pub fn serve(
    archive: &Arc<Archive>,
    relay: usize,
    listener: TcpListener,
    limits: Limits,
) -> io::Result<Server> {
    Server::start(
        listener,
        &Credentials::new(&archive.local.relays[relay]),
        archive.clone(),
        limits,
    )
}

pub async fn dial(archive: &Archive, relay: usize) -> io::Result<TlsStream<TcpStream>> {
    dial_from(Ipv4Addr::LOCALHOST, archive, relay).await
}

async fn dial_from(
    source: Ipv4Addr,
    archive: &Archive,
    relay: usize,
) -> io::Result<TlsStream<TcpStream>> {
    let (entry, socket) = (&archive.local.directory.relays[relay], TcpSocket::new_v4()?);
    socket.bind((source, 0).into())?;
    let address = entry.public_address.parse().map_err(io::Error::other)?;
    let socket = socket.connect(address).await?;
    socket.set_nodelay(true)?;
    TlsConnector::from(tls::anonymous_client(entry.card.signing))
        .connect(tls::server_name(), socket)
        .await
}

/// Asks to leave HTTP, and returns the head of the response. Each of the `headers` ends with its line break.
pub async fn request(
    stream: &mut TlsStream<TcpStream>,
    path: &str,
    headers: &str,
) -> io::Result<String> {
    let request = format!(
        "GET {path} HTTP/1.1\r\nHost: lantern\r\nConnection: upgrade\r\nUpgrade: {UPGRADE}\r\n{headers}\r\n"
    );
    stream.write_all(request.as_bytes()).await?;
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(stream.read_u8().await?.into());
    }
    Ok(head)
}

impl Connection {
    pub async fn open(archive: &Archive, front: usize, bucket: Bucket) -> io::Result<Self> {
        Self::open_from(Ipv4Addr::LOCALHOST, archive, front, bucket).await
    }

    pub async fn open_from(
        source: Ipv4Addr,
        archive: &Archive,
        front: usize,
        bucket: Bucket,
    ) -> io::Result<Self> {
        let mut stream = dial_from(source, archive, front).await?;
        match request(
            &mut stream,
            &format!("/v1/buckets/{bucket}/subscription"),
            "",
        )
        .await?
        {
            head if head.starts_with("HTTP/1.1 101") => Ok(Self(stream)),
            head => Err(io::Error::other(head)),
        }
    }

    pub async fn send(&mut self, requests: &[Request]) -> io::Result<()> {
        self.0
            .write_all(&Vec::from_iter(requests.iter().flat_map(Request::encode)))
            .await?;
        self.0.flush().await
    }

    pub async fn receive(&mut self) -> io::Result<Reply> {
        let mut frame = vec![0; HEAD_BYTES];
        self.0.read_exact(&mut frame).await?;
        frame.resize(wire::framed_bytes(&frame).unwrap(), 0);
        self.0.read_exact(&mut frame[HEAD_BYTES..]).await?;
        Reply::decode(frame.into()).map_err(io::Error::other)
    }

    /// Asks until the front hears from so many replicas, itself included.
    pub async fn keys(&mut self, count: usize) -> io::Result<Vec<SignedKey>> {
        loop {
            self.send(&[Request::Keys]).await?;
            match self.receive().await? {
                Reply::Keys { keys, .. } if keys.len() >= count => return Ok(keys),
                _ => tokio::time::sleep(std::time::Duration::from_millis(20)).await,
            }
        }
    }
}
