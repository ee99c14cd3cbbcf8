//! The partner's heavy work, which runs away from its state.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lantern_protocol::{BodyHash, Bucket, CertifiedPage, Directories, Header, SignedDirectory};
use lantern_subscription::frames::Trouble;
use lantern_subscription::partner_frames::{ShareId, Ticket};
use lantern_subscription::{Sealed, SealingKey, Share, Table, Terms};

use super::answering::{Answered, Block};
use super::batches::Taken;
use super::questions::{self, Errand, Finished, Store};

/// Where readings wait for one job.
pub(super) type Spot = (Lane, Bucket, u64);

/// A front's link, under a number that the next link from that front does not have.
pub(super) type LinkId = u64;

/// A kind of work. The kinds may run at once. So that pages stay in order, `New` and `Recent` must each
/// run one job at a time. `Old` may run several, which are then of different buckets. The lanes of
/// encrypted reads may run any number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// New pages, for those who follow.
    New,
    /// The same for encrypted reads.
    EncryptedNew,
    /// Opening sealed shares, and checking borrowed pages.
    Opening,
    /// Decoding questions, and finding them in the store.
    Asking,
    /// Fetches of the pages whose tables are worth keeping in memory, and loans.
    Recent,
    EncryptedRecent,
    /// Scans of the disk.
    Old,
    EncryptedOld,
}

/// A certified page, ready for sums.
pub struct Prepared {
    /// Its wire form.
    pub(super) bytes: Bytes,
    pub(super) page: CertifiedPage,
    /// The version that it names.
    pub(super) directory: SignedDirectory,
    /// For light reads. `None` at the whole pace.
    table: OnceLock<Option<Table>>,
}

pub struct Job(pub(super) Work);

pub(super) enum Work {
    Open(LinkId, Vec<Unopened>),
    /// Readers are in order of their links. It has the page if that was borrowed.
    Sum(Spot, Vec<(Reader, Arc<Share>)>, Option<Arc<Prepared>>),
    Errands(LinkId, Vec<Errand>, Store),
    Answer(Bucket, Taken, Block),
    Check(LinkId, Unchecked),
    Lend(LinkId, (Bucket, u64)),
}

/// What a lender gave as this page.
pub(super) struct Unchecked {
    pub place: (Bucket, u64),
    pub bytes: Bytes,
    pub directories: Directories,
}

pub(super) struct Unopened {
    pub id: ShareId,
    pub terms: Terms,
    pub sealed: Sealed,
    pub key: Arc<SealingKey>,
    /// A version with the layout of the terms.
    pub directory: SignedDirectory,
}

pub(super) type Reader = (LinkId, Ticket);

pub struct Done(pub(super) Outcome);

pub(super) enum Outcome {
    Opened(LinkId, Vec<(Unopened, Option<Share>)>),
    Summed {
        spot: Spot,
        sums: Option<Sums>,
        refused: Vec<(Reader, Trouble)>,
    },
    Missing(Spot, Vec<Reader>),
    Finished(LinkId, Vec<Finished>),
    /// It fails with the first page that is missing.
    Answered(Taken, Result<Answered, u64>),
    /// With the latest version that the check knew.
    Checked(LinkId, (Bucket, u64), Option<(Arc<Prepared>, u32)>),
    Read(LinkId, (Bucket, u64), Option<Bytes>),
}

pub(super) struct Sums {
    pub facts: (Header, BodyHash),
    pub readers: Vec<Reader>,
    pub answers: Bytes,
}

impl Lane {
    /// The most urgent first.
    pub const ALL: [Self; 8] = [
        Self::New,
        Self::EncryptedNew,
        Self::Opening,
        Self::Asking,
        Self::Recent,
        Self::EncryptedRecent,
        Self::Old,
        Self::EncryptedOld,
    ];
    pub(super) const FOLLOWING: [Self; 2] = [Self::New, Self::EncryptedNew];

    /// Whether its jobs answer new pages.
    pub fn follows(self) -> bool {
        Self::FOLLOWING.contains(&self)
    }

    /// Whether its jobs answer fetches.
    pub fn fetches(self) -> bool {
        self >= Self::Recent
    }

