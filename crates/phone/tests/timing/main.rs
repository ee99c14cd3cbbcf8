//! What a server can time of a whole phone does not depend on its alerts.

mod cache;
#[allow(dead_code, reason = "the simulation uses the rest")]
#[path = "../../src/simulation/world.rs"]
mod world;

#[path = "../../src/simulation/recorded.rs"]
mod recorded;

use std::io::Read;
use std::net::TcpListener;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use cache::{history, run_once};
use lantern_phone::{Control, Member, Options, Phone};
use lantern_protocol::PageNumber;

#[test]
fn a_pushed_backlog_comes_on_a_clock_while_the_keeper_is_busy_with_an_alert() {
    let wait = |all_asked: &mpsc::Receiver<()>| {
        all_asked.recv_timeout(Duration::from_secs(10)).unwrap();
    };
    let times = run_once(&history(400, |page| page == 0), 1, wait);
    assert!(times[399] - times[0] > Duration::from_millis(500));
}

#[test]
fn a_phone_says_that_it_is_current_a_fixed_time_after_the_last_page() {
    let times = run_once(&history(1, |_| true), 1, |_| {});
    assert!(times[1] - times[0] > Duration::from_millis(490));
}

#[test]
fn stopping_ends_a_run_that_waits_for_a_silent_server() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let options = Options {
        cache: Some(format!("http://{}", listener.local_addr().unwrap())),
        ..Options::default()
    };
    let (world, control) = (history(0, |_| false), Control::default());
    let mut phone = Phone::in_memory(world.directories, world.member, PageNumber(0));
    thread::scope(|scope| {
        scope.spawn(|| {
            phone
                .run(&options, &control, |event| panic!("{event:?}"))
                .unwrap()
        });
        let mut server = listener.accept().unwrap().0;
        server.read_exact(&mut [0; 5]).unwrap();
        control.stop();
        server.read_to_end(&mut Vec::new()).unwrap();
    });
}
