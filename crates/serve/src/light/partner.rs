//! A partner's end of a link: it answers the fetches that a source passes on, in any order.

use std::io;

use bytes::Bytes;
use lantern_feed::{Allowance, Class, Network, Refusal};
use lantern_protocol::Bucket;
use lantern_protocol::light::{Ask, Frame, Pass, Query, Reply, Share};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::sync::mpsc::{self, OwnedPermit};

use super::frames::{Asks, refused, send};
use super::links::LINK_FETCHES;
use super::service::Light;
use super::tickets::InUse;
use crate::shared::Room;

/// What an answer holds until it is sent.
struct Answered {
    id: u64,
    /// With their room, once the uplink has admitted them. A tick's are admitted a write at a time.
    sums: Result<(Bytes, Option<Room>), Refusal>,
    _ticket: Option<InUse>,
}

pub(super) async fn serve(
    stream: impl AsyncRead + AsyncWrite,
    light: &Light,
    network: Network,
    first: Pass,
) -> io::Result<()> {
    let (reading, mut writing) = tokio::io::split(stream);
    let (answers, mut answered) = mpsc::channel::<Answered>(LINK_FETCHES);
    let read = async {
        let (mut ask, mut asks) = (Ask::Pass(first), Asks::new());
        let mut reading = BufReader::new(reading);
        while let (Ask::Pass(pass), Ok(place)) = (ask, answers.clone().reserve_owned().await) {
            begin(light, network, pass, place);
            ask = asks.next(&mut reading).await?;
        }
        Ok(())
    };
    let write = async {
        let mut batch = Vec::new();
        while answered.recv_many(&mut batch, LINK_FETCHES).await > 0 {
            let (mut frames, mut rooms, mut tick_bytes) = (Vec::new(), Vec::new(), 0);
            // This frees the tickets, which a reader may use again as soon as any bytes have gone.
            for Answered { id, sums, .. } in batch.drain(..) {
                let sums = sums.map(|(sums, room)| {
                    tick_bytes += usize::from(room.is_none()) * sums.len();
                    rooms.extend(room);
                    sums
                });
                Reply::Passed(id, sums.map_err(|why| refused(&why))).append_to(&mut frames);
            }
            if tick_bytes > 0 {
                let allowance = &mut Allowance::new(network);
                (light
                    .shared
                    .uplink
                    .answer(allowance, Class::Newest, tick_bytes))
                .await;
            }
            send(&mut writing, &frames).await?;
        }
        Ok(())
    };
    // It stands for thousands of phones, so it must not yield as soon as one phone's task would.
    tokio::select! {
        ended = tokio::task::coop::unconstrained(read) => ended,
        ended = write => ended,
    }
}

/// Only a query that has to wait for something gets a task.
fn begin(light: &Light, network: Network, pass: Pass, place: OwnedPermit<Answered>) {
    let (id, bucket) = (pass.id, pass.bucket);
    let deliver = move |sums, _ticket| drop(place.send(Answered { id, sums, _ticket }));
    let (key, ticket) = match light.tickets.redeem(pass.ticket) {
        Ok((key, ticket)) => (key, Some(ticket)),
        Err(refusal) => return deliver(Err(refusal), None),
    };
    let share = Share {
        key,
        counter: pass.counter,
        is_partner: true,
    };
    let query = Query::private(pass.fetch, share);
    let next = (query.as_ref()).and_then(|query| light.sums.takes_at_once(bucket, query));
    match (query, next) {
        (Some(query), Some(next)) => (light.sums.batches).add((bucket, next), query, |sums| {
            deliver(sums.map(|sums| (sums, None)), ticket)
        }),
        (query, _) => {
            let light = light.clone();
            let answer =
                async move { deliver(answer(&light, network, bucket, query).await, ticket) };
            tokio::spawn(answer);
        }
    }
}

async fn answer(
    light: &Light,
    network: Network,
    bucket: Bucket,
    query: Option<Query>,
) -> Result<(Bytes, Option<Room>), Refusal> {
    let sums = light.sums.answer(bucket, query).await?;
    let room = light.shared.reserve(sums.len())?;
    // The link stands for many phones, so each answer has an allowance of its own.
    light.admit(&mut Allowance::new(network), sums.len()).await;
    Ok((sums, Some(room)))
}
