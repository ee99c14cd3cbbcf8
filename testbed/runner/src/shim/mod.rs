//! A process's disk, clock and network, controlled from outside through a preloaded library.

mod journal;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

pub use journal::{Journal, Loss};

/// A setting that the process reads on every use. The order is that of `shim.c`.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub enum Control {
    ClockOffsetS,
    SyncDelayMs,
    DiskFull,
    /// A disk that lies: syncs succeed and make nothing durable.
    IgnoreSync,
    Node,
    ProxyPort,
    /// Reads at an offset of this file fail, as on a bad block.
    UnreadableInode,
}

/// The controls and the journal of one process, across its restarts.
pub struct Shim {
    library: PathBuf,
    controls_path: PathBuf,
    controls: File,
    pub journal: Journal,
}

impl Shim {
    /// Prepares a shim in `folder` for the process that the proxy on `proxy_port` knows as `node`.
    /// With port 0 there is no proxy, and the process dials as it would.
    pub fn new(folder: &Path, node: u8, proxy_port: u16) -> Result<Self> {
        let library = folder.join("shim.so");
        if !library.exists() {
            fs::create_dir_all(folder)?;
            fs::write(
                &library,
                include_bytes!(concat!(env!("OUT_DIR"), "/shim.so")),
            )?;
        }
        let controls_path = folder.join(format!("{node}.controls"));
        let shim = Self {
            library,
            controls: File::create(&controls_path)?,
            controls_path,
            journal: Journal::create(folder.join(format!("{node}.journal")))?,
        };
        shim.set(Control::UnreadableInode, 0)?;
        shim.set(Control::Node, node.into())?;
        shim.set(Control::ProxyPort, proxy_port.into())?;
        Ok(shim)
    }

    pub fn set(&self, control: Control, value: i64) -> Result<()> {
        let offset = control as u64 * size_of::<i64>() as u64;
        Ok(self.controls.write_all_at(&value.to_ne_bytes(), offset)?)
    }

    pub fn preload(&self, command: &mut Command) {
        command
            .env("LD_PRELOAD", &self.library)
            .env("SHIM_CONTROLS", &self.controls_path)
            .env("SHIM_JOURNAL", self.journal.path());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shell(shim: &Shim, folder: &Path, script: &str) -> std::process::Output {
        let mut command = Command::new("sh");
        shim.preload(command.args(["-c", script]).current_dir(folder));
        command.output().unwrap()
    }

    fn setup() -> (tempfile::TempDir, PathBuf, Shim) {
        let root = tempfile::tempdir().unwrap();
        let disk = root.path().join("disk");
        fs::create_dir(&disk).unwrap();
        let shim = Shim::new(&root.path().join("shim"), 1, 1).unwrap();
        (root, disk, shim)
    }

    #[test]
    fn power_loss_keeps_exactly_what_was_synced() {
        let (_root, disk, mut shim) = setup();
        fs::write(disk.join("../source"), "synced").unwrap();
        let script = "cat ../source | cp /dev/stdin a; sync a; echo other | cp /dev/stdin b";
        assert!(shell(&shim, &disk, script).status.success());
        assert!(shell(&shim, &disk, "truncate -s 2 a").status.success());
        shim.journal.lose_power(&disk, Loss::Clean).unwrap();
        assert_eq!(fs::read(disk.join("a")).unwrap(), b"synced");
        assert_eq!(fs::read(disk.join("b")).unwrap(), b"");
    }

    #[test]
    fn a_full_disk_refuses_growth() {
        let (_root, disk, shim) = setup();
        shim.set(Control::DiskFull, 1).unwrap();
        let output = shell(&shim, &disk, "echo text | LC_ALL=C cp /dev/stdin a");
        assert!(String::from_utf8_lossy(&output.stderr).contains("No space left"));
    }

    #[test]
    fn the_wall_clock_moves() {
        let (_root, disk, shim) = setup();
        shim.set(Control::ClockOffsetS, 86_400).unwrap();
        let output = shell(&shim, &disk, "date +%s");
        let seen: u64 = String::from_utf8_lossy(&output.stdout)
            .trim()
            .parse()
            .unwrap();
        assert!(seen > crate::time::now_us() / 1_000_000 + 86_000);
    }
}
