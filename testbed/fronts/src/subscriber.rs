//! One sharing, whose answers must be exactly its channels' columns.

use lantern_protocol::{Bucket, Header, RelayId, Round};
use lantern_serve::Source;
use lantern_subscription::frames::{Answer, Reply, Request, SharingNumber};
use lantern_subscription::{Sealed, Sharing, SignedKey};
use rand::{CryptoRng, RngExt};

use crate::Archive;

pub struct Subscriber {
    pub number: SharingNumber,
    pub sharing: Sharing,
    /// The header of the page after the last that was pushed, but with that one's round.
    pushed: Option<Header>,
}

impl Subscriber {
    /// For two random channels of the latest layout, in four shares.
    pub fn new(
        archive: &Archive,
        number: u8,
        place: (Bucket, Option<RelayId>),
        rng: &mut impl CryptoRng,
    ) -> Self {
        let directories = archive.directories();
        let channels = [(); 2].map(|()| rng.random_range(0..directories.latest().settings.pace));
        Self {
            number: SharingNumber(number),
            sharing: Sharing::new(directories.latest(), place, channels, 4, rng).unwrap(),
            pushed: None,
        }
    }

    pub fn seal(
        &mut self,
        archive: &Archive,
        share: usize,
        key: &SignedKey,
        rng: &mut impl CryptoRng,
    ) -> Sealed {
        (self
            .sharing
            .seal(share, (archive.directories().latest(), key), rng))
        .unwrap()
    }

    /// The first of the four keys is the front's.
    pub fn subscribe(
        &mut self,
        archive: &Archive,
        keys: &[SignedKey],
        rng: &mut impl CryptoRng,
    ) -> Request {
        let mut sealed = (keys.iter().enumerate())
            .map(|(share, key)| (key.relay, self.seal(archive, share, key, rng)));
        let (own, partners) = (sealed.next().unwrap().1, sealed.collect());
        Request::Subscribe {
            sharing: self.number,
            terms: self.sharing.terms(),
            own,
            partners,
        }
    }

    pub fn follow(&self, from: u64) -> Request {
        Request::Follow {
            sharing: self.number,
            from,
            newest: u8::MAX,
        }
    }

    pub fn fetch(&self, pages: std::ops::Range<u64>) -> Request {
        Request::Fetch {
            sharing: self.number,
            pages,
        }
    }

    /// The numbers of the pages that a reply answers for this sharing.
    ///
    /// # Panics
    /// If an answer is wrong.
    pub fn check(&mut self, archive: &Archive, reply: &Reply) -> Vec<u64> {
        let (mut header, answers, is_pushed) = match reply {
            Reply::Run(run) if run.sharing == self.number => {
                (run.header, &run.answers[..], run.is_pushed)
            }
            Reply::Next { sharing, answer } if *sharing == self.number => (
                self.pushed.expect("a run comes first"),
                std::slice::from_ref(answer),
                true,
            ),
            _ => return Vec::new(),
        };
        let first = header.number.0;
        for answer in answers {
            header = self.check_page(archive, header, answer);
        }
        if is_pushed {
            self.pushed = Some(header);
        }
        (first..header.number.0).collect()
    }

    fn check_page(&mut self, archive: &Archive, mut header: Header, answer: &Answer) -> Header {
        let directories = archive.directories();
        let directory = directories.version(header.directory).unwrap();
        header.round = Round(header.round.0 + u64::from(answer.rounds));
        let head = header.placed_head(directory, directory.settings.pace.into(), &answer.body_hash);
        let columns = self
            .sharing
            .open(&head, header.number, &answer.sum)
            .expect("the check passes");
        let page = archive.page(header.bucket, header.number).unwrap();
        for (column, channel) in columns.iter().zip(self.sharing.channels()) {
            assert_eq!(column.as_deref(), page.columns().nth(channel.into()));
        }
        Header {
            number: header.number.next(),
            previous: head,
            ..header
        }
    }
}
