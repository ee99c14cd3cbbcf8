//! A real phone on six real replicas, while the first that it dials alters its replies at will.
//! The phone must pass every true page and no other, whether it reads lightly or encrypted.
#![no_main]

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use lantern_fronts::{Archive, Phone, Simulation};
use lantern_fuzz::{Splice, splice};
use lantern_notification::MemberKey;
use lantern_phone::{
    Choice, Connection, Event, Member, Network, Piece, Pool, Reads, Request, SimulatedPhone,
    Trouble,
};
use lantern_protocol::{Bucket, Directories, PageNumber, RelayEntry, page};
use lantern_serve::Source;
use lantern_subscription::KEY_LIFE_MS;
use lantern_subscription::frames;
use lantern_subscription::wire::{self, Frame};

const STEP_MS: u64 = 250;
const BACKLOG: u64 = 50;
/// A page of fewer is read whole, since it is smaller than an encrypted answer.
const ENCRYPTED_CHANNELS: u16 = 12;

struct Shard {
    replicas: Simulation,
    liar: Option<usize>,
    /// For each of its replies in turn.
    edits: VecDeque<Option<Splice>>,
}

struct Wires(Rc<RefCell<Shard>>);

struct Wire {
    shard: Rc<RefCell<Shard>>,
    phone: Phone,
    pieces: VecDeque<Piece>,
    received: u64,
}

impl Network for Wires {
    fn dial(&mut self, relay: Option<&RelayEntry>) -> Box<dyn Connection> {
        Box::new(Wire {
            shard: self.0.clone(),
            phone: (self.0.borrow_mut().replicas).connect(relay.unwrap().id.0.into(), 0),
            pieces: VecDeque::new(),
            received: 0,
        })
    }
}

impl Connection for Wire {
    fn send(&mut self, request: Request<'_>) {
        let shard = &mut *self.shard.borrow_mut();
        match request {
            Request::Subscription(_) => _ = shard.liar.get_or_insert(self.phone.0),
            Request::Frames(mut bytes) => {
                while let Some(length) = wire::framed_bytes(bytes) {
                    let frame = Bytes::copy_from_slice(bytes.split_off(..length).unwrap());
                    shard
                        .replicas
                        .send(self.phone, Frame::decode(frame).unwrap());
                }
            }
            Request::Get(path) if path.ends_with("head") => {
                let head = format!(r#"{{"first":0,"next":{}}}"#, shard.replicas.archive.end());
                self.pieces.extend([Piece::Bytes(head.into()), Piece::End]);
            }
            // For an answer whose voucher is wrong, or that is audited.
            Request::Get(path) if let Some((_, query)) = path.split_once("pages?from=") => {
                let (from, count) = query.split_once("&count=").unwrap();
                let pages = (from.parse().unwrap()..).take(count.parse().unwrap());
                let archive = &*shard.replicas.archive;
                let pages = pages.map(|it| archive.read(Bucket(0), PageNumber(it)));
                (self.pieces).extend(
                    pages
                        .map(|it| Piece::Bytes(it.unwrap()))
                        .chain([Piece::End]),
                );
            }
            _ => self
                .pieces
                .extend([Piece::Refused(Trouble::Status(404)), Piece::End]),
        }
    }

    fn receive(&mut self) -> Result<Option<Piece>, Trouble> {
        let shard = &mut *self.shard.borrow_mut();
        for reply in shard.replicas.receive(self.phone) {
            let edit = shard
                .edits
                .pop_front_if(|_| shard.liar == Some(self.phone.0))
                .flatten();
            let bytes = edit.map_or(reply.encode(), |edit| splice(&reply.encode(), &edit));
            self.pieces.push_back(Piece::Bytes(bytes.into()));
            self.received += 1;
        }
        Ok(self.pieces.pop_front())
    }

    fn signs_of_life(&self) -> u64 {
        self.received
    }
}

/// By a key that a replica has just made.
fn time_ms(replicas: &mut Simulation) -> u64 {
    let phone = replicas.connect(0, 1);
    replicas.send(phone, frames::Request::Keys);
    match &replicas.receive(phone)[..] {
        [frames::Reply::Keys { keys, .. }] => keys[0].expires_ms - KEY_LIFE_MS,
        other => panic!("{other:?}"),
    }
}

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Option<Splice>>)| {
    let (is_encrypted, edits) = input;
    (edits.iter().flatten()).for_each(|edit| _ = page::named_version(&edit.2));
    let channels = if is_encrypted { ENCRYPTED_CHANNELS } else { 3 };
    let mut archive = Archive::new(&["relay.invalid:2"; 6].map(String::from), 1, channels);
    archive.signs = is_encrypted;
    let archive = Arc::new(archive);
    (0..BACKLOG).for_each(|_| _ = archive.grow());
    let mut replicas = Simulation::new(archive.clone(), 100);
    let (directory, began_ms) = (&archive.local.directory, time_ms(&mut replicas));
    let member = Member::new(MemberKey::generate(&mut replicas.rng));
    let directories = Directories::new(directory.clone()).unwrap();
    let mut phone = SimulatedPhone::new(
        directories,
        member,
        Some(PageNumber(0)),
        Pool::shared(),
        began_ms,
    );
    if is_encrypted {
        phone.agree(Choice::EncryptedReads).unwrap();
    }
    let shard = Rc::new(RefCell::new(Shard {
        replicas,
        liar: None,
        edits: edits.into_iter().take(24).collect(),
    }));
    phone.go_online(Reads::Stream, Box::new(Wires(shard.clone())), 0, began_ms);
    let mut events = Vec::new();
    for step in 1..360 {
        shard.borrow_mut().replicas.leap(STEP_MS);
        if step % 16 == 0 {
            shard.borrow_mut().replicas.publish(&[]);
        }
        phone.step(began_ms + step * STEP_MS, &mut events).unwrap();
    }
    let mut passed = 0;
    for event in events {
        if let Event::Page(page) = event {
            assert_eq!(
                page.head(),
                archive
                    .page(Bucket(0), PageNumber(passed))
                    .unwrap()
                    .head(directory)
            );
            passed += 1;
        }
    }
    // The last lies may not have been found out yet.
    assert!(passed + 8 >= archive.end(), "{passed} of {}", archive.end());
});
