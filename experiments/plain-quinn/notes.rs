//! Short messages that go beside QUIC, and get no packet in answer.
//!
//! QUIC acknowledges every packet that holds anything, and both ends pay as much for that as for the
//! message. A note is confirmed by the header of the peer's next message instead. Until then each
//! later note repeats it, and if that takes too long it goes again as an ordinary message.
//! See journal/link-cpu.md.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use aws_lc_rs::aead::{AES_128_GCM_SIV, Aad, Algorithm, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use quinn_proto::{Connection, Side, Transmit};
use zeroize::Zeroizing;

use super::outgoing::Outgoing;

pub const MOST_NOTE_BYTES: usize = 128;
/// In one datagram, so each is repeated twice at most.
const MOST_CARRIED: usize = 3;
/// Notes have no congestion control, so this bounds their rate on a path that delivers nothing.
const MOST_UNCONFIRMED: usize = 32;
/// An agent sends each relay something in every round.
const TIMEOUT: Duration = Duration::from_secs(3);
/// After a timeout, since the path may drop all notes, or the peer have nothing to say.
const FIRST_PAUSE: Duration = Duration::from_secs(4);
const LONGEST_PAUSE: Duration = Duration::from_secs(1024);

/// That of a short QUIC packet, so that a firewall treats both alike.
const FIRST_BYTE: u8 = 0x40;
/// The first byte, the id and the counter.
const HEAD_BYTES: usize = 9;
/// For the [same reason](crate::suite) as the link's other packets.
const CIPHER: &Algorithm = &AES_128_GCM_SIV;
const KEY_BYTES: usize = 16;

/// Stands where a QUIC packet has its connection id.
pub type NoteId = [u8; 4];

/// A link's notes that the peer has not confirmed.
pub struct Unconfirmed {
    /// Their numbers, and when each was sent.
    notes: VecDeque<(u64, Instant)>,
    has_new: bool,
    paused_until: Option<Instant>,
    pause: Duration,
}

/// The sending end of one connection's notes.
pub struct Sealer {
    id: NoteId,
    key: LessSafeKey,
    counter: u32,
    /// The address that the handshake proved. quinn does not say when it has proved another.
    proved: IpAddr,
    route: Transmit,
}

pub struct Opener {
    pub id: NoteId,
    key: LessSafeKey,
    counter: u32,
}

impl Default for Unconfirmed {
    fn default() -> Self {
        Self {
            notes: VecDeque::new(),
            has_new: false,
            paused_until: None,
            pause: FIRST_PAUSE,
        }
    }
}

impl Unconfirmed {
    pub fn has_room(&self, now: Instant) -> bool {
        self.notes.len() < MOST_UNCONFIRMED && self.paused_until.is_none_or(|until| now >= until)
    }

    pub fn add(&mut self, now: Instant, number: u64) {
        self.notes.push_back((number, now));
        self.has_new = true;
    }

    /// `peer_has` every message up to that number.
    pub fn settle(&mut self, now: Instant, peer_has: u64, outgoing: &mut Outgoing) {
        while let Some((number, _)) = self.notes.pop_front_if(|it| it.0 <= peer_has) {
            outgoing.handle_arrived(now, number);
            self.pause = FIRST_PAUSE;
        }
        if self.next_wake().is_some_and(|due| now >= due) {
            self.paused_until = Some(now + self.pause);
            self.pause = LONGEST_PAUSE.min(2 * self.pause);
            self.recall(now, outgoing);
        }
    }

    /// Makes ordinary messages of them all.
    pub fn recall(&mut self, now: Instant, outgoing: &mut Outgoing) {
        (self.notes.drain(..)).for_each(|(number, _)| outgoing.recall_note(now, number));
        self.has_new = false;
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.notes.front().map(|(_, sent_at)| *sent_at + TIMEOUT)
    }

    /// The numbers and bytes for a datagram, oldest first, if a note has been added since the last.
    pub fn take_new<'a>(
        &'a mut self,
        outgoing: &'a Outgoing,
    ) -> Option<impl Iterator<Item = (u64, &'a [u8])>> {
        std::mem::take(&mut self.has_new).then_some(())?;
        let newest = (self.notes).range(self.notes.len().saturating_sub(MOST_CARRIED)..);
        Some(
            newest.filter_map(|(number, _)| Some((*number, &outgoing.message(*number)?.bytes[..]))),
        )
    }
}

