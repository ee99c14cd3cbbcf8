//! What passes between the halves, as bytes. Both ends are of one build, so this is no format.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lantern_protocol::{PageNumber, SignedDirectory};
use lantern_subscription::encrypted::{Ciphertext, Secrets};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::chain::{Answer, Cursor, Link, Unread, VerifiedPage};
use crate::consent::Spent;
use crate::error::Trouble;
use crate::keeper::State;
use crate::reader::audits::Audits;
use crate::report::Report;

/// The reports of one step. Their pages' answers and secrets go once each, and only the keeper decrypts.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Parcel {
    #[serde(with = "secrets")]
    secrets: Vec<Arc<Secrets>>,
    /// Each with the place of its secrets.
    answers: Vec<(usize, Ciphertext)>,
    pub sent: Vec<Sent>,
}

/// Those of one parcel.
pub(super) type Answers = Arc<[Arc<Answer>]>;

#[derive(Serialize, Deserialize)]
pub(super) enum Page {
    Plain(Bytes),
    /// With the place of each of its answers in the parcel, and its own place in that answer.
    Unread(Link, Vec<(usize, usize)>),
}

/// A [`Report`] with one page at most.
#[derive(Serialize, Deserialize)]
pub(super) enum Sent {
    Placed(PageNumber, u64),
    Time(u64),
    Dated(u64),
    Page(Page),
    Preview(Page),
    Searched(Bytes),
    SearchSkipped(Range<u64>),
    SearchEnded,
    Pruned(Range<u64>, u64),
    Declined(Cursor, u32),
    Unplanned(u32),
    Contradiction(Page),
    Level,
    Uploading,
    Spent(Spent),
    Audits(Audits),
    ReadAgain(PageNumber, u64),
    Dropped,
    WentBack,
    Directory(Bytes),
    Confirmed(u32),
    Rival(Bytes),
    LaterFormat(u8),
}

impl Parcel {
    pub fn add(&mut self, report: Report) {
        let sent = Sent::of(report, |page| self.page(page));
        self.sent.extend(sent);
    }

    fn page(&mut self, page: &VerifiedPage) -> Page {
        let Some(unread) = page.unread() else {
            return Page::Plain(page.encoded());
        };
        let places = unread.iter().map(|Unread { answer, place }| {
            let is_same = |it: &Arc<Secrets>| Arc::ptr_eq(it, &answer.secrets);
            let secrets = place_in(&mut self.secrets, is_same, || answer.secrets.clone());
            let is_same = |it: &(usize, Ciphertext)| it.1 == answer.ciphertext;
            let new = || (secrets, answer.ciphertext.clone());
            (place_in(&mut self.answers, is_same, new), *place)
        });
        Page::Unread(*page.link(), places.collect())
    }

    pub fn open(self) -> (Vec<Sent>, Answers) {
        let answer = |(secrets, it): (usize, _)| Answer::new(self.secrets[secrets].clone(), it);
        (self.sent, self.answers.into_iter().map(answer).collect())
    }
}

fn place_in<T>(all: &mut Vec<T>, is_it: impl Fn(&T) -> bool, new: impl FnOnce() -> T) -> usize {
    all.iter().rposition(is_it).unwrap_or_else(|| {
        all.push(new());
        all.len() - 1
    })
}

