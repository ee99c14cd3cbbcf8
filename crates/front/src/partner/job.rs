//! The partner's heavy work, which runs away from its state.

use std::sync::Arc;

use bytes::Bytes;
use lantern_protocol::{BodyHash, Bucket, CertifiedPage, Directories, Header, SignedDirectory};
use lantern_subscription::frames::Trouble;
use lantern_subscription::partner_frames::{ShareId, Ticket};
use lantern_subscription::{Sealed, SealingKey, Share, Table, Terms};

/// Where readings wait for one job.
pub(super) type Spot = (Lane, Bucket, u64);

/// A front's link, under a number that the next link from that front does not have.
pub(super) type LinkId = u64;

/// A kind of work. The kinds may run at once. So that pages stay in order, `New` and `Recent` must each
/// run one job at a time. `Old` may run several, which are then of different buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// New pages, for those who follow.
    New,
    /// Opening sealed shares, and checking borrowed pages.
    Opening,
    /// Fetches of the pages whose tables are worth keeping in memory, and loans.
    Recent,
    /// Scans of the disk.
    Old,
}

/// A certified page, ready for sums.
pub struct Prepared {
    /// Its wire form.
    pub(super) bytes: Bytes,
    header: Header,
    /// `None` at the whole pace.
    table: Option<Table>,
}

pub struct Job(pub(super) Work);

pub(super) enum Work {
    Open(LinkId, Vec<Unopened>),
    /// Readers are in order of their links. It has the page if that was borrowed.
    Sum(Spot, Vec<(Reader, Arc<Share>)>, Option<Arc<Prepared>>),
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
    pub const ALL: [Self; 4] = [Self::New, Self::Opening, Self::Recent, Self::Old];
}

impl Prepared {
    /// From the wire form of a page in the relay's own replica. `None` if it is damaged or void.
    pub fn of(bytes: Bytes, directories: &Directories) -> Option<Self> {
        let page = CertifiedPage::decode(bytes.clone()).ok()?.page;
        let (header, directory) = (page.header, directories.version(page.header.directory)?);
        let shard = directory.settings.shard_of(header.bucket)?;
        if directories.is_void(shard, header.number, header.directory) {
            return None;
        }
        let table = match directory.layout {
            Some(_) => Some(Table::of(&page, directory)?),
            None => None,
        };
        Some(Self {
            bytes,
            header,
            table,
        })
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
    pub fn run(self, prepare: impl FnOnce(Bucket, u64) -> Option<Arc<Prepared>>) -> Done {
        Done(match self.0 {
            Work::Open(link, unopened) => {
                let open = |it: Unopened| {
                    let share = it.key.open(&it.directory, &it.terms, &it.sealed);
                    (it, share)
                };
                Outcome::Opened(link, unopened.into_iter().map(open).collect())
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
    Prepared { header, table, .. }: &Prepared,
    readers: &[(Reader, Arc<Share>)],
) -> (Option<Sums>, Vec<(Reader, Trouble)>) {
    let table = table.as_ref();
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
