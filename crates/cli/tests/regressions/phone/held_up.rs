//! A phone whose app is slow, or whose output has closed.

use std::process::Stdio;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use lantern_cluster::Plan;
use lantern_phone::{Control, Event, Light, Options, Phone, Reads};

use crate::org_world::{World, wait};
use crate::support::kill;

#[test]
fn a_light_reader_goes_on_fetching_and_storing_while_its_app_is_busy_with_an_alert() {
    let world = World::of(Plan::small(1).light());
    let (agent, _) = world.start("first", &[]);
    kill(world.enrol("first", "ada"));
    world.run("member agree light-reads --dir ada", &[]);
    let tick = Duration::from_millis(200);
    let reads = Reads::Light(Light::default());
    let (control, folder) = (Control::default(), world.path("ada"));
    let ((shown, texts), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
    let app = move |event| {
        if let Event::Shown(entry) = event {
            shown.send(entry.alert.text).unwrap();
            _ = released.recv();
        }
    };
    let (options, shared) = (Options { reads, cache: None }, control.clone());
    let run = thread::spawn(move || Phone::open(&folder)?.run(&options, &shared, app));
    world.run("org send --dir first --to ada First", &[]);
    assert_eq!(wait("the alert", || texts.try_recv().ok()), "First");
    for _ in 0..60 {
        let before = control.wire_bytes();
        thread::sleep(tick);
        wait("a tick", || (control.wire_bytes() > before).then_some(()));
    }
    world.run("org send --dir first --to ada Second", &[]);
    world.shows("ada", &["First", "Second"]);
    drop(release);
    assert_eq!(wait("the alert", || texts.try_recv().ok()), "Second");
    control.stop();
    run.join().unwrap().unwrap();
    kill(agent);
}

#[test]
fn a_light_reader_outlasts_its_output_and_the_next_run_announces_what_it_could_not() {
    let world = World::of(Plan::small(1).light());
    let (agent, _) = world.start("first", &[]);
    kill(world.enrol("first", "ada"));
    world.run("member agree light-reads --dir ada", &[]);
    let mut run = world.command("member run --dir ada --reads light", &[]);
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut phone = (world
        .cluster
        .spawn(run.stdout(writer).stderr(Stdio::null())))
    .unwrap();
    let is_current = || !Phone::open(&world.path("ada")).unwrap().status().cut_off;
    for (text, all) in [("First", &["First"][..]), ("Second", &["First", "Second"])] {
        wait("the phone", || is_current().then_some(()));
        world.run("org send --dir first --to ada", &[text]);
        world.shows("ada", all);
    }
    assert!(phone.try_wait().unwrap().is_none());
    kill(phone);
    let [next, after] = [(); 2].map(|()| world.attempt("member run --once --dir ada", &[]).stdout);
    let count = |said| {
        String::from_utf8(said)
            .unwrap()
            .matches("(verified)")
            .count()
    };
    assert_eq!((count(next), count(after)), (2, 0));
    kill(agent);
}
