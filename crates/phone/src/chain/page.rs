//! A page that the phone has verified, and each organizer's part of it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use lantern_notification::{Columns, Era, Layout};
use lantern_protocol::page::HEADER_BYTES;
use lantern_protocol::{
    Bucket, CertifiedPage, ChannelKey, Directories, Hash, Header, OrganizerId, Page, Places,
    SignedDirectory,
};
use parking_lot::Mutex;

use super::channels::{self, Channels};
use super::encrypted::{Encrypted, Unread};
use super::{Checked, Link, named_by};
use crate::error::Trouble;
use crate::transport::read_page;

/// An organizer, and what decides this phone's channel among hers.
pub(crate) type Followed = (OrganizerId, ChannelKey);

/// A page of the expected bucket that a majority of its replicas vouch for: all of it, or the channels
/// that the phone subscribes to. Cheap to clone.
#[derive(Clone)]
pub struct VerifiedPage(Arc<Checked<Body>>);

pub(crate) struct WeakPage(Weak<Checked<Body>>);

enum Body {
    Whole(Box<Whole>),
    Channels(Channels),
    Encrypted(Box<Encrypted>),
    Pooled(Pooled),
}

/// By channel, the columns that any of a process's simulated phones has verified. An absent one is empty.
type Pooled = Mutex<BTreeMap<u16, Bytes>>;

