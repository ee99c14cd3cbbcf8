//! Pages that came as encrypted answers. They stay so until the keeper looks into them.
//!
//! A relay can spoil one channel and watch who reacts. So the reader only passes these on, and nothing
//! that it calls depends on what they hold, not even for its time.

use std::sync::{Arc, OnceLock};

use lantern_subscription::encrypted::{Ciphertext, Columns, Secrets};
use parking_lot::Mutex;

use super::channels::Channels;

/// What her partner has vouched for, of one page or a run, with the secrets that read it.
pub(crate) struct Answer {
    pub secrets: Arc<Secrets>,
    pub ciphertext: Ciphertext,
    pages: OnceLock<Vec<Columns>>,
}

/// One page of an answer.
#[derive(Clone)]
pub(crate) struct Unread {
    pub answer: Arc<Answer>,
    pub place: usize,
}

pub(super) struct Encrypted {
    /// One for each of her questions. They go once they are read, so that no page keeps an old secret.
    unread: Mutex<Vec<Unread>>,
    channels: OnceLock<Channels>,
    bytes: usize,
}

impl Answer {
    pub fn new(secrets: Arc<Secrets>, ciphertext: Ciphertext) -> Arc<Self> {
        Arc::new(Self {
            secrets,
            ciphertext,
            pages: OnceLock::new(),
        })
    }
}

impl Unread {
    fn read(&self) -> Columns {
        let answer = &self.answer;
        let read = || answer.secrets.read(&answer.ciphertext);
        let pages = (answer.pages).get_or_init(|| read().expect("it answers their question"));
        pages[self.place].clone()
    }
}

impl Encrypted {
    pub fn new(unread: Vec<Unread>) -> Self {
        let bytes = unread.iter().map(|it| it.answer.ciphertext.page_bytes());
        Self {
            bytes: size_of::<Self>() + bytes.sum::<usize>(),
            unread: Mutex::new(unread),
            channels: OnceLock::new(),
        }
    }

    /// It is the same before and after reading.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// `None` once it has been read.
    pub fn unread(&self) -> Option<Vec<Unread>> {
        Some(self.unread.lock().clone()).filter(|it| !it.is_empty())
    }

    /// For the keeper alone.
    pub fn read(&self, column_bytes: usize) -> &Channels {
        self.channels.get_or_init(|| {
            let unread = std::mem::take(&mut *self.unread.lock());
            Channels::new(column_bytes, unread.iter().flat_map(Unread::read))
        })
    }
}
