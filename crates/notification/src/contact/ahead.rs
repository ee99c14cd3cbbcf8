//! Reading ahead of the pass in page order.
//!
//! A page out of order can use a record up, or move it on to a piece in a page that has been
//! passed. So such pages work on a copy of all that waits, which is never stored. They can show a
//! notification sooner, and cannot change what the pass in order finds.

use std::mem::swap;

use super::Contact;
use crate::{old, stream};

#[derive(Clone)]
pub(super) struct Ahead {
    stream: stream::read::Reader,
    old: old::Reader,
}

impl Contact {
    /// Lets `read` scan pages out of order, or ask what they want. It shares only cohorts' keys with
    /// the pass in order, and goes on from where the last such call ended.
    pub fn ahead<T>(&mut self, read: impl FnOnce(&mut Self) -> T) -> T {
        let mut other = self.ahead.take().unwrap_or_else(|| {
            Box::new(Ahead {
                old: self.stored.old.clone(),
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
        swap(&mut self.stored.stream, &mut other.stream);
        swap(&mut self.stored.old, &mut other.old);
        self.is_ahead ^= true;
    }
}