/// Secrets have no serialized form of their own, so that nothing else can store them by mistake.
mod secrets {
    use serde::de::Error;
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(all: &[Arc<Secrets>], to: S) -> Result<S::Ok, S::Error> {
        let all = Vec::from_iter(all.iter().map(|it| it.to_bytes()));
        to.collect_seq(all.iter().map(|it| &it[..]))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Arc<Secrets>>, D::Error> {
        let all = Vec::<&[u8]>::deserialize(from)?;
        let all = all.iter().map(|it| Secrets::from_bytes(it).map(Arc::new));
        (all.collect::<Option<_>>()).ok_or_else(|| D::Error::custom("no secrets"))
    }
}

impl Sent {
    fn of(report: Report, mut page: impl FnMut(&VerifiedPage) -> Page) -> Vec<Self> {
        vec![match report {
            Report::Pages(pages) => return pages.iter().map(page).map(Self::Page).collect(),
            Report::Preview(pages) => return pages.iter().map(page).map(Self::Preview).collect(),
            Report::Left(..) => return Vec::new(),
            Report::Placed(first, since_ms) => Self::Placed(first, since_ms),
            Report::Declined(until, version) => Self::Declined(until, version),
            Report::Time { federation_ms } => Self::Time(federation_ms),
            Report::Dated { source_ms } => Self::Dated(source_ms),
            Report::Searched(page) => Self::Searched(page.encoded()),
            Report::SearchSkipped(pages) => Self::SearchSkipped(pages),
            Report::SearchEnded => Self::SearchEnded,
            Report::Pruned(pages, next_ms) => Self::Pruned(pages, next_ms),
            Report::Contradiction(it) => Self::Contradiction(page(&it)),
            Report::LaterFormat(format) => Self::LaterFormat(format),
            Report::Unplanned(version) => Self::Unplanned(version),
            Report::Confirmed(version) => Self::Confirmed(version),
            Report::Rival(directory) => Self::Rival(directory.file()),
            Report::Spent(spent) => Self::Spent(spent),
            Report::Audits(audits) => Self::Audits(audits),
            Report::ReadAgain(from, from_ms) => Self::ReadAgain(from, from_ms),
            Report::Level => Self::Level,
            Report::Uploading => Self::Uploading,
            Report::Dropped => Self::Dropped,
            Report::WentBack => Self::WentBack,
            Report::Directory(directory) => Self::Directory(directory.file()),
        }]
    }

    pub fn into_report(self, state: &State, answers: &Answers) -> Result<Report, Trouble> {
        let (directories, bucket) = (&state.directories, state.bucket());
        let unread = |(answer, place): (usize, usize)| Unread {
            answer: answers[answer].clone(),
            place,
        };
        let page = |page: Page| match page {
            Page::Plain(bytes) => VerifiedPage::decode_own(directories, bucket, &mut &bytes[..]),
            Page::Unread(link, places) => {
                let unread = places.into_iter().map(unread).collect();
                VerifiedPage::of_answers(directories, bucket, link, unread)
            }
        };
        Ok(match self {
            Self::Placed(first, since_ms) => Report::Placed(first, since_ms),
            Self::Declined(until, version) => Report::Declined(until, version),
            Self::Time(federation_ms) => Report::Time { federation_ms },
            Self::Dated(source_ms) => Report::Dated { source_ms },
            Self::Page(it) => Report::Pages(vec![page(it)?]),
            Self::Preview(it) => Report::Preview(vec![page(it)?]),
            Self::Searched(bytes) => Report::Searched(page(Page::Plain(bytes))?),
            Self::SearchSkipped(pages) => Report::SearchSkipped(pages),
            Self::SearchEnded => Report::SearchEnded,
            Self::Pruned(pages, next_ms) => Report::Pruned(pages, next_ms),
            Self::Contradiction(it) => Report::Contradiction(page(it)?),
            Self::LaterFormat(format) => Report::LaterFormat(format),
            Self::Unplanned(version) => Report::Unplanned(version),
            Self::Confirmed(version) => Report::Confirmed(version),
            Self::Rival(file) => Report::Rival(SignedDirectory::parse_for_phone(file)?),
            Self::Spent(spent) => Report::Spent(spent),
            Self::Audits(audits) => Report::Audits(audits),
            Self::ReadAgain(from, from_ms) => Report::ReadAgain(from, from_ms),
            Self::Level => Report::Level,
            Self::Uploading => Report::Uploading,
            Self::Dropped => Report::Dropped,
            Self::WentBack => Report::WentBack,
            Self::Directory(file) => Report::Directory(SignedDirectory::parse_for_phone(file)?),
        })
    }
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("what is sent has a known length")
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("the other half wrote it")
}
