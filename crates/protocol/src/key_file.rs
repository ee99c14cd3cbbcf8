//! An [`Identity`] in a file.

use std::io;
use std::path::Path;

use zeroize::Zeroizing;

use crate::{Identity, files};

const FILE_PREFIX: &str = "lantern-identity-1 ";

impl Identity {
    /// Writes a new key file. Fails if one is there.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let seed = Zeroizing::new(hex::encode(self.seed()));
        let text = Zeroizing::new([FILE_PREFIX, &seed, "\n"].concat());
        files::create(path, text.as_bytes())
    }

    pub fn load(path: &Path) -> io::Result<Self> {
        let text = Zeroizing::new(std::fs::read_to_string(path)?);
        let mut seed = Zeroizing::new([0; 32]);
        text.trim()
            .strip_prefix(FILE_PREFIX)
            .and_then(|digits| hex::decode_to_slice(digits, &mut *seed).ok())
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "not a Lantern key file"))?;
        Ok(Self::from_seed(&seed))
    }
}
