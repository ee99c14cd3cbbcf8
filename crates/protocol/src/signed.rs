//! A directory with its signatures.
//!
//! The file is one line, `lantern-directory-2 SIGNATURE`, and then the JSON that was signed.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::index::Index;
use crate::{
    Directory, DirectoryError, Hash, Identity, Keys, PublicKey, RecordFormat, Round, Signature,
    entries,
};

/// A directory whose signature and rules have been checked.
#[derive(Clone, Debug)]
pub struct SignedDirectory {
    directory: Arc<Directory>,
    pub(crate) index: Arc<Index>,
    pub(crate) signatures: Signatures,
    /// Only one that `is_rebuildable` may lack it.
    file: Arc<OnceLock<Bytes>>,
    /// Whether the fields give the signed bytes. A later release may have signed more of them.
    pub(crate) is_rebuildable: bool,
    id: Hash,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Signatures {
    /// The whole file's, and the abridged edition's unless an early release signed it.
    Whole(Signature, Option<Signature>),
    Abridged(Signature),
}

/// The two kinds of file. Neither's signature passes for the other's.
struct Edition {
    prefix: &'static [u8],
    purpose: &'static str,
}

/// The JSON of a file.
#[derive(Serialize)]
struct Contents<'a> {
    #[serde(flatten)]
    directory: &'a Directory,
    #[serde(skip_serializing_if = "Option::is_none")]
    abridged_signature: Option<Signature>,
}

/// What a file has beside the directory. It is read in a pass of its own, since reading a flattened
/// field buffers every unknown value.
#[derive(Deserialize)]
struct Extras {
    abridged_signature: Option<Signature>,
}

/// All that every later release must leave where it is, so that this one can tell that it is too old.
#[derive(Deserialize)]
struct Outline {
    settings: Format,
}

#[derive(Deserialize)]
struct Format {
    record_format: u8,
}

impl Edition {
    const WHOLE: Self = Self {
        prefix: b"lantern-directory-2 ",
        purpose: "lantern directory",
    };
    /// Before record format 4. Releases that know only this line say that the other needs a newer one.
    const EARLY: Self = Self {
        prefix: b"lantern-directory-1 ",
        ..Self::WHOLE
    };
    const ABRIDGED: Self = Self {
        prefix: b"lantern-abridged-directory-1 ",
        purpose: "lantern abridged directory",
    };

    fn whole(format: RecordFormat) -> &'static Self {
        match format < RecordFormat::Revised {
            true => &Self::EARLY,
            false => &Self::WHOLE,
        }
    }

    fn of_whole(file: &[u8]) -> &'static Self {
        match file.starts_with(Self::EARLY.prefix) {
            true => &Self::EARLY,
            false => &Self::WHOLE,
        }
    }

    fn file(&self, signature: &Signature, json: &[u8]) -> Bytes {
        let digits = hex::encode(signature.0);
        [self.prefix, digits.as_bytes(), b"\n", json, b"\n"]
            .concat()
            .into()
    }

    /// A file's signature, and the JSON that it covers.
    fn split<'a>(&self, file: &'a [u8]) -> Result<(Signature, &'a [u8]), DirectoryError> {
        if file.len() > SignedDirectory::MAX_BYTES {
            return Err(DirectoryError::TooLarge);
        }
        let (digits, json) = file
            .strip_prefix(self.prefix)
            .and_then(|rest| rest.split_at_checked(128))
            .ok_or(DirectoryError::NotADirectory)?;
        let signature = hex::FromHex::from_hex(digits).or(Err(DirectoryError::BadSignature))?;
        Ok((Signature(signature), json.trim_ascii()))
    }
}

impl Signatures {
    pub fn whole(self) -> Option<Signature> {
        match self {
            Self::Whole(whole, _) => Some(whole),
            Self::Abridged(_) => None,
        }
    }

    pub fn abridged(self) -> Option<Signature> {
        match self {
            Self::Whole(_, abridged) => abridged,
            Self::Abridged(abridged) => Some(abridged),
        }
    }

    /// The signature that a whole file starts with. It has not been checked.
    pub fn claimed_by(file: &[u8]) -> Option<Signature> {
        Some(Edition::of_whole(file).split(file).ok()?.0)
    }

    fn id(self) -> Hash {
        let (Self::Abridged(it) | Self::Whole(_, Some(it)) | Self::Whole(it, None)) = self;
        Hash::of(&[&it.0])
    }
}

impl Directory {
    /// Checks the rules and signs.
    pub fn sign(&self, federation: &Identity) -> Result<SignedDirectory, DirectoryError> {
        let signature = federation.sign(Edition::ABRIDGED.purpose, &self.abridged().json(None));
        let json = self.json(Some(signature));
        let signature = federation.sign(Edition::WHOLE.purpose, &json);
        SignedDirectory::parse(Edition::whole(self.settings.record_format).file(&signature, &json))
    }

    fn json(&self, abridged_signature: Option<Signature>) -> Vec<u8> {
        let contents = Contents {
            directory: self,
            abridged_signature,
        };
        serde_json::to_vec(&contents).expect("a directory is plain data")
    }
}

impl SignedDirectory {
    pub const MAX_BYTES: usize = 16 << 20;

    /// Checks the file against the key that it names as its signer. Only [`crate::Directories::add`]
    /// can tell whether that key may sign.
    pub fn parse(file: Bytes) -> Result<Self, DirectoryError> {
        Self::parse_as(Edition::of_whole(&file), file)
    }

    /// Takes the abridged edition too. A relay must not, as it could not pass on its changes.
    pub fn parse_for_phone(file: Bytes) -> Result<Self, DirectoryError> {
        match file.starts_with(Edition::ABRIDGED.prefix) {
            true => Self::parse_as(&Edition::ABRIDGED, file),
            false => Self::parse(file),
        }
    }

