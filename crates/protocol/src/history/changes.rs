//! A history as its first version and the changes since, for fetching, passing on and storing.
//!
//! A file grows with the federation, and so does the number of versions. One version's changes do not.

use std::ops::Range;

use bytes::Bytes;

use super::Directories;
use crate::{Changes, DirectoryError, Signature, SignedDirectory};

const RUN_VERSIONS: u32 = 64;
/// A run has no more than this, unless its first version does.
const RUN_BYTES: usize = 128 << 10;
/// The first byte of stored changes that give the abridged edition. A file starts with a letter.
const ABRIDGED: u8 = 0;
/// The same for the whole edition, whose signature comes next.
const WHOLE: u8 = 1;

impl Directories {
    /// The versions that the run from `first` has at most. It ends at a multiple of a power of two, so a
    /// reader needs few runs, and a new version is in few.
    pub fn run_span(first: u32) -> Range<u32> {
        let length = 1 << (first | RUN_VERSIONS).trailing_zeros();
        first..first.saturating_add(length)
    }

    /// A *run*: the changes that lead to version `first` and to some after it, one to a line. `None`
    /// if there is no such version, or only its file will do.
    pub fn run_from(&self, first: u32) -> Option<Bytes> {
        let mut lines = Self::run_span(first).map_while(|it| self.changes_to(it));
        let mut run = lines.next()?.to_vec();
        while let Some(line) = lines.next().filter(|it| run.len() + it.len() < RUN_BYTES) {
            run.push(b'\n');
            run.extend_from_slice(line);
        }
        Some(run.into())
    }

    /// The next versions, from a run that anyone may have sent. They end before its first bad line.
    pub fn read_run(&self, run: &[u8]) -> Vec<SignedDirectory> {
        let mut longer = self.clone();
        let lines = run.split(|byte| *byte == b'\n').take(RUN_VERSIONS as usize);
        Vec::from_iter(lines.map_while(|line| {
            let next = Changes::apply(line, longer.latest()).ok()?;
            longer.add(next.clone()).ok()?.then_some(next)
        }))
    }

    /// A version as a relay passes it to an agent or a relay. Every relay does so to each, so it must be short.
    pub fn to_pass_on(&self, version: u32) -> Option<Bytes> {
        self.version(version).map(|it| self.shortest(it))
    }

    /// Does for [that](Self::to_pass_on) what [`Self::verify`] does for a file. It parses changes before it
    /// can check them, so it is not for what strangers send.
    pub fn verify_passed(&self, passed: Bytes) -> Result<SignedDirectory, DirectoryError> {
        let changes = passed.strip_prefix(&[WHOLE]);
        let Some((whole, changes)) = changes.and_then(<[u8]>::split_first_chunk) else {
            return self.verify(passed);
        };
        if let Some(known) = self.signed_with(Signature(*whole)) {
            return Ok(known.clone());
        }
        let next = Changes::apply_unchecked(changes, self.latest(), Some(Signature(*whole)))?;
        self.verify(next.file())
    }

    /// Each version in the shortest form from which [`Self::restore`] gives the same file.
    pub fn stored(&self) -> impl ExactSizeIterator<Item = Bytes> {
        self.iter().map(|it| self.shortest(it))
    }

    /// From what [`Self::stored`] gave, or from the files that releases up to 0.5.0 stored. A signature
    /// costs a hash of a whole directory, so if checksums show that the store `is_intact`, those of
    /// changes are not checked again.
    pub fn restore(
        stored: impl IntoIterator<Item = impl AsRef<[u8]>>,
        is_intact: bool,
    ) -> Result<Self, DirectoryError> {
        let parse = |file: &[u8]| SignedDirectory::parse_for_phone(Bytes::copy_from_slice(file));
        let mut stored = stored.into_iter();
        let first = stored.next().ok_or(DirectoryError::Missing(1))?;
        let mut directories = Self::new(parse(first.as_ref())?)?;
        for form in stored {
            let rebuild = |changes, whole| {
                let next = Changes::apply_unchecked(changes, directories.latest(), whole)?;
                if is_intact { Ok(next) } else { next.checked() }
            };
            let next = match form.as_ref() {
                [ABRIDGED, changes @ ..] => rebuild(changes, None),
                [WHOLE, rest @ ..] => (rest.split_first_chunk())
                    .ok_or(DirectoryError::NotADirectory)
                    .and_then(|(whole, changes)| rebuild(changes, Some(Signature(*whole)))),
                file => parse(file),
            };
            directories.add(next?)?;
        }
        Ok(directories)
    }

    fn shortest(&self, version: &SignedDirectory) -> Bytes {
        (self.stored_changes(version)).unwrap_or_else(|| version.file())
    }

    fn stored_changes(&self, version: &SignedDirectory) -> Option<Bytes> {
        let previous = self.version(version.version - 1)?;
        // Changes give a first layout by how it differs from an estimate, which a later release may improve.
        let is_estimated = previous.layout.is_none() && version.layout.is_some();
        // The abridged edition leaves out the keys that releases up to 0.2.0 listed.
        let has_old_keys = version.settings.parcel_buckets.is_some();
        if is_estimated || has_old_keys || !version.is_rebuildable {
            return None;
        }
        let changes = &self.changes_to(version.version)?[..];
        Some(Bytes::from(match version.signatures.whole() {
            Some(whole) => [&[WHOLE], &whole.0[..], changes].concat(),
            None => [&[ABRIDGED], changes].concat(),
        }))
    }

    fn changes_to(&self, version: u32) -> Option<&Bytes> {
        let (next, previous) = (self.version(version)?, self.version(version - 1)?);
        let encode = || Some(Changes::between(previous, next)?.encode().into());
        self.changes[version as usize - 1]
            .get_or_init(encode)
            .as_ref()
    }
}
