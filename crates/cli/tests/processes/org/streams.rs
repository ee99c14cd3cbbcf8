//! Standard input that holds a text, and outputs that nothing reads.

use std::io::{PipeReader, PipeWriter, Write};
use std::process::{Child, Output, Stdio};

use lantern_phone::Client;
use lantern_protocol::{Bucket, PageNumber};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::world::{LIMIT, World, healthy, wait};
use crate::support::{assert_fails, kill, printed};

/// A pipe that is full, and the end that nothing reads.
fn stalled() -> (PipeWriter, PipeReader) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(b".").is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    (writer, reader)
}

fn terminate(pid: u32) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::TERM).unwrap();
}

#[test]
fn relays_agents_and_phones_work_and_stop_while_nothing_reads_their_output() {
    let (mut world, (full, _unread)) = (World::new(), stalled());
    let output = || full.try_clone().unwrap();
    world.cluster.wait_for_pages(LIMIT).unwrap();
    world.cluster.kill(0).unwrap();
    let stall = |it: &mut std::process::Command| _ = it.stdout(output()).stderr(output());
    world.cluster.start_with(0, stall).unwrap();
    let spawn = |line: &str| -> Child {
        let mut command = world.command(line, &[]);
        stall(&mut command);
        world.cluster.spawn(&mut command).unwrap()
    };
    let agent = spawn("org run --listen 127.0.0.1:0 --dir first");
    healthy(&wait("the agent", || {
        lantern_agent::http::Client::open(&world.path("first")).ok()
    }));
    world.run("org add --dir first ana", &[]);
    kill(world.enrol("first", "ana"));
    let phone = spawn("member run --dir ana");
    world.run("org send --dir first --all Hello", &[]);
    world.shows("ana", &["Hello"]);

    let mut relay = Client::new(&world.cluster.federation().directory.relays[0], LIMIT);
    let mut pages = || (relay.pages(Bucket(0), PageNumber(0), 1000)).map_or(0, |it| it.len());
    let before = wait("its pages", || Some(pages()).filter(|&it| it > 0));
    wait("a new page", || (pages() > before).then_some(()));
    for mut process in [agent, phone] {
        terminate(process.id());
        wait("its end", || process.try_wait().unwrap());
    }
    terminate(world.cluster.pid(0).unwrap());
    wait("the relay's end", || world.cluster.check_running().err());
}

#[test]
fn a_dash_sends_the_piped_text_and_a_text_that_shows_nothing_is_refused() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    world.run("org add --dir first ana --field Language=Spanish", &[]);
    let phone = world.enrol("first", "ana");
    let pipe = |line: &str, input: &[u8]| -> Output {
        let mut command = world.command("org send --dir first --all", &[]);
        command.args(line.split(' ')).stdin(Stdio::piped());
        let sending = command.stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut sending = sending.spawn().unwrap();
        sending.stdin.take().unwrap().write_all(input).unwrap();
        sending.wait_with_output().unwrap()
    };
    let spanish = "--text-for Language=Spanish -";
    assert_fails(pipe("-", b"\n"), "is empty");
    assert_fails(pipe("-", b"caf\xe9"), "not UTF-8");
    assert_fails(pipe(&format!("- {spanish}"), b"Hi"), "only one text");
    for blank in ["\u{200b}", " \u{2060}\u{feff}", "\u{3164}\u{2800}", "\x07"] {
        assert_fails(pipe("-", blank.as_bytes()), "nothing that a phone can show");
    }
    printed(pipe("-", "\u{feff}Flat 3B\t09:00\nFlat 4\r\n".as_bytes()));
    printed(pipe(&format!("Hello {spanish}"), b"Hola\n"));
    world.shows("ana", &["Flat 3B\t09:00\nFlat 4", "Hola"]);
    let inbox = world.run("member inbox --dir ana", &[]);
    assert!(inbox.contains("  | Flat 3B\t09:00\n  | Flat 4"), "{inbox}");
    [agent, phone].into_iter().for_each(kill);
}

#[test]
fn an_exit_code_says_what_became_of_the_alert_though_nothing_can_be_printed() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    let full = || std::fs::File::create("/dev/full").unwrap();
    let code = |line: &str| {
        let mut command = world.command(&format!("org send {line}"), &[]);
        let command = command.stdout(full()).stderr(full());
        command.status().unwrap().code()
    };
    assert_eq!(code("--dir first --all {{Now}}"), Some(0));
    assert_eq!(code("--dir first --all --wait Waited"), Some(0));
    assert_eq!(code("--dir first --to nobody Never"), Some(1));
    world.shows("ana", &["{{Now}}", "Waited"]);
    world.run("org backup --dir first old.backup", &[]);
    [agent, phone].into_iter().for_each(kill);
    world.run("org restore --dir spare old.backup", &[]);
    let (agent, _) = world.start("spare", &[]);
    assert_eq!(code("--dir spare --all Refused"), Some(3));
    kill(agent);
}

#[test]
fn a_command_whose_output_is_closed_does_its_work_and_fails_only_if_that_does() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    healthy(&client);
    let exit_code = |line: &str| {
        let (_, closed) = std::io::pipe().unwrap();
        let mut command = world.command(&format!("org --dir first {line}"), &[]);
        command.stdout(closed).output().unwrap().status.code()
    };
    assert_eq!(exit_code("add ana"), Some(0));
    assert_eq!(exit_code("people"), Some(0));
    // What these make is lost unless it is read.
    assert_eq!(exit_code("invite ana"), Some(1));
    assert_eq!(exit_code("tokens add-roster list"), Some(1));

    let invitation = world.run("org invite --dir first ana", &[]);
    let (phone, reply) = world.join("ana", invitation.trim());
    // Codes go to the agent 2,000 at a time.
    let codes = "lantern:reply:aaaaaaaa\n\n".repeat(2_000) + &reply;
    std::fs::write(world.path("codes"), codes).unwrap();
    assert_eq!(exit_code("accept --file codes"), Some(1));
    assert_eq!(world.run("org people --dir first --not-enrolled", &[]), "");
    kill(phone);
    kill(agent);
}

#[test]
fn a_setting_that_a_request_leaves_out_stays() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let put = |change: Value| client.put::<Value>("settings", &change).unwrap();
    let folder = world.path("backups");
    std::fs::create_dir(&folder).unwrap();
    put(json!({"backup_folder": folder}));
    let both = json!({"backup_folder": folder, "erase_after_days": 30});
    assert_eq!(put(json!({"erase_after_days": 30})), both);
    assert_eq!(client.get::<Value>("settings", &()).unwrap(), both);
    let one = json!({"backup_folder": null, "erase_after_days": 30});
    assert_eq!(put(json!({"backup_folder": null})), one);
    kill(agent);
}
