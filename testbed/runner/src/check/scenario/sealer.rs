//! Makes columns as an organizer would, or as a thief with some of her secrets.

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_notification::{
    Alert, AlertId, CohortKey, Content, Fields, Kind, Layout, Pair, Piece, Priority, Writer,
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::check::testbed::Testbed;
use crate::time::now_ms;

pub type Columns = Vec<Vec<u8>>;

/// How an alert reaches its member.
#[derive(Clone, Copy)]
pub enum Form<'a> {
    /// By her own record.
    Plain,
    /// By her own record with her fields, beside another member's.
    Merged,
    /// By the record of a cohort of which she is the first member.
    Cohort(&'a CohortKey),
}

/// Always has the first organizer's pair secrets, and signs with any organizer's device.
pub struct Sealer<'a> {
    pub testbed: &'a Testbed,
    pub rng: &'a mut ChaCha8Rng,
    pub signer: usize,
    /// Of the pages that the columns are for.
    pub time_ms: u64,
}

impl Sealer<'_> {
    /// The columns of a random text for one of two members, and what her phone would show.
    pub fn alert(&mut self, form: Form, member: usize, text_bytes: usize) -> (Columns, String) {
        let content = content(self.letters(text_bytes), now_ms(), self.rng);
        let (mut writer, pairs) = self.writer();
        let mut shown = content.text.clone();
        let plain = Alert::new(content.clone()).expect("the text is short enough");
        match form {
            Form::Plain => writer.push(&plain, Priority::Express, [(0, &pairs[member])]),
            Form::Cohort(key) => writer.push_cohort(&plain, Priority::Express, 0, key, 1),
            Form::Merged => {
                let values = [self.letters(8), self.letters(8)];
                let fields = (values.each_ref()).map(|one| Fields::new(&[one]).expect("one line"));
                let template = [Piece::Text(&content.text), Piece::Field(0)];
                let alert = Alert::merged(&content, &template, &fields, self.layout());
                let alert = alert.ok().flatten().expect("the fields are short");
                let both = [0, 1].map(|one| (one as u64, &pairs[one], &fields[one]));
                writer.push_merged(&alert, Priority::Express, both);
                shown += &values[member];
            }
        }
        (self.drain(writer), shown)
    }

    /// A new cohort's key, and the column that gives it to the member.
    pub fn key(&mut self, member: usize) -> (CohortKey, Columns) {
        let key = CohortKey::generate(self.rng.random(), now_ms(), self.rng);
        let (mut writer, pairs) = self.writer();
        writer.push_key(AlertId(0), &key, 0, [(0, &pairs[member])]);
        (key, self.drain(writer))
    }

    fn letters(&mut self, count: usize) -> String {
        (0..count)
            .map(|_| self.rng.random_range('a'..='z'))
            .collect()
    }

    fn layout(&self) -> Layout {
        Layout::of(&self.testbed.directory().settings)
    }

    fn writer(&self) -> (Writer, [Pair; 2]) {
        let identity = &self.testbed.cluster.federation().organizers[self.signer];
        let device = Arc::new(SigningKey::from_bytes(identity.seed()));
        let pair = |member| (self.testbed.members).pair(0, member, &device.verifying_key());
        let pairs = [0, 1].map(pair);
        (Writer::new(device, self.layout()), pairs)
    }

    fn drain(&mut self, mut writer: Writer) -> Columns {
        writer.write_page(usize::MAX, 0, self.time_ms, self.rng).0
    }
}

pub fn content(text: String, sent_ms: u64, rng: &mut ChaCha8Rng) -> Content {
    Content {
        id: AlertId(rng.random()),
        kind: Kind::Safety,
        urgent: false,
        notice: None,
        standing: None,
        passing: Default::default(),
        outranks: Vec::new(),
        revision: None,
        sent_ms,
        expires_ms: None,
        corrects: None,
        text,
    }
}
