//! A full disk and a bad block.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::{Child, Command};
use std::thread;
use std::time::Duration;

use lantern_phone::Phone;
use lantern_testbed::shim::{Control, Shim};

use crate::org_world::{World, wait};
use crate::support::{LANTERN, kill, printed};

fn with_one_alert(world: &World) {
    kill_after_one_alert(world, world.enrol("first", "ada"));
}

fn kill_after_one_alert(world: &World, phone: Child) {
    world.run("org send --dir first --to ada First", &[]);
    world.shows("ada", &["First"]);
    kill(phone);
}

fn without_room(world: &World, line: &str) -> String {
    let script = format!("trap '' XFSZ; ulimit -f 0; exec \"$0\" member {line} --dir \"$1\"");
    let mut shell = Command::new("sh");
    shell.args(["-c", &script, LANTERN]).arg(world.path("ada"));
    printed(shell.output().unwrap())
}

#[test]
fn a_phone_that_has_no_room_to_convert_its_store_still_shows_alerts() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    with_one_alert(&world);
    for copy in ["phone.db", "mirror.db"] {
        // SQLite's header has the format here.
        let file = fs::File::options()
            .write(true)
            .open(world.path("ada").join(copy));
        file.unwrap().write_all_at(&2u32.to_be_bytes(), 60).unwrap();
    }
    world.run("org send --dir first --to ada --wait Second", &[]);
    assert!(without_room(&world, "inbox").contains("First"));
    let said = without_room(&world, "run --once");
    assert!(
        said.contains("CANNOT STORE") && said.contains("Second"),
        "{said}"
    );
    assert!(
        !world
            .run("member run --once --dir ada", &[])
            .contains("REPAIRED")
    );
    world.shows("ada", &["First", "Second"]);
    kill(agent);
}

#[test]
fn a_phone_that_cannot_delete_an_old_alert_still_shows_new_ones() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    kill(world.enrol("first", "ada"));
    // An alert can come before the phone has learnt the time, without which it deletes nothing.
    wait("a current phone", || {
        let run = world.attempt("member run --once --dir ada", &[]);
        run.status.success().then_some(())
    });
    kill_after_one_alert(&world, world.spawn("member run --dir ada", &[]));
    let mut phone = Phone::open(&world.path("ada")).unwrap();
    phone.set_preferences(|it| it.keep_ms = Some(5000)).unwrap();
    world.run("org send --dir first --to ada --wait Second", &[]);
    thread::sleep(Duration::from_secs(6));
    assert!(!without_room(&world, "inbox").contains("First"));
    let said = without_room(&world, "run --once");
    assert!(
        said.contains("CANNOT STORE") && said.contains("Second"),
        "{said}"
    );
    kill(agent);
}

#[test]
fn a_copy_that_cannot_be_read_is_written_anew_from_the_other() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    with_one_alert(&world);
    let shim = Shim::new(&world.path("shim"), 1, 0).unwrap();
    for (copy, repairs) in [("phone.db", 1), ("mirror.db", 2)] {
        // The second name keeps the new file from getting the same inode.
        fs::hard_link(world.path("ada").join(copy), world.path(copy)).unwrap();
        let inode = fs::metadata(world.path(copy)).unwrap().ino();
        shim.set(Control::UnreadableInode, inode as i64).unwrap();
        let mut inbox = world.command("member inbox --dir ada", &[]);
        shim.preload(&mut inbox);
        let said = printed(inbox.output().unwrap());
        assert!(
            said.contains("First") && said.contains(&format!("so far: {repairs}")),
            "{said}"
        );
    }
    kill(agent);
}

#[test]
fn a_phone_whose_disk_was_full_before_it_was_upgraded_can_delete_and_leave() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    with_one_alert(&world);
    kill(agent);
    let folder = world.path("ada");
    let open = |name: &str| fs::File::options().write(true).open(folder.join(name));
    for copy in ["phone.db", "mirror.db"] {
        (open(copy).unwrap().write_all_at(&2u32.to_be_bytes(), 60)).unwrap();
        let journal = open(&format!("{copy}-journal")).unwrap();
        journal.set_len(4096).unwrap();
    }
    let shim = Shim::new(&world.path("shim"), 1, 0).unwrap();
    shim.set(Control::DiskFull, 1).unwrap();
    let [.., status] = ["delete --all", "leave 0", "status"].map(|line| {
        let mut member = world.command(&format!("member {line} --dir ada"), &[]);
        shim.preload(&mut member);
        let output = member.output().unwrap();
        assert!(output.status.success() || line == "status", "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    });
    assert!(
        status.contains("Code to opt out") && !status.contains("REPAIRED"),
        "{status}"
    );
    for file in fs::read_dir(&folder).unwrap() {
        let bytes = fs::read(file.unwrap().path()).unwrap();
        assert!(!bytes.windows(5).any(|it| it == b"First"));
    }
}

#[test]
fn an_erasure_that_a_crash_cut_short_is_finished_on_a_full_disk() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    with_one_alert(&world);
    kill(agent);
    let folder = world.path("ada");
    let mirror = fs::read(folder.join("mirror.db")).unwrap();
    world.run("member delete --all --dir ada", &[]);
    // As if it had died between the copies, and an older release had kept no room for the journal.
    fs::write(folder.join("mirror.db"), mirror).unwrap();
    fs::write(folder.join("mirror.db-journal"), [0; 4096]).unwrap();
    let shim = Shim::new(&world.path("shim"), 1, 0).unwrap();
    shim.set(Control::DiskFull, 1).unwrap();
    let mut member = world.command("member inbox --dir ada", &[]);
    shim.preload(&mut member);
    assert!(!printed(member.output().unwrap()).contains("First"));
    for file in fs::read_dir(&folder).unwrap() {
        let bytes = fs::read(file.unwrap().path()).unwrap();
        assert!(!bytes.windows(5).any(|it| it == b"First"));
    }
}
