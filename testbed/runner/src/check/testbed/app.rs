//! Apps that do not take what a phone prints.

use std::fs::File;
use std::io::{self, ErrorKind, PipeWriter, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use rustix::fs::OFlags;

pub enum App {
    /// The phone's end of a pipe, and both ends again in a form that never waits. It is kept full, so
    /// the phone is held up by the first thing that it prints.
    Slow(PipeWriter, File),
    /// The output is closed.
    Gone,
}

impl App {
    pub fn slow() -> Result<Self> {
        let (reader, writer) = io::pipe()?;
        let mut options = File::options();
        let both = (options.read(true).write(true)).custom_flags(OFlags::NONBLOCK.bits() as i32);
        let path = format!("/proc/self/fd/{}", reader.as_raw_fd());
        Ok(Self::Slow(writer, both.open(path)?))
    }

    pub(super) fn output(&self) -> Result<Stdio> {
        Ok(match self {
            Self::Slow(writer, _) => writer.try_clone()?.into(),
            Self::Gone => io::pipe()?.1.into(),
        })
    }

    /// A slow one takes what the phone has waiting, and then no more.
    pub fn catch_up(&self) -> Result<()> {
        if let Self::Slow(_, pipe) = self {
            until_it_would_wait(|| io::copy(&mut &*pipe, &mut io::sink()).map(drop))?;
            thread::sleep(Duration::from_millis(20));
            until_it_would_wait(|| (&*pipe).write_all(&[0; 4096]))?;
        }
        Ok(())
    }
}

fn until_it_would_wait(mut step: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    loop {
        match step() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
            other => other?,
        }
    }
}
