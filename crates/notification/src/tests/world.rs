//! A channel under a fake clock, with an organizer and members who enrolled by invitation.

use std::ops::Range;

use lantern_protocol::Share;

use super::*;

pub fn stream(column_bytes: usize) -> Layout {
    Layout {
        format: RecordFormat::Revised,
        column_bytes,
    }
}

#[derive(Clone)]
pub struct Member {
    pub key: MemberKey,
    /// The organizer's copy.
    pub pair: Pair,
    pub contact: Contact,
    pub inbox: Vec<Content>,
}

pub struct World {
    pub rng: ChaCha8Rng,
    pub device: Arc<SigningKey>,
    pub layout: Layout,
    pub writer: Writer,
    pub members: Vec<Member>,
    pub pages: Vec<Columns>,
    pub time_ms: u64,
    /// That of the last offer.
    pub round: u64,
}

impl World {
    pub fn new(seed: u64, members: usize) -> Self {
        Self::of(seed, members, stream(204))
    }

    pub fn of(seed: u64, members: usize, layout: Layout) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let device = Arc::new(SigningKey::from_bytes(&rng.random()));
        let enrol = |_| {
            let secret = InvitationSecret::generate(OrganizerId(7), [1; 32], NOW_MS, &mut rng);
            let key = MemberKey::generate(&mut rng);
            let accepted = secret
                .invitation()
                .accept(&key, &device.verifying_key(), &mut rng);
            let (pair, reply) = accepted.unwrap();
            Member {
                key,
                pair: secret.accept(&reply, &device).unwrap(),
                contact: Contact::new(pair),
                inbox: Vec::new(),
            }
        };
        Self {
            members: (0..members).map(enrol).collect(),
            writer: Writer::new(device.clone(), layout),
            rng,
            device,
            layout,
            pages: Vec::new(),
            time_ms: NOW_MS,
            round: 0,
        }
    }

    /// Tells the writer that her turns are so many pages apart.
    pub fn spaced(mut self, gap: u64) -> Self {
        self.writer.set_spacing(Spacing::of(Share::part(1, gap)));
        self
    }

    /// Text that no compressor shrinks by much.
    pub fn noise(&mut self, bytes: usize) -> String {
        (0..bytes)
            .map(|_| char::from(self.rng.random_range(0..128u8)))
            .collect()
    }

    pub fn push(
        &mut self,
        content: &Content,
        priority: Priority,
        to: impl IntoIterator<Item = usize>,
    ) {
        let alert = Alert::new(content.clone()).unwrap();
        let recipients = to
            .into_iter()
            .map(|index| (index as u64, &self.members[index].pair));
        self.writer.push(&alert, priority, recipients);
    }

    /// Queues a cohort's record, and its members' own.
    pub fn push_cohort(&mut self, alert: &Alert, key: &CohortKey, members: Range<usize>) {
        self.writer
            .push_cohort(alert, Priority::Bulk, COHORT, key, members.len());
        let own = members.map(|index| (index as u64, &self.members[index].pair));
        self.writer.push_following(alert, Priority::Bulk, own);
    }

    /// Queues a template for the first members, each with her values.
    pub fn push_merged(
        &mut self,
        id: u64,
        template: &[Piece<'_>],
        values: &[[String; 2]],
    ) -> Alert {
        let fields = Vec::from_iter(values.iter().map(|it| Fields::new(it).unwrap()));
        let alert = Alert::merged(&content(id, ""), template, &fields, self.layout);
        let alert = alert.unwrap().unwrap();
        let recipients = (0..).zip(&self.members).zip(&fields);
        let recipients = recipients.map(|((token, member), fields)| (token, &member.pair, fields));
        self.writer.push_merged(&alert, Priority::Bulk, recipients);
        alert
    }

    /// Gives a new key to these members through pages.
    pub fn cohort(&mut self, label: u16, members: Range<usize>) -> CohortKey {
        let key = CohortKey::generate(label, self.time_ms, &mut self.rng);
        let all = Vec::from_iter(
            members
                .clone()
                .map(|index| (index as u64, &self.members[index].pair)),
        );
        let each = Writer::key_column_members(self.layout);
        for (index, chunk) in all.chunks(each).enumerate() {
            self.writer
                .push_key(AlertId(0), &key, index * each, chunk.iter().copied());
        }
        assert_eq!(self.drain().len(), members.len());
        key
    }

    pub fn turn(&self, lanes: usize) -> Turn {
        Turn {
            lanes,
            start_ms: self.time_ms,
            now_ms: self.time_ms,
        }
    }

    /// The columns of the next round's offer, which is overdue after a second.
    pub fn offer(&mut self, lanes: usize) -> Vec<Vec<u8>> {
        let turn = self.turn(lanes);
        for fills in 0.. {
            if self.writer.need(turn).is_none() {
                break;
            }
            assert!(fills < 2, "a fill leaves only what it set aside");
            self.writer.fill(turn, &mut self.rng);
        }
        let (ids, columns): (Vec<_>, _) = self
            .writer
            .ready(turn)
            .map(|(id, it)| (id, it.to_vec()))
            .unzip();
        self.round += 1;
        self.writer.offered(ids, self.round, self.time_ms + 1000);
        columns
    }

    /// Publishes a page, which every member scans, and returns its number.
    pub fn publish(&mut self, columns: &[Vec<u8>]) -> u64 {
        let number = self.pages.len() as u64;
        let page = Columns::new(number, self.time_ms, self.layout, columns.concat().into());
        let device = self.device.verifying_key();
        for member in &mut self.members {
            let found = member
                .contact
                .scan(&member.key, &device, &page, &self.pages);
            member
                .inbox
                .extend(found.into_iter().map(Verified::into_content));
        }
        self.pages.push(page);
        number
    }

    /// Publishes a page, and hands the writer its receipt.
    pub fn save(&mut self, columns: &[Vec<u8>]) -> Vec<(AlertId, u64)> {
        let page = self.publish(columns);
        let is_published = |column: &[u8]| columns.iter().any(|it| it == column);
        self.writer
            .settle(self.round, page, self.time_ms, is_published)
    }

    /// One page, with one column if she has any.
    pub fn step(&mut self) -> Vec<(AlertId, u64)> {
        let columns = self.offer(1);
        self.save(&columns)
    }

    /// Saves a column a page until nothing is queued.
    pub fn drain(&mut self) -> Vec<(AlertId, u64)> {
        let (mut saved, most) = (Vec::new(), self.pages.len() + 5000);
        while !self.writer.is_empty() {
            assert!(self.pages.len() < most, "it does not end");
            saved.extend(self.step());
        }
        saved
    }

    /// What `member` would be shown by one page, without changing her state.
    pub fn shown_by(&self, member: usize, columns: &[Vec<u8>]) -> Vec<Content> {
        let Member { key, contact, .. } = &mut self.members[member].clone();
        let page = Columns::new(0, self.time_ms, self.layout, columns.concat().into());
        let found = contact.scan(key, &self.device.verifying_key(), &page, &[]);
        found.into_iter().map(Verified::into_content).collect()
    }

    pub fn shown(&self) -> usize {
        self.members.iter().map(|member| member.inbox.len()).sum()
    }

    /// How many members have been shown the alert.
    pub fn have(&self, id: u64) -> usize {
        self.members.iter().filter(|it| it.has(AlertId(id))).count()
    }
}

impl Member {
    pub fn has(&self, id: AlertId) -> bool {
        self.inbox.iter().any(|it| it.id == id)
    }

    pub fn restart(&mut self) {
        self.contact = postcard::from_bytes(&postcard::to_stdvec(&self.contact).unwrap()).unwrap();
    }
}
