//! Stored files, and what a bad disk does to them.

use std::fs;
use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

/// SQLite's page.
const BLOCK: usize = 4096;
const SECTOR: usize = 512;

/// The kind of damage, the file, the block, the place in it, and a value for the kind to use.
pub type Edit = (u8, u8, u8, u16, u16);

/// A folder's files, by name.
#[derive(Clone, PartialEq)]
pub struct Folder(pub Vec<(String, Vec<u8>)>);

/// The files of a small federation, as a release left them.
pub fn released(version: &str) -> TempDir {
    let stores = Path::new(env!("CARGO_MANIFEST_DIR")).join("../crates/cli/tests/stores");
    let (folder, mut tar) = (TempDir::new().unwrap(), Command::new("tar"));
    tar.arg("-xzf")
        .arg(stores.join(format!("{version}.tar.gz")));
    assert!(tar.current_dir(&folder).status().unwrap().success());
    folder
}

impl Folder {
    /// Only the databases and their journals.
    pub fn read(path: &Path) -> Self {
        let entries = path.read_dir().unwrap().map(Result::unwrap);
        let names = entries.map(|it| it.file_name().into_string().unwrap());
        let file = |name: String| (name.clone(), fs::read(path.join(name)).unwrap());
        let mut files = Vec::from_iter(names.filter(|it| it.contains(".db")).map(file));
        files.retain(|(_, bytes)| !bytes.is_empty());
        files.sort();
        Self(files)
    }

    pub fn write(&self) -> TempDir {
        let folder = TempDir::new().unwrap();
        for (name, bytes) in &self.0 {
            fs::write(folder.path().join(name), bytes).unwrap();
        }
        folder
    }

    pub fn edited(&self, edits: &[Edit]) -> Self {
        let mut files = self.0.clone();
        for edit in edits {
            damage(&mut files[usize::from(edit.1) % self.0.len()].1, *edit);
        }
        Self(files)
    }
}

fn damage(bytes: &mut Vec<u8>, (kind, _, block, within, value): Edit) {
    let length = bytes.len();
    if length == 0 {
        return;
    }
    // Seals and checksums cover most of a page, so half of the edits go to its head.
    let reach = if kind < 128 { 128 } else { BLOCK };
    let at = (usize::from(block) * BLOCK + usize::from(within) % reach) % length;
    let around = |size| at / size * size..length.min((at / size + 1) * size);
    let from = |size| usize::from(value) * size % length / size * size;
    match kind % 16 {
        0..5 => bytes[at] ^= 1 << (value % 8),
        5..9 => bytes[at] = value as u8,
        9 => bytes[at] = bytes[at].wrapping_add(value as u8),
        10 => bytes[at..length.min(at + usize::from(value % 64))].fill((value >> 8) as u8),
        11 => bytes[around(SECTOR)].fill(value as u8),
        12 => bytes[around(BLOCK)].fill(value as u8),
        13 | 14 => {
            let size = if kind % 16 == 13 { SECTOR } else { BLOCK };
            let (to, from) = (around(size), from(size));
            bytes.copy_within(from..length.min(from + to.len()), to.start);
        }
        _ => bytes.truncate(at),
    }
}
