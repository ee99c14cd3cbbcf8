//! Stands before the relays' public ports with their keys, and changes the frames of subscriptions.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use lantern_judge::record::Node;
use lantern_link::{Credentials, tls};
use lantern_protocol::Identity;
use lantern_subscription::wire;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::check::testbed::Testbed;
use crate::network::INTERCEPTOR;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Front,
    Partner,
}

pub trait Teller: Send + 'static {
    /// What this relay sends in this role, in place of `frame`.
    fn tell(&mut self, who: (usize, Role), frame: Vec<u8>) -> Result<Vec<u8>>;

    /// Gets what this relay sends on a connection that is no subscription, in pieces of any size.
    fn alter(&mut self, _relay: usize, _piece: &mut [u8]) {}
}

pub struct Tap<T> {
    pub teller: Arc<Mutex<T>>,
    _runtime: Runtime,
}

impl<T: Teller> Tap<T> {
    /// Connections that are open already go past it.
    pub fn start(testbed: &Testbed, teller: T) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()?;
        let teller = Arc::new(Mutex::new(teller));
        for (relay, identity) in testbed.cluster.federation().relays.iter().enumerate() {
            let address: SocketAddr = testbed.directory().relays[relay].public_address.parse()?;
            let listener = runtime.block_on(TcpListener::bind((INTERCEPTOR, address.port())))?;
            testbed
                .proxy
                .add_callee(Node::Relay(relay), listener.local_addr()?);
            let (identity, teller) = (identity.clone(), teller.clone());
            runtime.spawn(async move {
                while let Ok((caller, _)) = listener.accept().await {
                    let callee = (relay, identity.clone(), address);
                    tokio::spawn(join(caller, callee, teller.clone()));
                }
            });
        }
        Ok(Self {
            teller,
            _runtime: runtime,
        })
    }
}

async fn join(
    caller: TcpStream,
    (relay, identity, address): (usize, Identity, SocketAddr),
    teller: Arc<Mutex<impl Teller>>,
) -> Result<()> {
    let callee = TcpStream::connect(address).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let mut caller = TlsAcceptor::from(Credentials::new(&identity).public_server())
        .accept(caller)
        .await?;
    let connector = TlsConnector::from(tls::anonymous_client(identity.public_key()));
    let mut callee = connector.connect(tls::server_name(), callee).await?;
    let request = pass_head(&mut caller, &mut callee).await?;
    if !pass_head(&mut callee, &mut caller)
        .await?
        .starts_with("HTTP/1.1 101")
    {
        return carry_responses(callee, caller, relay, teller).await;
    }
    let partner = request
        .split_once("lantern-partner: ")
        .and_then(|(_, it)| it.split(' ').next()?.parse().ok());
    match partner {
        Some(partner) => carry(caller, callee, (partner, Role::Partner), teller).await,
        None => carry(callee, caller, (relay, Role::Front), teller).await,
    }
}

async fn pass_head(
    from: &mut (impl AsyncRead + Unpin),
    to: &mut (impl AsyncWrite + Unpin),
) -> Result<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(from.read_u8().await?.into());
    }
    to.write_all(head.as_bytes()).await?;
    to.flush().await?;
    Ok(head)
}

async fn carry_responses(
    answerer: impl AsyncRead + AsyncWrite,
    asker: impl AsyncRead + AsyncWrite,
    relay: usize,
    teller: Arc<Mutex<impl Teller>>,
) -> Result<()> {
    let (mut responses, mut to_answerer) = tokio::io::split(answerer);
    let (mut requests, mut to_asker) = tokio::io::split(asker);
    let respond = async {
        let mut buffer = vec![0; 16 << 10];
        while let length @ 1.. = responses.read(&mut buffer).await? {
            teller.lock().alter(relay, &mut buffer[..length]);
            to_asker.write_all(&buffer[..length]).await?;
            to_asker.flush().await?;
        }
        to_asker.shutdown().await
    };
    let request = async {
        tokio::io::copy(&mut requests, &mut to_answerer).await?;
        to_answerer.shutdown().await
    };
    tokio::try_join!(respond, request)?;
    Ok(())
}

async fn carry(
    answerer: impl AsyncRead + AsyncWrite,
    asker: impl AsyncRead + AsyncWrite,
    who: (usize, Role),
    teller: Arc<Mutex<impl Teller>>,
) -> Result<()> {
    let (mut answers, mut to_answerer) = tokio::io::split(answerer);
    let (mut questions, mut to_asker) = tokio::io::split(asker);
    let answer = async {
        loop {
            let mut frame = vec![0; wire::HEAD_BYTES];
            answers.read_exact(&mut frame).await?;
            frame.resize(wire::framed_bytes(&frame).context("no frame")?, 0);
            answers.read_exact(&mut frame[wire::HEAD_BYTES..]).await?;
            let frame = teller.lock().tell(who, frame)?;
            to_asker.write_all(&frame).await?;
            to_asker.flush().await?;
        }
    };
    tokio::select! {
        ended = answer => ended,
        _ = tokio::io::copy(&mut questions, &mut to_answerer) => Ok(()),
    }
}