    pub(super) fn encrypted(self) -> Self {
        match self {
            Self::New => Self::EncryptedNew,
            Self::Recent => Self::EncryptedRecent,
            Self::Old => Self::EncryptedOld,
            other => other,
        }
    }
}

impl Prepared {
    /// From the wire form of a page in the relay's own replica. `None` if it is damaged or void.
    pub fn of(bytes: Bytes, directories: &Directories) -> Option<Self> {
        let page = CertifiedPage::decode(bytes.clone()).ok()?;
        let header = page.page.header;
        let directory = directories.version(header.directory)?.clone();
        let shard = directory.settings.shard_of(header.bucket)?;
        if directories.is_void(shard, header.number, header.directory) {
            return None;
        }
        let settings = &directory.settings;
        let fits = page.page.places.is_some()
            && page.page.column_bytes == settings.column_bytes
            && page.page.columns().len() == usize::from(settings.pace);
        (fits || directory.layout.is_none()).then(|| Self {
            bytes,
            page,
            directory,
            table: OnceLock::new(),
        })
    }

    fn table(&self) -> Option<&Table> {
        let table = || Table::of(&self.page.page, &self.directory);
        self.table.get_or_init(table).as_ref()
    }
}

impl Unchecked {
    fn check(self) -> Option<(Arc<Prepared>, u32)> {
        let certified = CertifiedPage::decode(self.bytes.clone()).ok()?;
        let header = certified.page.header;
        ((header.bucket, header.number.0) == self.place).then_some(())?;
        certified
            .verify(self.directories.version(header.directory)?)
            .ok()?;
        let prepared = Prepared::of(self.bytes, &self.directories)?;
        Some((prepared.into(), self.directories.latest().version))
    }
}

impl Job {
    /// `prepare` gives a page, or `None` if the relay lacks it.
    pub fn run(self, mut prepare: impl FnMut(Bucket, u64) -> Option<Arc<Prepared>>) -> Done {
        Done(match self.0 {
            Work::Open(link, unopened) => {
                let seals = Vec::from_iter(unopened.iter().map(|it| (&*it.key, &it.sealed)));
                let shares = SealingKey::open_all(&seals, |place, it| {
                    it.share(&unopened[place].directory, &unopened[place].terms)
                });
                Outcome::Opened(link, unopened.into_iter().zip(shares).collect())
            }
            Work::Sum(spot @ (_, bucket, page), readers, borrowed) => {
                match borrowed.or_else(|| prepare(bucket, page)) {
                    Some(page) => {
                        let (sums, refused) = sum(&page, &readers);
                        Outcome::Summed {
                            spot,
                            sums,
                            refused,
                        }
                    }
                    None => Outcome::Missing(spot, readers.into_iter().map(|it| it.0).collect()),
                }
            }
            Work::Errands(link, errands, store) => {
                Outcome::Finished(link, questions::run(errands, &store))
            }
            Work::Answer(bucket, taken, block) => {
                Outcome::Answered(taken, block.answer(|page| prepare(bucket, page)))
            }
            Work::Check(link, page) => Outcome::Checked(link, page.place, page.check()),
            Work::Lend(link, place @ (bucket, page)) => Outcome::Read(
                link,
                place,
                prepare(bucket, page).map(|it| it.bytes.clone()),
            ),
        })
    }
}

fn sum(
    page: &Prepared,
    readers: &[(Reader, Arc<Share>)],
) -> (Option<Sums>, Vec<(Reader, Trouble)>) {
    let (header, table) = (page.page.page.header, page.table());
    let trouble = Trouble::OtherLayout {
        page: header.number.0,
        directory: header.directory,
    };
    let (mut answered, mut shares, mut refused) = (Vec::new(), Vec::new(), Vec::new());
    for (reader, share) in readers {
        if table.is_some_and(|it| it.answers(share)) {
            answered.push(*reader);
            shares.push(&**share);
        } else {
            refused.push((*reader, trouble));
        }
    }
    let sums = table.filter(|_| !shares.is_empty()).map(|table| {
        let mut answers = vec![0; shares.len() * table.answer_bytes()];
        table.add_answers(&shares, &mut answers);
        Sums {
            facts: (*table.header(), table.body_hash()),
            readers: answered,
            answers: answers.into(),
        }
    });
    (sums, refused)
}