    /// Parses nothing unless one of `keys` signed the file.
    pub fn parse_signed_by(file: Bytes, keys: &[PublicKey]) -> Result<Self, DirectoryError> {
        let (signature, json) = Edition::of_whole(&file).split(&file)?;
        let signed = |key: &PublicKey| key.verifies(Edition::WHOLE.purpose, json, &signature);
        match keys.iter().any(signed) {
            true => Self::parse(file),
            false => Err(DirectoryError::NotSigned),
        }
    }

    fn parse_as(edition: &Edition, file: Bytes) -> Result<Self, DirectoryError> {
        let (signature, json) = edition.split(&file)?;
        let directory: Directory = serde_json::from_slice(json).map_err(|error| {
            later_format(json).map_or(
                DirectoryError::Malformed(error),
                DirectoryError::LaterFormat,
            )
        })?;
        if !(directory.keys().signed_by).verifies(edition.purpose, json, &signature) {
            return Err(DirectoryError::BadSignature);
        }
        let is_abridged = edition.prefix == Edition::ABRIDGED.prefix;
        if !is_abridged && edition.prefix != Edition::whole(directory.settings.record_format).prefix
        {
            return Err(DirectoryError::NotADirectory);
        }
        let Extras { abridged_signature } =
            serde_json::from_slice(json).map_err(DirectoryError::Malformed)?;
        directory.check().map_err(DirectoryError::Invalid)?;
        let signatures = match is_abridged {
            true => Signatures::Abridged(signature),
            false => Signatures::Whole(signature, abridged_signature),
        };
        let signed = Self::unchecked(directory, signatures);
        Ok(Self {
            is_rebuildable: signed.rebuilt_file() == file,
            file: Arc::new(file.into()),
            ..signed
        })
    }

    /// For one that has been checked before, or is about to be.
    pub(crate) fn unchecked(directory: Directory, signatures: Signatures) -> Self {
        Self {
            directory: Arc::new(directory),
            index: Arc::default(),
            signatures,
            file: Arc::default(),
            is_rebuildable: true,
            id: signatures.id(),
        }
    }

    /// Checks the rules, and the signature of the abridged edition. Its fields must be abridged.
    pub(crate) fn checked(self) -> Result<Self, DirectoryError> {
        let (json, key) = (self.json(None), self.keys().signed_by);
        let verifies = |it| key.verifies(Edition::ABRIDGED.purpose, &json, &it);
        if !self.signatures.abridged().is_some_and(verifies) {
            return Err(DirectoryError::BadSignature);
        }
        self.check().map_err(DirectoryError::Invalid)?;
        Ok(self)
    }

    /// The file, for storing or passing on. It stays in memory, so take [`Self::file`] of old versions.
    pub fn bytes(&self) -> &Bytes {
        self.file.get_or_init(|| self.rebuilt_file())
    }

    /// The same bytes, which are not kept if they have to be made again.
    pub fn file(&self) -> Bytes {
        (self.file.get().cloned()).unwrap_or_else(|| self.rebuilt_file())
    }

    fn rebuilt_file(&self) -> Bytes {
        match self.signatures {
            Signatures::Whole(whole, abridged) => {
                Edition::whole(self.settings.record_format).file(&whole, &self.json(abridged))
            }
            Signatures::Abridged(abridged) => Edition::ABRIDGED.file(&abridged, &self.json(None)),
        }
    }

    /// Frees all that can be worked out again.
    pub(crate) fn shrink(&mut self) {
        self.index = Arc::default();
        if self.is_rebuildable {
            self.file = Arc::default();
        }
    }

    /// Holds what is as in an `earlier` version in the same place, unless this has been cloned.
    pub(crate) fn share_with(&mut self, earlier: &Self) {
        if let Some(own) = Arc::get_mut(&mut self.directory) {
            entries::share(&mut own.relays, &earlier.relays, |it| it.id);
            entries::share(&mut own.organizers, &earlier.organizers, |it| it.id);
            own.organizers.shrink_to_fit();
            if own.layout == earlier.layout {
                own.layout.clone_from(&earlier.layout);
            }
        }
    }

    /// Names this version, alike in both editions: the hash of the abridged edition's signature, or
    /// of the file's if there is no such edition.
    pub fn id(&self) -> Hash {
        self.id
    }

    /// A copy to edit into the next version, which can follow only this one.
    pub fn successor(&self, activation: Round) -> Directory {
        self.successor_with(self.taking_effect(activation))
    }

    /// The next version, with the activation and the lists and settings of `contents`.
    pub fn successor_with(&self, contents: Directory) -> Directory {
        Directory {
            version: self.version + 1,
            previous: Some(self.id),
            keys: self.keys.map(|keys| Keys {
                signed_by: keys.signing,
                ..keys
            }),
            ..contents
        }
    }

    /// Whether the two say the same, as far as both go.
    pub(crate) fn agrees_with(&self, other: &Self) -> bool {
        match self
            .signatures
            .whole()
            .and(other.signatures.whole())
            .is_none()
        {
            true => self.abridged() == other.abridged(),
            false => self.directory == other.directory,
        }
    }
}

fn later_format(json: &[u8]) -> Option<u8> {
    let outline: Outline = serde_json::from_slice(json).ok()?;
    Some(outline.settings.record_format).filter(|it| *it > crate::sizing::FORMAT as u8)
}

impl std::ops::Deref for SignedDirectory {
    type Target = Directory;

    fn deref(&self) -> &Directory {
        &self.directory
    }
}
