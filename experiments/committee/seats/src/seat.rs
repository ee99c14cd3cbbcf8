//! One relay's part in one committee.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use lantern_protocol::committee::{self, Absent, Attestation, Duty, SEATS};
use lantern_protocol::{Hash, Identity, OrganizerId, RelayId, Signature, SignedDirectory};
use rand::{CryptoRng, RngExt};

use crate::gather;
use crate::mailbox::{Abort, Held, Mailbox, Message, Step};
use crate::offer::{Offer, OfferError};
use crate::party::{Party, others};
use crate::piece;
use crate::select::{Choice, pad};
use crate::shape::Shape;
use crate::tables::Tables;

/// Each message counts for this much more than its bytes, so that empty ones are bounded too.
const MESSAGE_COST_BYTES: usize = 64;

/// Call a `handle_*` method or [`Seat::close`] for each input, and then drain [`Seat::poll_output`].
/// The caller keeps the time: it closes the offers, and drops a seat that has taken too long.
pub struct Seat {
    duty: Duty,
    me: usize,
    shape: Arc<Shape>,
    mailbox: Mailbox,
    received_bytes: [usize; SEATS],
    /// `None` once it has ended.
    protocol: Option<BoxFuture<'static, Result<Output, Abort>>>,
    has_news: bool,
    ending: Option<Output>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Output {
    Send(RelayId, Message),
    /// The leader's last output: each bucket's page.
    Chosen(Vec<Bytes>, Box<Attestation>),
    /// A helper's last output.
    Helped,
    Aborted(Abort),
}

impl Seat {
    /// The duty must have passed [`Duty::check`]. A relay takes one seat for a shard and round.
    ///
    /// # Panics
    /// If the duty does not seat `relay`.
    pub fn new(
        directory: &SignedDirectory,
        duty: Duty,
        (relay, identity): (RelayId, Arc<Identity>),
        rng: &mut impl CryptoRng,
    ) -> Self {
        let me = duty
            .seats
            .position(relay)
            .expect("the duty seats this relay");
        let (shape, mailbox) = (Arc::new(Shape::new(directory, &duty)), Mailbox::default());
        let (dealt, directory) = (rng.random(), directory.clone());
        let (its_shape, its_mailbox) = (shape.clone(), mailbox.clone());
        let protocol = async move {
            let party = Party::deal(me, &its_shape.duty, dealt, its_mailbox).await?;
            party.mailbox.lock().note_all_have_sat();
            let tables = Tables::make(&party, &its_shape).await?;
            let counted = gather::count(&party, &its_shape).await?;
            let offers = gather::hash(&counted);
            let absent = Absent::of(&directory, |agent| counted.contains_key(&agent));
            match Choice::new(&party, &its_shape, &tables, &counted)
                .make(offers)
                .await?
            {
                Some(padded) => Ok(attest(&party, &duty, &identity, (&offers, &absent), padded)),
                None => unpad(&party, &directory, &duty, (offers, absent)).await,
            }
        };
        Self {
            duty,
            me,
            shape,
            mailbox,
            received_bytes: [0; SEATS],
            protocol: Some(Box::pin(protocol)),
            has_news: true,
            ending: None,
        }
    }

    pub fn duty(&self) -> &Duty {
        &self.duty
    }

    /// `agent` must be who the link proved it to be.
    pub fn handle_offer(&mut self, agent: OrganizerId, offer: Offer) -> Result<(), OfferError> {
        let mut mail = self.mailbox.lock();
        if mail.is_closed {
            return Err(OfferError::Late);
        }
        if mail.offers.contains_key(&agent) {
            return Err(OfferError::Repeated);
        }
        let (parts, piece) = (offer.open(&self.shape, self.me)).ok_or(OfferError::Malformed)?;
        let digest = parts.digest(&self.shape, agent, self.me);
        let digest = digest.ok_or(OfferError::Malformed)?;
        let unused = piece::SPARE;
        if ![0, unused].contains(&self.me) {
            mail.pass_on(self.me, agent, piece.clone());
        }
        mail.offers.insert(
            agent,
            Held {
                digest,
                parts,
                piece,
                unused,
            },
        );
        Ok(())
    }

