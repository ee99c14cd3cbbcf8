//! A partner's end of a link: it answers the fetches that a source passes on, in any order.

use std::io;

use bytes::Bytes;
use lantern_feed::{Allowance, Class, Network, Refusal};
use lantern_protocol::Bucket;
use lantern_protocol::light::{Ask, Frame, Pass, Query, Reply, Share};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::sync::mpsc::{self, UnboundedSender};
use tokio::time::timeout;

use super::frames::{Asks, refused, send};
use super::links::{ANSWER_LIMIT, SILENCE_LIMIT};
use super::service::Light;
use super::sources::{Held, SOURCE_FETCHES, Window};
use super::tickets::InUse;

/// What an answer holds until it is sent.
struct Answered {
    id: u64,
    sums: Result<Bytes, Refusal>,
    /// By the uplink. A tick's are admitted a write at a time.
    is_admitted: bool,
    held: Held,
    _ticket: Option<InUse>,
}

pub(super) async fn serve(
    stream: impl AsyncRead + AsyncWrite,
    light: &Light,
    (network, window): (Network, &Window),
    first: Pass,
) -> io::Result<()> {
    let (reading, mut writing) = tokio::io::split(stream);
    // The window bounds it.
    let (answers, mut answered) = mpsc::unbounded_channel::<Answered>();
    let read = async {
        let (mut ask, mut asks) = (Ask::Pass(first), Asks::new());
        let mut reading = BufReader::new(reading);
        while let Ask::Pass(pass) = ask {
            let held = window.place().await;
            begin(light, (network, window), pass, held, answers.clone());
            ask = asks.next(&mut reading).await?;
        }
        Ok(())
    };
    let write = async {
        loop {
            let mut batch = Vec::new();
            answered.recv_many(&mut batch, SOURCE_FETCHES).await;
            let (mut frames, mut held, mut tick_bytes) = (Vec::new(), Vec::new(), 0);
            // This frees the tickets, which a reader may use again as soon as any bytes have gone.
            for answer in batch {
                if !answer.is_admitted {
                    tick_bytes += answer.sums.as_ref().map_or(0, Bytes::len);
                }
                held.push(answer.held);
                let sums = answer.sums.map_err(|why| refused(&why));
                Reply::Passed(answer.id, sums).append_to(&mut frames);
            }
            if tick_bytes > 0 {
                let (uplink, allowance) = (&light.shared.uplink, &mut Allowance::new(network));
                uplink.answer(allowance, Class::Newest, tick_bytes).await;
            }
            // By then the source has made a new link, which needs the window.
            timeout(SILENCE_LIMIT, send(&mut writing, &frames)).await??;
        }
    };
    // It stands for thousands of phones, so it must not yield as soon as one phone's task would.
    tokio::select! {
        ended = tokio::task::coop::unconstrained(read) => ended,
        ended = write => ended,
    }
}

/// Only a query that has to wait for something gets a task.
fn begin(
    light: &Light,
    (network, window): (Network, &Window),
    pass: Pass,
    mut held: Held,
    answers: UnboundedSender<Answered>,
) {
    let (id, bucket) = (pass.id, pass.bucket);
    let directories = light.shared.cache.source.directories();
    let fits = window.fit(&mut held, &pass.fetch, &directories.latest().settings);
    let deliver = move |sums, is_admitted, _ticket| {
        _ = answers.send(Answered {
            id,
            sums,
            is_admitted,
            held,
            _ticket,
        });
    };
    let (key, ticket) = match fits.and_then(|()| light.tickets.redeem(pass.ticket)) {
        Ok((key, ticket)) => (key, Some(ticket)),
        Err(refusal) => return deliver(Err(refusal), false, None),
    };
    let share = Share {
        key,
        counter: pass.counter,
        is_partner: true,
    };
    let query = Query::private(pass.fetch, share);
    let next = (query.as_ref()).and_then(|query| light.sums.takes_at_once(bucket, query));
    match (query, next) {
        (Some(query), Some(next)) => {
            (light.sums.batches).add((bucket, next), query, |sums| deliver(sums, false, ticket));
        }
        (query, _) => {
            let light = light.clone();
            tokio::spawn(async move {
                // One reader's fetch that stayed unanswered would make the source end everyone's link.
                let sums = timeout(ANSWER_LIMIT, answer(&light, network, bucket, query)).await;
                deliver(sums.unwrap_or(Err(Refusal::Overloaded)), true, ticket);
            });
        }
    }
}

async fn answer(
    light: &Light,
    network: Network,
    bucket: Bucket,
    query: Option<Query>,
) -> Result<Bytes, Refusal> {
    let first = query.as_ref().map_or(0, |it| it.pages().start);
    let sums = light.sums.answer(bucket, query).await?;
    // The link stands for many phones, so each answer has an allowance of its own.
    light
        .admit(&mut Allowance::new(network), (bucket, first), sums.len())
        .await;
    Ok(sums)
}
