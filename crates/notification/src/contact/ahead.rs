//! Reading ahead of the pass in page order.
//!
//! A page out of order can use a bundle up, or move a record on to a segment in a page that has been
//! passed. So such pages work on a copy of all that waits, which is never stored. They can show a
//! notification sooner, and cannot change what the pass in order finds.

use std::mem::swap;

use super::Contact;
use crate::long;
use crate::opened::Opened;
use crate::pending::Pending;
use crate::unvouched::Unvouched;

#[derive(Clone)]
pub(super) struct Ahead {
    pending: Vec<Pending>,
    unvouched: Unvouched,
    long: long::Waiting,
    opened: Opened,
    stream: crate::stream::read::Reader,
}

impl Contact {
    /// Lets `read` scan pages out of order, or ask what they want. It shares only cohorts' keys with
    /// the pass in order, and goes on from where the last such call ended.
    pub fn ahead<T>(&mut self, read: impl FnOnce(&mut Self) -> T) -> T {
        let mut other = self.ahead.take().unwrap_or_else(|| {
            Box::new(Ahead {
                pending: self.stored.pending.clone(),
                unvouched: self.stored.unvouched.clone(),
                long: self.stored.long.clone(),
                opened: self.opened.clone(),
                stream: self.stored.stream.clone(),
            })
        });
        self.swap(&mut other);
        let value = read(self);
        self.swap(&mut other);
        self.ahead = Some(other);
        value
    }

    /// The next [`Contact::ahead`] starts from the pass in order again.
    pub fn forget_ahead(&mut self) {
        self.ahead = None;
    }

    fn swap(&mut self, other: &mut Ahead) {
        swap(&mut self.stored.pending, &mut other.pending);
        swap(&mut self.stored.unvouched, &mut other.unvouched);
        swap(&mut self.stored.long, &mut other.long);
        swap(&mut self.stored.stream, &mut other.stream);
        self.is_ahead ^= true;
        swap(&mut self.opened, &mut other.opened);
    }
}
