//! Agreeing on the offers that count, so that no one seat can leave an agent out and no agent can
//! stop the round.
//!
//! An offer counts if three seats report the same digest for it. Two of those are helpers, and their
//! pieces give its columns. Two of any three reports are honest, so seats never count different offers
//! of one agent, and no signature is needed.

use std::collections::BTreeMap;

use lantern_protocol::committee::SEATS;
use lantern_protocol::{Hash, OrganizerId};

use crate::mailbox::{Abort, Held, Step};
use crate::offer::Parts;
use crate::party::{Party, others};
use crate::piece::{self, other_helpers};
use crate::planted::{self, Bug};
use crate::shape::Shape;

pub(crate) type Counted = BTreeMap<OrganizerId, Held>;

/// Half a digest is enough to find the gaps. The seats then confirm the whole ones.
type Fingerprint = [u8; 16];

pub(crate) type Report = BTreeMap<OrganizerId, Fingerprint>;

/// For an offer that counts, each seat's fingerprint, where it reported that offer.
type Holders = [Option<Fingerprint>; SEATS];

/// Waits for offers to close. Then one trip, and another if this seat lacks an offer.
pub(crate) async fn count(party: &Party, shape: &Shape) -> Result<Counted, Abort> {
    let (me, mailbox) = (party.me, &party.mailbox);
    let closed = mailbox.until(|mail| mail.is_closed.then(|| std::mem::take(&mut mail.offers)));
    let mut held = closed.await;
    let mut reports: [Report; SEATS] = Default::default();
    reports[me] = held
        .iter()
        .map(|(agent, it)| (*agent, fingerprint(it)))
        .collect();
    others(me).for_each(|seat| mailbox.send(Step::Report, seat, &reports[me]));
    mailbox.lock().send_pieces(me);
    for seat in others(me) {
        reports[seat] = mailbox.receive(Step::Report, seat).await?;
    }
    let agents = shape.lanes_of.keys();
    let counted = BTreeMap::from_iter(agents.filter_map(|it| Some((*it, holders(&reports, it)?))));
    held.retain(|agent, _| {
        counted
            .get(agent)
            .is_some_and(|fingerprints| fingerprints[me].is_some())
    });
    let lacked_by = |seat: usize| counted.iter().filter(move |(_, it)| it[seat].is_none());

    for seat in [1, 2].map(|back| (me + SEATS - back) % SEATS) {
        let fill = Vec::from_iter(lacked_by(seat).map(|(it, _)| held[it].parts.hiding(seat)));
        if !fill.is_empty() {
            mailbox.send(Step::Fill, seat, &fill);
        }
    }
    if me == piece::SPARE {
        let needed = held.iter().filter(|(it, _)| unused(&counted[it]) != me);
        needed.for_each(|(agent, it)| mailbox.lock().pass_on(me, *agent, it.piece.clone()));
        mailbox.lock().send_pieces(me);
    }
    if lacked_by(me).next().is_some() {
        let next = (me + 1) % SEATS;
        let mut most = (mailbox.receive::<Vec<Parts>>(Step::Fill, next).await?).into_iter();
        let rest: Vec<Parts> = mailbox.receive(Step::Fill, (me + 2) % SEATS).await?;
        let mut rest = rest.into_iter();
        for (agent, fingerprints) in lacked_by(me) {
            let both = most.next().zip(rest.next());
            let (mut parts, rest) = both.ok_or(Abort::Malformed(Step::Fill))?;
            parts.parts[next] = rest.parts[next].clone();
            let digest = parts.digest(shape, *agent, me);
            let offer = digest.map(|digest| Held {
                digest,
                parts,
                piece: Default::default(),
                unused: me,
            });
            let offer = offer.filter(|offer| Some(fingerprint(offer)) == fingerprints[next]);
            held.insert(*agent, offer.ok_or(Abort::Mismatch(Step::Fill))?);
        }
    }
    (held.iter_mut()).for_each(|(agent, it)| it.unused = unused(&counted[agent]));
    Ok(held)
}

/// What the seats confirm, and the helpers sign. It covers the choice of pieces, or an agent whose
/// three disagree could leave honest helpers with different shares.
pub(crate) fn hash(counted: &Counted) -> Hash {
    let fingerprint = |offer: &Held| {
        let unused = (!planted::has(Bug::UnconfirmedPieces)).then_some(offer.unused as u8);
        offer.digest.0.into_iter().chain(unused)
    };
    let fingerprints = Vec::from_iter(counted.values().flat_map(fingerprint));
    Hash::of(&[b"lantern offers\0", &fingerprints])
}

/// For a helper, share 0 of each counted agent's columns, once the other helpers have passed on
/// their pieces.
pub(crate) async fn columns(
    party: &Party,
    shape: &Shape,
    counted: &Counted,
) -> Result<Vec<Vec<u8>>, Abort> {
    let mut all = Vec::new();
    for (agent, offer) in counted {
        let mut pieces = Vec::new();
        for helper in other_helpers(offer.unused) {
            if helper == party.me {
                pieces.push(offer.piece.clone());
                continue;
            }
            let key = (*agent, helper);
            let piece = party.mailbox.until(|it| it.passed_on.remove(&key)).await;
            let is_hers = offer.parts.vouches_for(shape, helper, &piece);
            pieces.push(is_hers.then_some(piece).ok_or(Abort::WrongPiece(helper))?);
        }
        let whole_bytes = offer.parts.columns_bytes(shape);
        all.push(piece::join(
            offer.unused,
            [&pieces[0], &pieces[1]],
            whole_bytes,
        ));
    }
    Ok(all)
}

fn fingerprint(offer: &Held) -> Fingerprint {
    *offer.digest.0.first_chunk().expect("half of it")
}

fn holders(reports: &[Report; SEATS], agent: &OrganizerId) -> Option<Holders> {
    let needed = SEATS - usize::from(!planted::has(Bug::UnanimousCount));
    let fingerprints = reports.each_ref().map(|report| report.get(agent).copied());
    let agreeing =
        |with: &Fingerprint| fingerprints.map(|fingerprint| fingerprint.filter(|it| it == with));
    let mut all = fingerprints.iter().flatten().map(agreeing);
    all.find(|holders| holders.iter().flatten().count() >= needed)
}

fn unused(holders: &Holders) -> usize {
    let lacking = (1..SEATS).find(|helper| holders[*helper].is_none());
    lacking.unwrap_or(piece::SPARE)
}