    /// Takes no more offers.
    pub fn close(&mut self) {
        self.mailbox.lock().is_closed = true;
        self.has_news = true;
    }

    pub fn stop_for_rival(&mut self) {
        if !self.has_ended() {
            self.end(Err(Abort::Rival));
        }
    }

    pub fn has_ended(&self) -> bool {
        self.protocol.is_none()
    }

    /// `from` must be who the link proved it to be. Relays without a seat are ignored.
    pub fn handle_message(&mut self, from: RelayId, message: Message) {
        let seat = self.duty.seats.position(from);
        let Some(seat) = seat.filter(|seat| *seat != self.me && self.protocol.is_some()) else {
            return;
        };
        self.has_news = true;
        let mut note =
            |bytes: &Bytes| self.received_bytes[seat] += bytes.len() + MESSAGE_COST_BYTES;
        match message {
            Message::Step(step, body) => {
                note(&body);
                self.mailbox
                    .lock()
                    .received
                    .entry((step, seat))
                    .or_insert(body);
            }
            Message::Pieces(all) => {
                let mut mail = self.mailbox.lock();
                for (agent, piece) in all {
                    note(&piece);
                    mail.passed_on.entry((agent, seat)).or_insert(piece);
                }
            }
            Message::Abort => return self.end(Err(Abort::Reported)),
        }
        if self.received_bytes[seat] > self.shape.most_bytes() {
            self.end(Err(Abort::Flooded));
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        if std::mem::take(&mut self.has_news)
            && let Some(protocol) = &mut self.protocol
            && let Poll::Ready(ending) = protocol
                .as_mut()
                .poll(&mut Context::from_waker(Waker::noop()))
        {
            self.end(ending);
        }
        let mut mail = self.mailbox.lock();
        let send = |(seat, message): (usize, _)| Output::Send(self.duty.seats.0[seat], message);
        mail.unsent
            .pop_front()
            .map(send)
            .or_else(|| self.ending.take())
    }

    fn end(&mut self, ending: Result<Output, Abort>) {
        self.protocol = None;
        let mut mail = self.mailbox.lock();
        if ending
            .as_ref()
            .is_err_and(|cause| *cause != Abort::Reported)
        {
            (mail.unsent).extend(others(self.me).map(|seat| (seat, Message::Abort)));
        }
        self.ending = Some(ending.unwrap_or_else(Output::Aborted));
    }
}

/// Each helper sends the leader its signature, and the first the padded pages too.
fn attest(
    party: &Party,
    duty: &Duty,
    identity: &Identity,
    counted: (&Hash, &Absent),
    padded: Vec<u8>,
) -> Output {
    let mut others = others(party.me).skip(1);
    let known = [(); 2].map(|()| pad(party, others.next().expect("two other helpers")));
    let signature = duty.attest(identity, counted, &Hash::of(&[&padded]), known);
    let padded = Bytes::from(if party.me == 1 { padded } else { Vec::new() });
    party.mailbox.send(Step::Attest, 0, &(signature, padded));
    Output::Helped
}

async fn unpad(
    party: &Party,
    directory: &SignedDirectory,
    duty: &Duty,
    (offers, absent): (Hash, Absent),
) -> Result<Output, Abort> {
    let receive = |seat| {
        party
            .mailbox
            .receive::<(Signature, Bytes)>(Step::Attest, seat)
    };
    let (first, padded) = receive(1).await?;
    let attestation = Attestation {
        seats: duty.seats,
        offers,
        pads: [1, 2, 3].map(|seat| pad(party, seat)),
        signatures: [first, receive(2).await?.0, receive(3).await?.0],
        absent: Some(absent),
    };
    let mut all = padded.to_vec();
    (attestation.pads.iter()).for_each(|pad| committee::apply(pad, &mut all));
    let page_bytes = usize::from(duty.columns) * usize::from(directory.settings.column_bytes);
    let pages = Vec::from_iter(all.chunks(page_bytes).map(Bytes::copy_from_slice));
    let verdict = attestation.verify(directory, duty.shard, duty.round, &pages);
    verdict.or(Err(Abort::Mismatch(Step::Attest)))?;
    Ok(Output::Chosen(pages, attestation.into()))
}
