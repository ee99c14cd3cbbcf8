//! A connection with the part of its answer that has come.

use std::io::ErrorKind;
use std::task::{Poll, ready};

use lantern_protocol::CertifiedPage;
use lantern_subscription::crowding::Notice;
use lantern_subscription::frames::Reply;

use crate::error::Trouble;
use crate::transport::{Connection, Fed, Piece, Request, read_fed, read_page, read_reply};

const MAX_EXPLANATION_BYTES: usize = 1024;

pub(crate) struct BufferedConnection<C: ?Sized = dyn Connection> {
    connection: Box<C>,
    body: Vec<u8>,
    refusal: Option<Trouble>,
    has_ended: bool,
    has_failed: bool,
    signs_of_life: u64,
    pub asked_ms: u64,
    /// When the first bytes came of the item that is being read, or else of the last.
    pub item_ms: u64,
    pub is_within_item: bool,
    /// When it last gave a sign of life, or 0.
    pub heard_ms: u64,
    /// When it last waited for a name or a proxy, or 0.
    pub excused_ms: u64,
    /// By the date of its answer.
    pub lead: Option<Lead>,
}

/// How far the phone's clock is ahead of a server's. An answer is dated after it was asked for and
/// before it comes, so slowness anywhere can only move these apart.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lead {
    pub least_ms: i64,
    pub most_ms: i64,
}

impl<C: Connection + ?Sized> BufferedConnection<C> {
    pub fn new(connection: Box<C>) -> Self {
        Self {
            connection,
            body: Vec::new(),
            refusal: None,
            has_ended: true,
            has_failed: false,
            signs_of_life: 0,
            asked_ms: 0,
            item_ms: 0,
            is_within_item: false,
            heard_ms: 0,
            excused_ms: 0,
            lead: None,
        }
    }

    /// Whether the last answer has ended, and the server will take another request.
    pub fn is_reusable(&self) -> bool {
        self.has_ended && !self.has_failed && !self.connection.is_closing()
    }

    pub fn is_excused(&self) -> bool {
        self.connection.is_excused()
    }

    pub fn send(&mut self, request: Request<'_>, now_ms: u64) {
        (self.asked_ms, self.is_within_item, self.lead) = (now_ms, false, None);
        (self.body, self.refusal, self.has_ended) = (Vec::new(), None, false);
        self.connection.send(request);
    }

    /// The whole answer.
    pub fn body(&mut self, max_bytes: usize, now_ms: u64) -> Poll<Result<Vec<u8>, Trouble>> {
        while !self.has_ended && self.body.len() <= max_bytes {
            ready!(self.fill(now_ms))?;
            self.note_item(now_ms);
        }
        Poll::Ready(match self.body.len() <= max_bytes {
            true => {
                self.is_within_item = false;
                Ok(std::mem::take(&mut self.body))
            }
            false => Err(Trouble::Malformed),
        })
    }

    /// The next frame of a subscription. `None` at its end.
    pub fn reply(&mut self, now_ms: u64) -> Poll<Result<Option<Reply>, Trouble>> {
        self.item(now_ms, read_reply)
    }

    pub fn take_notice(&mut self) -> Option<Notice> {
        self.connection.take_notice()
    }

    pub fn send_frames(&mut self, frames: &[u8]) {
        self.connection.send(Request::Frames(frames));
    }

    pub fn abandon(&mut self) {
        self.connection.abandon();
    }

    /// What has come of the item that is being read.
    pub fn begun(&self) -> &[u8] {
        if self.is_within_item { &self.body } else { &[] }
    }

    /// What came with a refusal.
    pub fn explanation(&self) -> &[u8] {
        &self.body
    }

    /// The next of a run of pages. `None` at the end of the run.
    pub fn page(&mut self, now_ms: u64) -> Poll<Result<Option<CertifiedPage>, Trouble>> {
        self.item(now_ms, |bytes| read_page(bytes, None))
    }

    /// The next frame of a feed. `None` at its end.
    pub fn fed(
        &mut self,
        context: impl Fn() -> Option<Vec<u8>>,
        now_ms: u64,
    ) -> Poll<Result<Option<Fed>, Trouble>> {
        self.item(now_ms, |bytes| read_fed(bytes, &context))
    }

    /// When it was last asked, heard or excused.
    pub fn active_ms(&self) -> u64 {
        match self.is_excused() {
            true => u64::MAX / 2,
            false => self.asked_ms.max(self.heard_ms).max(self.excused_ms),
        }
    }

    /// Takes no more from the connection than `read` needs, so a source cannot fill the memory.
    fn item<T>(
        &mut self,
        now_ms: u64,
        read: impl Fn(&mut &[u8]) -> Result<Option<T>, Trouble>,
    ) -> Poll<Result<Option<T>, Trouble>> {
        loop {
            self.note_item(now_ms);
            let mut rest = &self.body[..];
            match self.refusal.is_none().then(|| read(&mut rest)) {
                Some(Ok(Some(item))) => {
                    (self.body, self.is_within_item) = (rest.to_vec(), false);
                    return Poll::Ready(Ok(Some(item)));
                }
                Some(outcome) if self.has_ended => return Poll::Ready(outcome),
                Some(Err(trouble)) if !is_cut_short(&trouble) => return Poll::Ready(Err(trouble)),
                _ => ready!(self.fill(now_ms))?,
            }
        }
    }

    fn note_item(&mut self, now_ms: u64) {
        let has_begun = !self.body.is_empty() && self.refusal.is_none();
        if has_begun && !std::mem::replace(&mut self.is_within_item, true) {
            self.item_ms = now_ms;
        }
    }

    /// Takes one piece. A refusal is an error once its explanation has come.
    fn fill(&mut self, now_ms: u64) -> Poll<Result<(), Trouble>> {
        if self.connection.is_excused() {
            self.excused_ms = now_ms;
        }
        let piece = self.connection.receive();
        let signs_of_life = self.connection.signs_of_life();
        if std::mem::replace(&mut self.signs_of_life, signs_of_life) < signs_of_life {
            self.heard_ms = now_ms;
        }
        if let (None, Some(date_ms)) = (self.lead, self.connection.date_ms()) {
            self.lead = Some(Lead {
                least_ms: self.asked_ms.max(self.excused_ms) as i64 - (date_ms as i64 + 1000),
                most_ms: now_ms as i64 - date_ms as i64,
            });
        }
        match piece {
            Ok(None) => return Poll::Pending,
            Ok(Some(Piece::Refused(trouble))) => self.refusal = Some(trouble),
            Ok(Some(Piece::Bytes(bytes))) if self.body.is_empty() => self.body = bytes.into(),
            Ok(Some(Piece::Bytes(bytes))) => self.body.extend_from_slice(&bytes),
            Ok(Some(Piece::End)) => self.has_ended = true,
            Err(trouble) => {
                self.has_failed = true;
                return Poll::Ready(Err(self.refusal.take().unwrap_or(trouble)));
            }
        }
        let is_over = self.has_ended || self.body.len() > MAX_EXPLANATION_BYTES;
        Poll::Ready(self.refusal.take_if(|_| is_over).map_or(Ok(()), Err))
    }
}

fn is_cut_short(trouble: &Trouble) -> bool {
    matches!(trouble, Trouble::Unreachable(error) if error.kind() == ErrorKind::UnexpectedEof)
}
