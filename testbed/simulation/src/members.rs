//! One organizer's members, who read their buckets with the phone's own code.

use bytes::Bytes;
use ed25519_dalek::{SigningKey, VerifyingKey};
use lantern_notification::{AlertId, Columns, Contact, InvitationSecret, Layout, MemberKey, Pair};
use lantern_protocol::{Bucket, ChannelKey, Directory, OrganizerId, Round, Settings};
use rand::rngs::StdRng;

pub(crate) struct Member {
    pub bucket: Bucket,
    /// The organizer's copy.
    pub pair: Pair,
    /// Each alert that she has been shown, and when. Repeats are kept.
    pub shown: Vec<(AlertId, u64)>,
    /// What she has read of each page.
    pub pages: Vec<Columns>,
    organizer: OrganizerId,
    key: MemberKey,
    device: VerifyingKey,
    contact: Contact,
}

impl Member {
    pub fn enrol(
        directory: &Directory,
        (organizer, device): (OrganizerId, &SigningKey),
        bucket: Bucket,
        now_ms: u64,
        rng: &mut StdRng,
    ) -> Self {
        let secret = InvitationSecret::generate(organizer, directory.federation.0, now_ms, rng);
        let key = MemberKey::generate(rng);
        let accepted = secret
            .invitation()
            .accept(&key, &device.verifying_key(), rng);
        let (pair, reply) = accepted.expect("a fresh invitation");
        Self {
            bucket,
            pair: secret.accept(&reply, device).expect("its own reply"),
            shown: Vec::new(),
            pages: Vec::new(),
            organizer,
            key,
            device: device.verifying_key(),
            contact: Contact::new(pair),
        }
    }

    /// Whether she finds an alert in this page alone. It may be one that is never published.
    pub fn opens(&self, page: &Columns) -> bool {
        let mut contact = Contact::new(self.pair.clone());
        !contact.scan(&self.key, &self.device, page, &[]).is_empty()
    }

    /// Which of these pages shows her the alert, if she has read no others.
    pub fn first_finds(&self, id: AlertId, pages: &[Columns]) -> Option<usize> {
        let mut contact = Contact::new(self.pair.clone());
        (0..pages.len()).find(|&nth| {
            let found = contact.scan(&self.key, &self.device, &pages[nth], &pages[..nth]);
            found.iter().any(|it| it.content().id == id)
        })
    }

    /// At the light pace she sees only her own channel of a page.
    pub fn part_of(&self, body: &Bytes, directory: &Directory) -> Bytes {
        let Some(layout) = &directory.layout else {
            return body.clone();
        };
        let key = ChannelKey::of(&directory.federation, self.pair.member(), self.organizer);
        let mut columns = body.chunks(directory.settings.column_bytes.into());
        let column = (layout.channel(self.organizer, key)).and_then(|it| columns.nth(it.into()));
        body.slice_ref(column.unwrap_or_default())
    }

    pub fn read(&mut self, page: Columns, now_ms: u64) {
        let found = self
            .contact
            .scan(&self.key, &self.device, &page, &self.pages);
        self.shown
            .extend(found.iter().map(|it| (it.content().id, now_ms)));
        self.pages.push(page);
    }
}

pub(crate) fn columns(settings: &Settings, number: u64, round: Round, page: &Bytes) -> Columns {
    let start_ms = settings.round_start_ms(round);
    Columns::new(number, start_ms, Layout::of(settings), page.clone())
}
