//! A partner's end of a link: it answers the fetches that a source passes on, in any order.

use std::io;

use bytes::Bytes;
use lantern_feed::{Allowance, Network, Refusal};
use lantern_protocol::light::{Ask, Frame, Pass, Query, Reply, Share};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::frames::{IDLE_LIMIT, MAX_ASK_BYTES, receive, refused, send};
use super::links::LINK_FETCHES;
use super::service::Light;
use super::tickets::InUse;
use crate::shared::Room;

/// A frame, and what it holds until it is sent.
type Answered = (Vec<u8>, Option<(InUse, Room)>);

pub(super) async fn serve(
    stream: impl AsyncRead + AsyncWrite,
    light: &Light,
    network: Network,
    first: Pass,
) -> io::Result<()> {
    let (mut reading, mut writing) = tokio::io::split(stream);
    let (answers, mut answered) = mpsc::channel::<Answered>(LINK_FETCHES);
    let read = async {
        let mut ask = Ask::Pass(first);
        while let (Ask::Pass(pass), Ok(place)) = (ask, answers.clone().reserve_owned().await) {
            let light = light.clone();
            tokio::spawn(async move { drop(place.send(frame(&light, network, pass).await)) });
            ask = timeout(IDLE_LIMIT, receive(&mut reading, MAX_ASK_BYTES)).await??;
        }
        Ok(())
    };
    let write = async {
        let mut batch = Vec::new();
        while answered.recv_many(&mut batch, LINK_FETCHES).await > 0 {
            // A reader may use its ticket again as soon as the first of these bytes have gone.
            let free = |(frame, held): Answered| (frame, held.map(|(_, room)| room));
            let (frames, _room): (Vec<_>, Vec<_>) = batch.drain(..).map(free).unzip();
            send(&mut writing, &frames.concat()).await?;
        }
        Ok(())
    };
    // It stands for thousands of phones, so it must not yield as soon as one phone's task would.
    tokio::select! {
        ended = tokio::task::coop::unconstrained(read) => ended,
        ended = write => ended,
    }
}

async fn frame(light: &Light, network: Network, pass: Pass) -> Answered {
    let id = pass.id;
    let (sums, held) = match answer(light, network, pass).await {
        Ok((sums, held)) => (Ok(sums), Some(held)),
        Err(refusal) => (Err(refused(&refusal)), None),
    };
    (Reply::Passed(id, sums).frame(), held)
}

async fn answer(
    light: &Light,
    network: Network,
    pass: Pass,
) -> Result<(Bytes, (InUse, Room)), Refusal> {
    let (key, in_use) = light.tickets.redeem(pass.ticket)?;
    let share = Share {
        key,
        counter: pass.counter,
        is_partner: true,
    };
    let query = Query::private(pass.fetch, share);
    let sums = light.sums.answer(pass.bucket, query).await?;
    let room = light.shared.reserve(sums.len())?;
    // The link stands for many phones, so each answer has an allowance of its own.
    light.admit(&mut Allowance::new(network), sums.len()).await;
    Ok((sums, (in_use, room)))
}
