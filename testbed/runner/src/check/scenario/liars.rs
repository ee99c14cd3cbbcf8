//! A surge at the light pace, while each replica of a live phone's bucket in turn alters its answers.
//!
//! The checker holds the relays' keys, and stands before their public ports. There it changes what the
//! liar sends to other fronts as their partner, and to phones as their front. A lie excuses no delay.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use lantern_judge::Rule;
use lantern_judge::record::{Node, Record};
use lantern_link::{Credentials, tls};
use lantern_protocol::{Identity, PaceFor};
use lantern_subscription::frames::Reply;
use lantern_subscription::partner_frames::ToFront;
use lantern_subscription::wire::{self, Frame};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::faults::{shape, surge};
use super::load::under_load;
use crate::check::Options;
use crate::check::testbed::{Shape, Testbed};
use crate::network::INTERCEPTOR;

pub const RULES: &[Rule] = &[
    Rule::Shown,
    Rule::Once,
    Rule::Timely,
    Rule::Forward,
    Rule::Genuine,
    Rule::Asked,
    Rule::Settled,
];

/// Longer than the 10 s of the first promise, so that waiting a lie out cannot pass.
const TURN: Duration = Duration::from_secs(13);
/// So many that nearly every relay is some phone's front.
const PHONES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Front,
    Partner,
}

#[derive(Default)]
struct Lies {
    liar: Option<(usize, Role)>,
    /// The answers that were altered in each role.
    told: [usize; 2],
}

type Shared = Arc<Mutex<Lies>>;

pub fn run(options: &Options, folder: &Path) -> Result<Record> {
    let options = &Options {
        pace_for: PaceFor::Light,
        ..options.plain()
    };
    let shape = Shape {
        phones: PHONES,
        ..shape(options)
    };
    let mut testbed = Testbed::found(options, folder, shape)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()?;
    let lies = Shared::default();
    for (relay, identity) in testbed.cluster.federation().relays.iter().enumerate() {
        let address: SocketAddr = testbed.directory().relays[relay].public_address.parse()?;
        let listener = runtime.block_on(TcpListener::bind((INTERCEPTOR, address.port())))?;
        testbed
            .proxy
            .add_callee(Node::Relay(relay), listener.local_addr()?);
        let (identity, lies) = (identity.clone(), lies.clone());
        runtime.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(join(
                    caller,
                    (relay, identity.clone(), address),
                    lies.clone(),
                ));
            }
        });
    }
    testbed.start_all()?;
    let replicas = testbed.record.replicas[testbed.members.buckets[0]].clone();
    under_load(
        &mut testbed,
        || surge(shape),
        |testbed| {
            for role in [Role::Front, Role::Partner] {
                for &relay in &replicas {
                    testbed.note(&format!("relay {relay} lies as a {role:?}"))?;
                    lies.lock().liar = Some((relay, role));
                    std::thread::sleep(TURN);
                }
            }
            Ok(())
        },
    )?;
    ensure!(
        !lies.lock().told.contains(&0),
        "in one role no liar was ever asked"
    );
    testbed.stop()
}

async fn join(
    caller: TcpStream,
    (relay, identity, address): (usize, Identity, SocketAddr),
    lies: Shared,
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
        tokio::io::copy_bidirectional(&mut caller, &mut callee).await?;
        return Ok(());
    }
    let partner = request
        .split_once("lantern-partner: ")
        .and_then(|(_, it)| it.split(' ').next()?.parse().ok());
    match partner {
        Some(partner) => carry(caller, callee, (partner, Role::Partner), lies).await,
        None => carry(callee, caller, (relay, Role::Front), lies).await,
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

async fn carry(
    answerer: impl AsyncRead + AsyncWrite,
    asker: impl AsyncRead + AsyncWrite,
    who: (usize, Role),
    lies: Shared,
) -> Result<()> {
    let (mut answers, mut to_answerer) = tokio::io::split(answerer);
    let (mut questions, mut to_asker) = tokio::io::split(asker);
    let answer = async {
        loop {
            let mut frame = vec![0; wire::HEAD_BYTES];
            answers.read_exact(&mut frame).await?;
            frame.resize(wire::framed_bytes(&frame).context("no frame")?, 0);
            answers.read_exact(&mut frame[wire::HEAD_BYTES..]).await?;
            let frame = lies.lock().tell(who, frame)?;
            to_asker.write_all(&frame).await?;
            to_asker.flush().await?;
        }
    };
    tokio::select! {
        ended = answer => ended,
        _ = tokio::io::copy(&mut questions, &mut to_answerer) => Ok(()),
    }
}

impl Lies {
    /// Flips one bit in each of the liar's answers.
    fn tell(&mut self, who: (usize, Role), frame: Vec<u8>) -> Result<Vec<u8>> {
        if self.liar != Some(who) {
            return Ok(frame);
        }
        let mut flip = |answers: &mut Bytes, count: usize| {
            let mut altered = answers.to_vec();
            for answer in altered.chunks_mut(answers.len().checked_div(count).unwrap_or(1)) {
                answer[rand::random_range(0..answer.len())] ^= 1;
                self.told[who.1 as usize] += 1;
            }
            *answers = altered.into();
        };
        if who.1 == Role::Partner {
            let mut frame = ToFront::decode(frame.into())?;
            if let ToFront::Batch(batch) = &mut frame {
                flip(&mut batch.answers, batch.tickets.len());
            }
            return Ok(frame.encode());
        }
        let mut reply = Reply::decode(frame.into())?;
        match &mut reply {
            Reply::Run(run) => run.answers.iter_mut().for_each(|it| flip(&mut it.sum, 1)),
            Reply::Next { answer, .. } => flip(&mut answer.sum, 1),
            _ => {}
        }
        Ok(reply.encode())
    }
}
