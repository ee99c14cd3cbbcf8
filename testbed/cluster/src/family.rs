//! Child processes that cannot outlive their parent.
//!
//! All of them join the process group of a watchdog: a shell that waits for a pipe from the parent
//! to close, and then kills the group. The kernel closes that pipe however the parent ends, so even
//! SIGKILL leaves nothing running. A terminal's Ctrl-C reaches the parent alone.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// The kernel hangs up on an orphaned group that has a paused member, hence the trap.
const WATCHDOG: &str = "trap '' HUP; read _; kill -s KILL 0";

pub struct Family {
    watchdog: Child,
}

impl Family {
    pub fn new() -> io::Result<Self> {
        let watchdog = Command::new("sh")
            .args(["-c", WATCHDOG])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        Ok(Self { watchdog })
    }

    /// The child is outside the terminal's foreground group, so it must not read the terminal.
    pub fn spawn(&self, command: &mut Command) -> io::Result<Child> {
        command.process_group(self.watchdog.id() as i32).spawn()
    }

    /// Kills every child.
    pub fn end(&mut self) {
        // `wait` closes the pipe first, and fails only if the watchdog is gone already.
        let _ = self.watchdog.wait();
    }
}

impl Drop for Family {
    fn drop(&mut self) {
        self.end();
    }
}

/// From now on Ctrl-C, a hang-up and SIGTERM set the flag, so that the parent can tidy up.
pub fn catch_interrupts() -> io::Result<Arc<AtomicBool>> {
    let interrupted = Arc::default();
    for signal in [SIGINT, SIGHUP, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&interrupted))?;
    }
    Ok(interrupted)
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use rustix::process::{Pid, Signal, kill_process};

    use super::*;

    #[test]
    fn children_die_with_the_family_even_when_paused() {
        let family = Family::new().unwrap();
        let mut children = [(); 2].map(|()| family.spawn(Command::new("sleep").arg("60")).unwrap());
        kill_process(Pid::from_child(&children[0]), Signal::STOP).unwrap();
        drop(family);
        for child in &mut children {
            assert_eq!(child.wait().unwrap().signal(), Some(Signal::KILL.as_raw()));
        }
    }
}
