//! A file that waits to be downloaded. It is encrypted under a key that only memory has, so that the disk's free
//! space keeps nothing of it.

use std::fs::File;
use std::io::{self, Read, Seek, Write};

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use zeroize::Zeroizing;

const BLOCK_BYTES: usize = 16;

/// It is written from start to end, and then read in the same way.
pub struct Spool {
    pub(super) file: File,
    key: EncryptingKey,
    position: u64,
}

impl Spool {
    pub(super) fn new() -> io::Result<Self> {
        let secret = Zeroizing::new(rand::random::<[u8; 32]>());
        let key = UnboundCipherKey::new(&AES_256, &*secret).and_then(EncryptingKey::ctr);
        Ok(Self {
            file: tempfile::tempfile()?,
            key: key.map_err(io::Error::other)?,
            position: 0,
        })
    }

    /// Ends the writing.
    pub(super) fn rewound(mut self) -> io::Result<Self> {
        self.position = 0;
        self.file.rewind().map(|()| self)
    }

    /// Encrypts or decrypts the next bytes, which in counter mode is the same.
    fn convert(&mut self, bytes: &[u8]) -> io::Result<Vec<u8>> {
        let block = u128::from(self.position / BLOCK_BYTES as u64);
        let skipped = (self.position % BLOCK_BYTES as u64) as usize;
        let mut converted = [&[0; BLOCK_BYTES][..skipped], bytes].concat();
        let counter = EncryptionContext::Iv128(block.to_be_bytes().into());
        (self.key.less_safe_encrypt(&mut converted, counter)).map_err(io::Error::other)?;
        self.position += bytes.len() as u64;
        Ok(converted.split_off(skipped))
    }
}

impl Write for Spool {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let encrypted = self.convert(bytes)?;
        self.file.write_all(&encrypted).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Read for Spool {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read(buffer)?;
        let plain = self.convert(&buffer[..count])?;
        buffer[..count].copy_from_slice(&plain);
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_of_any_length_come_back_as_they_were_written() {
        let (mut spool, plain) = (Spool::new().unwrap(), Vec::from_iter(0..=255));
        (plain.chunks(7)).for_each(|it| spool.write_all(it).unwrap());
        let (mut spool, mut read) = (spool.rewound().unwrap(), [0; 256]);
        (read.chunks_mut(37)).for_each(|it| spool.read_exact(it).unwrap());
        assert_eq!(read[..], plain);
    }
}