/// A body as the keeper sees it.
enum Contents<'a> {
    Whole(&'a Whole),
    Channels(Own<'a>),
}

enum Own<'a> {
    Read(&'a Channels),
    Pooled(&'a Pooled),
}

impl Own<'_> {
    fn column(&self, channel: u16) -> Option<Bytes> {
        match self {
            Self::Read(channels) => channels.column(channel),
            Self::Pooled(columns) => columns.lock().get(&channel).cloned(),
        }
    }
}

struct Whole {
    certified: CertifiedPage,
    /// The body lies within it.
    encoded: Bytes,
    /// By its first column, each part that a keeper has scanned. A page that is not placed is one part.
    parts: Box<[OnceLock<Box<Columns>>]>,
}

impl VerifiedPage {
    /// Checks the bucket, and the certificate against the directory that the page names.
    pub fn new(
        directories: &Directories,
        bucket: Bucket,
        mut page: CertifiedPage,
    ) -> Result<Self, Trouble> {
        Self::checked(directories, bucket, page.page.header, |directory| {
            let head = page.verify(directory)?;
            let encoded = page.encode();
            page.page.body = encoded.slice(HEADER_BYTES..HEADER_BYTES + page.page.body.len());
            let parts = (page.page.places.as_ref()).map_or(1, |_| page.page.columns().len());
            let whole = Whole {
                certified: page,
                encoded,
                parts: vec![OnceLock::new(); parts].into(),
            };
            Ok((head, Body::Whole(whole.into())))
        })
    }

    /// From the channel and column of each slot, once all her subscriptions have passed their checks
    /// under `head`. An absent column is `None`.
    pub(crate) fn of_channels(
        directories: &Directories,
        bucket: Bucket,
        header: Header,
        head: Hash,
        slots: impl IntoIterator<Item = (u16, Option<impl AsRef<[u8]>>)>,
    ) -> Result<Self, Trouble> {
        Self::checked(directories, bucket, header, |directory| {
            let channels = Channels::new(directory.settings.column_bytes.into(), slots);
            Ok((head, Body::Channels(channels)))
        })
    }

    /// From each of her questions' answers, once all have been vouched for under this head.
    pub(crate) fn of_answers(
        directories: &Directories,
        bucket: Bucket,
        Link { header, head }: Link,
        unread: Vec<Unread>,
    ) -> Result<Self, Trouble> {
        Self::checked(directories, bucket, header, |_| {
            Ok((head, Body::Encrypted(Encrypted::new(unread).into())))
        })
    }

    fn checked(
        directories: &Directories,
        bucket: Bucket,
        header: Header,
        body: impl FnOnce(&SignedDirectory) -> Result<(Hash, Body), Trouble>,
    ) -> Result<Self, Trouble> {
        if header.bucket != bucket {
            return Err(Trouble::WrongPage);
        }
        let (directory, era) = named_by(directories, &header)?;
        let (head, page) = body(&directory)?;
        if matches!(&page, Body::Channels(it) if !it.has_width(directory.settings.column_bytes.into()))
        {
            return Err(Trouble::Malformed);
        }
        Ok(Self(Arc::new(Checked {
            page,
            link: Link { header, head },
            directory,
            era,
        })))
    }

    /// Decrypts the page if need be. So the reader must call neither this nor anything that does.
    fn contents(&self) -> Contents<'_> {
        match &self.0.page {
            Body::Whole(whole) => Contents::Whole(whole),
            Body::Channels(channels) => Contents::Channels(Own::Read(channels)),
            Body::Pooled(columns) => Contents::Channels(Own::Pooled(columns)),
            Body::Encrypted(encrypted) => {
                let column_bytes = self.directory().settings.column_bytes.into();
                Contents::Channels(Own::Read(encrypted.read(column_bytes)))
            }
        }
    }

    pub(crate) fn is_encrypted(&self) -> bool {
        matches!(self.0.page, Body::Encrypted(_))
    }

    /// Its answers, until the keeper has decrypted them.
    pub(crate) fn unread(&self) -> Option<Vec<Unread>> {
        match &self.0.page {
            Body::Encrypted(encrypted) => encrypted.unread(),
            _ => None,
        }
    }

    /// For the phone's own storage, and for its other half unless the page is [unread](Self::unread).
    pub(crate) fn encoded(&self) -> Bytes {
        match self.contents() {
            Contents::Whole(whole) => whole.encoded.clone(),
            Contents::Channels(Own::Read(channels)) => channels.encode(self.link()),
            Contents::Channels(Own::Pooled(_)) => unreachable!("a simulated phone stores no page"),
        }
    }

    /// Takes one stored page from the start of `bytes`. Channels are taken on trust, so
    /// never pass it anything from the network.
    #[doc(hidden)]
    pub fn decode_own(
        directories: &Directories,
        bucket: Bucket,
        bytes: &mut &[u8],
    ) -> Result<Self, Trouble> {
        if bytes.first() != Some(&channels::MARK) {
            let page = read_page(bytes, None)?.ok_or(Trouble::Malformed)?;
            return Self::new(directories, bucket, page);
        }
        let (Link { header, head }, channels) = Channels::decode(bytes)?;
        Self::checked(directories, bucket, header, |_| {
            Ok((head, Body::Channels(channels)))
        })
    }

    /// About what its contents take in memory.
    pub(crate) fn bytes(&self) -> usize {
        match &self.0.page {
            Body::Whole(whole) => whole.encoded.len(),
            Body::Channels(channels) => size_of::<Checked<Body>>() + channels.bytes(),
            Body::Encrypted(encrypted) => size_of::<Checked<Body>>() + encrypted.bytes(),
            Body::Pooled(_) => 0,
        }
    }

    /// `None` if the phone read only its own channels.
    pub fn whole(&self) -> Option<&CertifiedPage> {
        match &self.0.page {
            Body::Whole(whole) => Some(&whole.certified),
            Body::Channels(_) | Body::Encrypted(_) | Body::Pooled(_) => None,
        }
    }

    pub fn header(&self) -> &Header {
        &self.0.link.header
    }

    /// The hash that the replicas signed.
    pub fn head(&self) -> Hash {
        self.0.link.head
    }

    /// The start of the page's round.
    pub fn time_ms(&self) -> u64 {
        self.0.time_ms()
    }

    /// The version that the page names.
    pub(crate) fn directory(&self) -> &SignedDirectory {
        &self.0.directory
    }

    pub(crate) fn era(&self) -> Era {
        self.0.era
    }

    pub(crate) fn link(&self) -> &Link {
        &self.0.link
    }

    /// Whether the page had a channel for her that was not read.
    pub(crate) fn lacks(&self, followed: Followed) -> bool {
        matches!((self.contents(), self.channel(followed)), (Contents::Channels(held), Some(channel)) if held.column(channel).is_none())
    }

    /// Whether any of her columns came. `None` if the page has no place for one.
    pub(crate) fn has_column_of(&self, followed: Followed) -> Option<bool> {
        match self.contents() {
            Contents::Channels(held) => Some(!held.column(self.channel(followed)?)?.is_empty()),
            Contents::Whole(whole) => {
                let places = whole.certified.page.places.as_ref()?;
                self.own(places, followed)
                    .map(|it| !places.is_absent(it))
                    .max()
            }
        }
    }

    /// The columns in which the organizer may have written to this phone, however it reads.
    pub(crate) fn columns(&self, followed: Followed) -> Columns {
        let whole = match self.contents() {
            Contents::Whole(whole) => whole,
            Contents::Channels(held) => {
                let column = self.channel(followed).and_then(|it| held.column(it));
                return self.index(column.unwrap_or_default());
            }
        };
        let (page, width) = (
            &whole.certified.page,
            usize::from(whole.certified.page.column_bytes),
        );
        let part = |first: usize, bytes: &dyn Fn() -> Bytes| {
            Columns::clone(whole.parts[first].get_or_init(|| self.index(bytes()).into()))
        };
        let Some(places) = &page.places else {
            return part(0, &|| page.body.clone());
        };
        let came = || {
            (self.own(places, followed))
                .filter(|it| *it < whole.parts.len() && !places.is_absent(*it))
        };
        let column = |index: usize| &page.body[index * width..][..width];
        match came().next() {
            Some(first) => part(first, &|| came().flat_map(column).copied().collect()),
            None => self.index(Bytes::new()),
        }
    }

    fn channel(&self, (organizer, key): Followed) -> Option<u16> {
        self.directory().layout.as_ref()?.channel(organizer, key)
    }

    /// Her channel at the light pace, and the organizer's turns at the whole.
    fn own(&self, places: &Places, followed: Followed) -> impl Iterator<Item = usize> {
        let (directory, turn) = (self.directory(), places.turn);
        let by_turns = match (&directory.layout, self.whole()) {
            (None, Some(whole)) => whole.page.columns().len(),
            _ => 0,
        };
        (0..by_turns)
            .filter(move |it| directory.owner(turn, *it) == Some(followed.0))
            .chain(self.channel(followed).map(usize::from))
    }

    fn index(&self, columns: Bytes) -> Columns {
        let layout = Layout::of(&self.directory().settings);
        Columns::new(self.header().number.0, self.time_ms(), layout, columns).in_era(self.era())
    }

    /// Whether `page` is this one, to a phone with these directories.
    pub(crate) fn stands_for(&self, directories: &Directories, page: &Page) -> bool {
        let is_same = |(named, _): (SignedDirectory, Era)| named.id() == self.directory().id();
        self.whole().is_some_and(|it| it.page == *page)
            && named_by(directories, &page.header).is_ok_and(is_same)
    }

    /// Whether it holds only this phone's channels.
    pub(crate) fn is_own(&self) -> bool {
        matches!(self.0.page, Body::Channels(_) | Body::Encrypted(_))
    }

    /// The same page, with no column yet.
    pub(crate) fn for_pooling(&self) -> Self {
        Self(Arc::new(Checked {
            page: Body::Pooled(Pooled::default()),
            directory: self.0.directory.clone(),
            ..*self.0
        }))
    }

    /// Adds her columns to `pooled`. Returns whether that now has just what this has, for all whom she follows.
    pub(crate) fn add_to(&self, pooled: &Self, followed: impl Iterator<Item = Followed>) -> bool {
        let (Contents::Channels(Own::Read(own)), Body::Pooled(all)) =
            (self.contents(), &pooled.0.page)
        else {
            return false;
        };
        let place = |it: &Self| (it.0.link, it.0.era, it.directory().id());
        place(self) == place(pooled)
            && followed.filter_map(|it| self.channel(it)).all(|channel| {
                (own.column(channel)).is_some_and(|it| {
                    *all.lock()
                        .entry(channel)
                        .or_insert_with(|| Bytes::copy_from_slice(&it))
                        == it
                })
            })
    }

    pub(crate) fn downgrade(&self) -> WeakPage {
        WeakPage(Arc::downgrade(&self.0))
    }
}

impl WeakPage {
    pub fn upgrade(&self) -> Option<VerifiedPage> {
        self.0.upgrade().map(VerifiedPage)
    }
}

/// Her channels stay out of an app's logs.
impl std::fmt::Debug for VerifiedPage {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.link().fmt(f)
    }
}
