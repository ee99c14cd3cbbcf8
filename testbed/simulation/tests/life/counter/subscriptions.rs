//! The shell of a relay's front and partner.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lantern_front::{Lane, Output, Prepared, QuestionStore};
use lantern_protocol::{Bucket, RelayId};
use lantern_subscription::encrypted::QuestionId;
use lantern_subscription::frames::Request;
use lantern_subscription::wire::{Frame, framed_bytes};
use parking_lot::Mutex;

use super::shelf::Replicas;
use super::{Counter, Use};
use crate::wire::{Down, Host, Line, Packet};

/// They outlast a crash.
#[derive(Default)]
pub struct Questions(Mutex<BTreeMap<QuestionId, Bytes>>);

impl QuestionStore for Questions {
    fn put(&self, id: QuestionId, bytes: Bytes, _: lantern_front::Again) {
        self.0.lock().insert(id, bytes);
    }

    fn get(&self, id: QuestionId) -> Option<Bytes> {
        self.0.lock().get(&id).cloned()
    }
}

impl Counter {
    pub fn link_to_partner(&mut self, partner: RelayId, line: Option<Line>) {
        match line {
            Some(_) => self.front.handle_linked(partner, &self.shelf),
            None => self.front.handle_unlinked(partner),
        }
        self.partners.insert(partner, line);
    }

    pub fn link_to_front(&mut self, front: RelayId, line: Option<Line>) {
        match line {
            Some(_) => self.partner.handle_linked(front, &self.shelf),
            None => self.partner.handle_unlinked(front),
        }
        self.fronts.insert(front, line);
    }

    pub(super) fn subscribe(&mut self, line: Line, bucket: Bucket) {
        if let Err(unavailable) = self.shelf.archived(bucket) {
            return self.answer(line, Err(unavailable.into()));
        }
        let phone = (self.front).handle_phone(bucket, self.callers[&line].network());
        self.set_use(line, Use::Subscribes(phone));
        self.begin_answer(line);
    }

    pub(super) fn hear_frames(&mut self, line: Line, mut bytes: &[u8]) {
        let Use::Subscribes(phone) = self.callers[&line].in_use else {
            return;
        };
        while !bytes.is_empty() {
            let frame = bytes.split_off(..framed_bytes(bytes).unwrap());
            let request = Request::decode(frame.expect("whole frames").to_vec().into());
            (self.front).handle_request(phone, request.unwrap(), &self.shelf);
        }
    }

    /// Runs every job at once, and sends what follows.
    pub(super) fn serve_subscriptions(&mut self, replicas: &Replicas) {
        while let Some(job) = Lane::ALL
            .into_iter()
            .find_map(|it| self.partner.take_job(it))
        {
            let done = job.run(|bucket, number| {
                self.shelf
                    .archived(bucket)
                    .ok()?
                    .contains(&number)
                    .then_some(())?;
                let page = self.shelf.read(replicas, bucket, number)?;
                Prepared::of(page, &self.shelf.directories).map(Arc::new)
            });
            self.partner.handle_done(done, &self.shelf);
        }
        for (front, frame) in self.partner.poll() {
            if let Some(Some(line)) = self.fronts.get(&front) {
                let packet = Packet::ToFront(*line, frame.encode());
                self.outgoing.push((Host::Relay(front.0.into()), packet));
            }
        }
        for output in self.front.poll() {
            match output {
                Output::Fetched(phone, _) => self.front.handle_taken(phone),
                Output::Question(partner, _) => self.front.handle_forwarded(partner, &self.shelf),
                _ => {}
            }
            match output {
                Output::LetIn(_) => unreachable!("these phones wait for keys, as browsers do"),
                Output::Partner(partner, frame) | Output::Question(partner, frame) => {
                    if let Some(Some(line)) = self.partners.get(&partner) {
                        let packet = Packet::ToPartner(*line, frame.encode());
                        self.outgoing.push((Host::Relay(partner.0.into()), packet));
                    }
                }
                Output::Phone(phone, replies) | Output::Fetched(phone, replies) => {
                    let bytes = Vec::from_iter(replies.iter().flat_map(Frame::encode));
                    self.tell_user(Use::Subscribes(phone), Down::Bytes(bytes.into()));
                }
            }
        }
    }
}
