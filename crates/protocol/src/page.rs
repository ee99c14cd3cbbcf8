//! One bucket's columns of one round, chained to the page before.
//!
//! docs/pages.md gives the wire format. It starts with the page's *context*, the fields that a
//! reader who holds the page before can work out. A stream may leave the context out.

use bytes::{Buf, BufMut, Bytes};

use crate::old;
use crate::{
    Bucket, Certificate, CertificateError, Directory, Hash, PageNumber, Places, Round, Settings,
    Shard,
};

const FORMAT: u8 = 2;
/// The first byte after the context, and so of a page that is sent without it.
pub const WITHOUT_CONTEXT: u8 = 0;
pub const CONTEXT_BYTES: usize = 45;
pub const HEADER_BYTES: usize = 61;
/// Added to the count of signers if the certificate is aggregated.
const AGGREGATED: u8 = 0x80;
/// Added to it if the page's [`Places`] follow its columns.
const PLACED: u8 = 0x40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub bucket: Bucket,
    pub number: PageNumber,
    pub round: Round,
    /// The version of the directory under which the round ran.
    pub directory: u32,
    /// The head of the page before. All zeros for page 0.
    pub previous: Hash,
}

/// What all replicas agree on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub header: Header,
    pub column_bytes: u16,
    /// The columns, back to back.
    pub body: Bytes,
    /// `None` before record format 4.
    pub places: Option<Places>,
}

/// A page as it is served. Replicas may hold different majorities' signatures for one page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertifiedPage {
    pub page: Page,
    pub certificate: Certificate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PageError {
    #[error("the page is malformed")]
    Malformed,
    #[error("the page has format {0}, which needs a newer release")]
    UnknownFormat(u8),
    #[error("the page does not fit the directory")]
    WrongDirectory,
    #[error("the page is not certified: {0}")]
    Uncertified(#[from] CertificateError),
}

impl Page {
    pub fn columns(&self) -> std::slice::ChunksExact<'_, u8> {
        self.body.chunks_exact(self.column_bytes.into())
    }

    /// The hash that replicas sign and that the next page names.
    pub fn head(&self, directory: &Directory) -> Hash {
        match self.body_hash() {
            Some(body) => (self.header).placed_head(directory, self.columns().len(), &body),
            None => old::head::of(self, directory),
        }
    }
}

/// The first [`CONTEXT_BYTES`] of a page.
pub fn context(bucket: Bucket, number: PageNumber, column_bytes: u16, previous: &Hash) -> Vec<u8> {
    let mut out = Vec::with_capacity(HEADER_BYTES);
    out.put_u8(FORMAT);
    out.put_u16(bucket.0);
    out.put_u64(number.0);
    out.put_u16(column_bytes);
    out.put_slice(&previous.0);
    out
}

/// The width of the columns of a page in its wire form.
pub fn column_bytes(page: &[u8]) -> Option<u16> {
    page.get(11..)?
        .first_chunk()
        .copied()
        .map(u16::from_be_bytes)
}

/// The version of the directory that a page names, from the start of its wire form, with or without its context.
pub fn named_version(start: &[u8]) -> Option<u32> {
    let rest = match *start.first()? {
        FORMAT => start.get(CONTEXT_BYTES..)?,
        WITHOUT_CONTEXT => start,
        _ => return None,
    };
    (rest.get(9..)?.first_chunk().copied()).map(u32::from_be_bytes)
}

impl Header {
    /// The header on the wire, without its last byte, which counts the signers.
    pub(crate) fn encode(&self, column_bytes: u16, columns: usize) -> Vec<u8> {
        let mut out = context(self.bucket, self.number, column_bytes, &self.previous);
        out.put_u8(WITHOUT_CONTEXT);
        out.put_u64(self.round.0);
        out.put_u32(self.directory);
        out.put_u16(columns as u16);
        out
    }

    /// `None` if the page is not of this version of the directory.
    pub fn shard(&self, directory: &Directory) -> Option<Shard> {
        let fits = self.directory == directory.version && self.round >= directory.activation;
        directory.settings.shard_of(self.bucket).filter(|_| fits)
    }
}

impl CertifiedPage {
    /// The size on the wire of a page with this many columns, without any [`Places`].
    pub fn wire_bytes(settings: &Settings, columns: u16) -> usize {
        let body_bytes = usize::from(columns) * usize::from(settings.column_bytes);
        HEADER_BYTES + body_bytes + Certificate::wire_bytes(settings)
    }

