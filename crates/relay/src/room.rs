//! Room that is set aside for new versions of the directory, so that a full disk holds up no revocation.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use lantern_protocol::files;

/// Each takes one version.
const FILES: usize = 4;

fn paths(home: &Path) -> impl Iterator<Item = PathBuf> {
    (0..FILES).map(move |index| home.join(format!("room/{index}")))
}

/// For versions of up to twice this size, as far as the disk allows.
pub fn set_aside(home: &Path, version_bytes: usize) {
    let is_ample = |path: &PathBuf| {
        fs::metadata(path).is_ok_and(|file| file.len() >= version_bytes as u64 * 3 / 2)
    };
    for path in paths(home).filter(|path| !is_ample(path)) {
        _ = files::replace(&path, &vec![0; 2 * version_bytes]);
    }
}

/// Like [`files::replace`], in blocks that the relay holds already.
pub fn store(home: &Path, path: &Path, contents: &[u8]) -> io::Result<()> {
    let room = (paths(home).find(|it| it.exists())).ok_or(io::ErrorKind::StorageFull)?;
    let mut file = File::options().write(true).open(&room)?;
    file.write_all(contents)?;
    file.set_len(contents.len() as u64)?;
    file.sync_all()?;
    fs::rename(room, path)?;
    (path.parent()).map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}