/// For a connection whose handshake is done.
pub fn keys(connection: &Connection) -> Option<(Sealer, Opener)> {
    let derive = |sender: Side| {
        let (mut bytes, session) = (
            Zeroizing::new([0; KEY_BYTES + size_of::<NoteId>()]),
            connection.crypto_session(),
        );
        let context = [u8::from(sender.is_server())];
        (session.export_keying_material(&mut *bytes, b"EXPORTER-lantern-notes", &context)).ok()?;
        let (key, id) = bytes.split_last_chunk()?;
        let key = UnboundKey::new(CIPHER, key).ok()?;
        Some((*id, LessSafeKey::new(key)))
    };
    let ((id, key), counter) = (derive(connection.side())?, 0);
    let sealer = Sealer {
        id,
        key,
        counter,
        proved: connection.remote_address().ip(),
        route: route(connection),
    };
    let (id, key) = derive(!connection.side())?;
    Some((sealer, Opener { id, key, counter }))
}

pub fn id_of(datagram: &[u8]) -> Option<&NoteId> {
    datagram.get(1..)?.first_chunk()
}

/// The numbers and bytes in what an [`Opener`] gave.
pub fn parse(mut opened: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    std::iter::from_fn(move || {
        let note;
        (note, opened) = postcard::take_from_bytes(opened).ok()?;
        Some(note)
    })
}

impl Sealer {
    pub fn follow(&mut self, connection: &Connection) {
        self.route = route(connection);
    }

    pub fn is_usable(&self) -> bool {
        self.route.destination.ip() == self.proved && self.counter < u32::MAX
    }

    /// Leaves the datagram in `buffer`.
    pub fn seal<'a>(
        &mut self,
        notes: impl Iterator<Item = (u64, &'a [u8])>,
        buffer: &mut Vec<u8>,
    ) -> Option<&Transmit> {
        self.counter = self.counter.checked_add(1)?;
        buffer.clear();
        buffer.push(FIRST_BYTE);
        buffer.extend([self.id, self.counter.to_be_bytes()].as_flattened());
        for note in notes {
            postcard::to_io(&note, &mut *buffer).ok()?;
        }
        let (head, body) = buffer.split_at_mut(HEAD_BYTES);
        let tag = (self.key).seal_in_place_separate_tag(nonce(self.counter), Aad::from(head), body);
        buffer.extend(tag.ok()?.as_ref());
        self.route.size = buffer.len();
        Some(&self.route)
    }
}

impl Opener {
    /// `None` if it is forged, or no newer than the last: a recording must not pass for a sign of life.
    pub fn open(&mut self, datagram: &[u8]) -> Option<Vec<u8>> {
        let (head, sealed) = datagram.split_at_checked(HEAD_BYTES)?;
        let counter = u32::from_be_bytes(*head.last_chunk()?);
        let mut body = (counter > self.counter).then(|| sealed.to_vec())?;
        let opened = (self.key).open_in_place(nonce(counter), Aad::from(head), &mut body);
        let length = opened.ok()?.len();
        self.counter = counter;
        body.truncate(length);
        Some(body)
    }
}

fn nonce(counter: u32) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[NONCE_LEN - size_of::<u32>()..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

fn route(connection: &Connection) -> Transmit {
    Transmit {
        destination: connection.remote_address(),
        ecn: None,
        size: 0,
        segment_size: None,
        src_ip: connection.local_ip(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two sealers in one state stand for a machine and its snapshot.
    #[test]
    fn a_copy_of_a_links_memory_seals_under_another_keystream() {
        let leaks = crate::suite::tests::shows_the_difference(|note| {
            let destination = ([192, 0, 2, 1], 7000).into();
            let mut sealer = Sealer {
                id: [1; 4],
                key: LessSafeKey::new(UnboundKey::new(CIPHER, &[7; KEY_BYTES]).unwrap()),
                counter: 5,
                proved: [192, 0, 2, 1].into(),
                route: Transmit {
                    destination,
                    ecn: None,
                    size: 0,
                    segment_size: None,
                    src_ip: None,
                },
            };
            let mut datagram = Vec::new();
            (sealer.seal([(1, &note[..])].into_iter(), &mut datagram)).unwrap();
            datagram
        });
        assert!(!leaks);
    }
}
