//! What all questions and answers of one bucket and layout rest on.

use lantern_encrypted_read::PublicHalves;
use lantern_protocol::answer::row_bytes;
use lantern_protocol::{Bucket, Directory, LayoutId};

/// It holds nothing secret, so any number of phones and threads can share one.
pub struct Basis {
    pub(super) public: PublicHalves,
    pub(super) bucket: Bucket,
    pub(super) layout: LayoutId,
    pub(super) channels: u16,
    /// In one page.
    pub(super) row_bytes: usize,
}

impl Basis {
    /// `None` at the whole pace, and for more channels than the algebra carries.
    pub fn of(directory: &Directory, bucket: Bucket) -> Option<Self> {
        let (layout, channels) = (directory.layout_id()?, directory.settings.pace);
        let public = PublicHalves::new(
            &directory.federation.0,
            bucket.0,
            &layout.0,
            channels.into(),
        );
        Some(Self {
            public: public.ok()?,
            bucket,
            layout,
            channels,
            row_bytes: row_bytes(&directory.settings),
        })
    }

    pub fn bucket(&self) -> Bucket {
        self.bucket
    }

    pub fn layout(&self) -> LayoutId {
        self.layout
    }

    /// What each slot adds to a question.
    pub fn slot_bytes(&self) -> usize {
        self.public.shape().question_bytes()
    }
}
