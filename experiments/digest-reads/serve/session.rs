//! One light reader's frames, on a connection that has left HTTP.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use lantern_feed::{Allowance, Refusal};
use lantern_protocol::Bucket;
use lantern_protocol::light::{
    Ask, Fetch, Follow, Frame, Introduction, MAX_RUN_PAGES, Pass, Query, Reply, Share, UPGRADE,
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, sleep_until};

use super::frames::malformed;
use super::frames::{Asks, refused, send};
use super::links::Links;
use super::partner;
use super::service::Light;
use super::sources::Window;
use crate::shared::Room;

/// Tells a phone that its connection has left HTTP.
pub(crate) async fn switch(stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
    let head = "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade";
    send(
        stream,
        format!("{head}\r\nupgrade: {UPGRADE}\r\n\r\n").as_bytes(),
    )
    .await
}

/// Answers until the phone hangs up, falls silent, is refused or has its ticket. Only a source has a `window`.
///
/// The least that a reader can go on with, a query's sums or one run of digests, needs no room.
pub(crate) async fn converse(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    light: &Light,
    (bucket, window): (Bucket, Option<Window>),
    mut allowance: Allowance,
) -> io::Result<()> {
    let (mut introduction, mut owed, mut asks) = (None, None, Asks::new());
    let refusal = loop {
        let ask = match owed.take() {
            Some((follow, due)) => {
                sleep_until(due).await;
                Ok(Ask::Follow(follow))
            }
            None => asks.next(stream).await,
        };
        let mut room = Room::default();
        let first = match &ask {
            Ok(Ask::Follow(follow)) => follow.from,
            Ok(Ask::Fetch(_, fetch) | Ask::FetchAndFollow(fetch, _)) => fetch.first,
            Ok(Ask::Read(read)) => read.first,
            _ => 0,
        };
        let reply = match ask {
            Ok(Ask::Follow(follow)) => digests(light, bucket, follow, &mut room).await,
            Ok(Ask::Fetch(new, fetch)) => {
                introduction = new.or(introduction);
                both_sums(light, bucket, introduction.as_mut(), fetch).await
            }
            Ok(Ask::FetchAndFollow(fetch, after_ms)) => {
                let due = Instant::now() + Duration::from_millis(after_ms.into());
                let follow = Follow::after(&fetch);
                let reply = both_sums(light, bucket, introduction.as_mut(), fetch).await;
                owed = matches!(reply, Ok(Reply::Sums(_))).then_some((follow, due));
                reply
            }
            Ok(Ask::Read(read)) => (light.sums.answer(bucket, read.query()).await).map(Reply::Sums),
            Ok(Ask::Meet) => {
                let (ticket, key) = light.tickets.issue();
                return send(stream, &Reply::Met(ticket, key).frame()).await;
            }
            Ok(Ask::Pass(pass)) => match &window {
                Some(window) => {
                    let source = (allowance.network, window);
                    return Box::pin(partner::serve(stream, light, source, pass)).await;
                }
                None => Err(Refusal::BadRequest("only a relay passes fetches on".into())),
            },
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Err(malformed()),
            Err(error) => return Err(error),
        };
        match reply.map(|reply| reply.frame()) {
            Ok(frame) => {
                light
                    .admit(&mut allowance, (bucket, first), frame.len())
                    .await;
                send(stream, &frame).await?;
            }
            Err(refusal) => break refusal,
        }
    };
    send(stream, &Reply::Refused(refused(&refusal)).frame()).await
}

async fn digests(
    light: &Light,
    bucket: Bucket,
    follow: Follow,
    room: &mut Room,
) -> Result<Reply, Refusal> {
    let before = follow.span(follow.from).ok_or_else(malformed)?;
    // The replica may catch up, or lose touch, while its pages are read.
    let is_current = || light.shared.cache.source.is_current(bucket);
    let was_current = is_current();
    let next = light.sums.held_up_to(bucket, &before).await?;
    let span = follow.span(next).ok_or_else(malformed)?;
    let pages = light.sums.pages(bucket, span, next).await?;
    let reply = |pages| {
        let (digests, sent) = follow.answer(pages, light.longest_run());
        Reply::Digests {
            digests,
            more: follow.from + (sent as u64) < next,
            current: was_current && is_current(),
        }
    };
    let (all, least) = (
        reply(&pages),
        (follow.from - before.start + MAX_RUN_PAGES) as usize,
    );
    if pages.len() > least {
        match light.shared.try_reserve(all.encoded_bytes()) {
            Some(reserved) => *room = reserved,
            None => return Ok(reply(&pages[..least])),
        }
    }
    Ok(all)
}

async fn both_sums(
    light: &Light,
    bucket: Bucket,
    introduction: Option<&mut Introduction>,
    fetch: Fetch,
) -> Result<Reply, Refusal> {
    let introduction = introduction.ok_or_else(malformed)?;
    let Introduction {
        key,
        counter,
        partner,
        ticket,
    } = *introduction;
    introduction.counter = counter.wrapping_add(1);
    let share = Share {
        key,
        counter,
        is_partner: false,
    };
    let query = Query::private(fetch.clone(), share).ok_or_else(malformed)?;
    let pass = Pass {
        id: 0,
        bucket,
        ticket,
        counter,
        fetch,
    };
    if !Links::can_carry(&pass) {
        return Err(malformed());
    }
    let other = light.links.pass(partner, pass);
    let own = light.sums.answer(bucket, Some(query)).await?;
    let add = |other: Bytes| Reply::Sums(own.iter().zip(&other[..]).map(|(a, b)| a ^ b).collect());
    Ok(other.await.map_or_else(Reply::PartnerRefused, add))
}
