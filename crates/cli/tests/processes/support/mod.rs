//! What tests of real processes share: running `lantern`, and waiting for its effects.

pub mod organizer;
mod room;
pub mod socks;

use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use lantern_agent::{Agent, Lock};
use lantern_cluster::Cluster;
pub use lantern_cluster::within;
use lantern_protocol::Directories;
pub use room::folder;
use rustix::process::{Pid, Signal, kill_process};

pub const LANTERN: &str = env!("CARGO_BIN_EXE_lantern");
pub const PASSPHRASE: &str = "harbour lights at dusk";
const HUNG: Duration = Duration::from_secs(300);

/// `lantern` with the words of `line`, to run in `folder`.
pub fn command(folder: impl AsRef<Path>, line: &str) -> Command {
    let mut command = Command::new(LANTERN);
    command.env("XDG_STATE_HOME", folder.as_ref().join("state"));
    command.args(line.split_whitespace()).current_dir(folder);
    command.env("LANTERN_PASSPHRASE", PASSPHRASE);
    command.stdin(Stdio::null());
    command
}

/// Like [`Command::output`]. A command that hangs is killed, so that its test fails and prints its logs.
pub fn output(mut command: Command) -> Output {
    let piped = command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let child = piped.spawn().unwrap();
    let (pid, (ended, end)) = (Pid::from_child(&child), mpsc::channel());
    thread::spawn(move || ended.send(child.wait_with_output().unwrap()));
    end.recv_timeout(HUNG).unwrap_or_else(|_| {
        _ = kill_process(pid, Signal::KILL);
        panic!("{command:?} has not ended")
    })
}

/// What a command printed. It must have succeeded.
#[track_caller]
pub fn printed(output: Output) -> String {
    let complaint = String::from_utf8_lossy(&output.stderr);
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{said}{complaint}");
    String::from_utf8(output.stdout).unwrap().trim_end().into()
}

#[track_caller]
pub fn assert_fails(output: Output, cause: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(cause), "{said}");
}

pub fn kill(mut process: Child) {
    process.kill().unwrap();
    process.wait().unwrap();
}

/// Makes the folder of one of the cluster's organizers, locked by [`PASSPHRASE`].
pub fn create_agent(cluster: &Cluster, organizer: usize, dir: &Path) {
    let local = cluster.federation();
    let directories = Directories::new(local.directory.clone()).unwrap();
    let lock = Lock::passphrase(PASSPHRASE);
    Agent::create(dir, &local.organizers[organizer], &directories, &lock).unwrap();
}
