//! A subscriber on real replicas that fail.

use super::*;

#[test]
fn a_subscriber_behind_a_proxy_reads_on_whichever_two_replicas_are_down() {
    let mut world = World::of(Plan::small(3).light());
    (0..3).for_each(|index| world.enrol(&format!("org{index}"), "ada", "phone"));
    world.enrol("org2", "bea", "dozing");
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxied = format!("phone --proxy {}", proxy.local_addr().unwrap());
    serve_as_proxy(proxy);
    let phones = [&proxied, "dozing --reads light-doze --wake-every 2"].map(|it| world.start(it));
    phones.iter().for_each(|it| _ = it.next("current"));
    for paused in [0, 2, 4] {
        world.cluster.pause(paused).unwrap();
        world.cluster.kill(paused + 1).unwrap();
        world.run(&format!(
            "org send --dir org2 --to ada --to bea Without{paused}"
        ));
        for phone in &phones {
            assert_eq!(phone.next("alert")["text"], format!("Without{paused}"));
        }
        world.cluster.resume(paused).unwrap();
        world.cluster.start(paused + 1).unwrap();
        world.cluster.wait_for_pages(TIMEOUT).unwrap();
    }
}

#[test]
fn a_relay_at_its_limit_on_subscriptions_tells_its_volunteer_and_the_administrator() {
    let mut world = World::of(Plan::small(1).light());
    world.enrol("org0", "ada", "phone");
    for relay in 0..6 {
        world.cluster.kill(relay).unwrap();
        let limit = |it: &mut Command| _ = it.arg("--max-subscriptions=1");
        world.cluster.start_with(relay, limit).unwrap();
    }
    world.cluster.wait_for_pages(TIMEOUT).unwrap();
    let complains = |line: &str, words: &str| {
        let output = world.attempt(line);
        let said = [output.stdout, output.stderr].concat();
        !output.status.success() && String::from_utf8_lossy(&said).contains(words)
    };
    let is_full = |relay| {
        let dir = world.cluster.relay_dir(relay);
        complains(
            &format!("relay status --dir {}", dir.display()),
            "--max-subscriptions",
        )
    };
    let phone = world.start("phone");
    phone.next("current");
    let are_told = || (0..6).any(is_full) && complains("fed status --dir .", "100% full");
    within(TIMEOUT, || are_told().then_some(())).expect("a full relay passes for healthy");
}