    /// The whole length of the page that starts with `header`, for reading pages from a stream.
    pub fn framed_bytes(header: &[u8; HEADER_BYTES]) -> Result<usize, PageError> {
        if header[0] != FORMAT {
            return Err(PageError::UnknownFormat(header[0]));
        }
        let mut sizes = &header[HEADER_BYTES - 3..];
        let column_bytes = usize::from((&header[11..]).get_u16());
        let columns = usize::from(sizes.get_u16());
        let body_bytes = column_bytes * columns;
        let marked = header[CONTEXT_BYTES] == WITHOUT_CONTEXT;
        if !marked || column_bytes == 0 || body_bytes > Settings::MAX_PAGE_COLUMN_BYTES {
            return Err(PageError::Malformed);
        }
        let signers = sizes.get_u8();
        Ok(HEADER_BYTES
            + body_bytes
            + usize::from(signers & PLACED != 0) * Places::wire_bytes(columns)
            + Certificate::bytes((signers % PLACED).into(), signers >= AGGREGATED))
    }

    pub fn encode(&self) -> Bytes {
        let Self { page, certificate } = self;
        let mut out = page.header.encode(page.column_bytes, page.columns().len());
        let (signers, is_aggregated) = (certificate.0.len(), certificate.is_aggregated());
        let places_bytes = Places::wire_bytes(page.columns().len());
        out.reserve_exact(
            1 + page.body.len() + places_bytes + Certificate::bytes(signers, is_aggregated),
        );
        let flags = u8::from(is_aggregated) * AGGREGATED + u8::from(page.places.is_some()) * PLACED;
        out.put_u8(signers as u8 | flags);
        out.put_slice(&page.body);
        page.places.iter().for_each(|it| it.encode(&mut out));
        put_signatures(&mut out, certificate);
        out.into()
    }

    /// Decodes exactly one page. Nothing is verified.
    pub fn decode(mut bytes: Bytes) -> Result<Self, PageError> {
        if Self::framed_bytes(bytes.first_chunk().ok_or(PageError::Malformed)?)? != bytes.len() {
            return Err(PageError::Malformed);
        }
        bytes.advance(1);
        let (bucket, number) = (Bucket(bytes.get_u16()), PageNumber(bytes.get_u64()));
        let (column_bytes, mut previous) = (bytes.get_u16(), Hash::default());
        bytes.copy_to_slice(&mut previous.0);
        bytes.advance(1);
        let (round, directory) = (Round(bytes.get_u64()), bytes.get_u32());
        let (columns, signers) = (bytes.get_u16(), bytes.get_u8());
        let header = Header {
            bucket,
            number,
            round,
            directory,
            previous,
        };
        let body = bytes.split_to(usize::from(column_bytes) * usize::from(columns));
        let places = (signers & PLACED != 0)
            .then(|| Places::decode(bytes.split_to(Places::wire_bytes(columns.into()))));
        let certificate = signatures(&bytes)?;
        if certificate.is_aggregated() != (signers >= AGGREGATED) {
            return Err(PageError::Malformed);
        }
        Ok(Self {
            page: Page {
                header,
                column_bytes,
                body,
                places,
            },
            certificate,
        })
    }

    /// Checks the certificate against the version of the directory that the page names, and
    /// returns the head. Following the chain is the reader's job.
    pub fn verify(&self, directory: &Directory) -> Result<Hash, PageError> {
        Ok(Self::verify_all(std::slice::from_ref(self), directory)?[0])
    }

    /// The same for pages of one shard, whose certificates are cheaper to check together.
    pub fn verify_all(pages: &[Self], directory: &Directory) -> Result<Vec<Hash>, PageError> {
        let shard_of = |Self { page, .. }: &Self| {
            let is_as_wide = page.column_bytes == directory.settings.column_bytes;
            page.header.shard(directory).filter(|_| is_as_wide)
        };
        let shard = (pages.first().and_then(shard_of))
            .filter(|shard| pages.iter().all(|it| shard_of(it) == Some(*shard)))
            .ok_or(PageError::WrongDirectory)?;
        let heads = Vec::from_iter(pages.iter().map(|it| it.page.head(directory)));
        let certificates = pages.iter().map(|it| &it.certificate);
        Certificate::verify_all(directory, shard, certificates.zip(&heads))?;
        Ok(heads)
    }
}

pub(crate) fn put_signatures(out: &mut Vec<u8>, certificate: &Certificate) {
    certificate.encode(out);
}

/// Decodes all of `bytes`.
pub(crate) fn signatures(bytes: &[u8]) -> Result<Certificate, PageError> {
    Certificate::decode(bytes).ok_or(PageError::Malformed)
}
