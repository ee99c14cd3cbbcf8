//! A phone that read digests under release 0.5.0, and was killed with a part of a long text unfetched.

use super::*;

const RUN: &str = "run --reads light";

impl Stores {
    fn has(&self, phone: &str, start: &str) -> bool {
        let inbox = Phone::open(&self.path(phone)).unwrap().inbox();
        inbox.iter().any(|it| it.alert.text.starts_with(start))
    }

    #[track_caller]
    fn gets(&self, phone: &str, start: &str) {
        within(TIMEOUT, || self.has(phone, start).then_some(())).expect(start);
    }

    /// Waits until the phone says that it is cut off, and what that way of reading costs.
    #[track_caller]
    fn is_offered(&self, phone: &str, way: &str) {
        let offers = || {
            let status = command(&self.root, &format!("member --dir {phone} status"))
                .output()
                .unwrap();
            let said = String::from_utf8(status.stdout).unwrap();
            let is_offer =
                |it: &str| it.contains(&format!("agree {way}` reads")) && it.contains("B a day");
            (status.status.code() == Some(3)
                && said.contains("UNDECIDED")
                && said.lines().any(is_offer))
            .then_some(())
        };
        within(TIMEOUT, offers).expect(way);
    }
}

#[test]
fn it_is_offered_whole_reads_and_then_the_light_pace_and_loses_nothing() {
    let mut stores = Stores::of("0.5.0");
    let directories = stores.move_to_free_ports();
    let mut copy = Command::new("cp");
    printed(
        copy.args(["-R", "light", "waits"])
            .current_dir(&stores.root)
            .output()
            .unwrap(),
    );
    let relays = directories.latest().relays.iter();
    let mut processes =
        Vec::from_iter(relays.map(|it| stores.start(&format!("relay --dir r{} run", it.id))));
    stores.wait_for("fed status --relays");
    for phone in ["light", "waits"] {
        processes.push(stores.start(&format!("member --dir {phone} {RUN}")));
        stores.is_offered(phone, "whole-pace");
        assert!(stores.has(phone, "Vote on Saturday") && !stores.has(phone, "Long "));
    }
    stores.run("member --dir light agree whole-pace");
    stores.gets("light", "Long ");

    processes.push(stores.start_agent("ana"));
    stores.run("org --dir ana review --confirm --alerts send --invitations keep");
    let publish = || {
        stores.run("fed publish --yes");
        stores.run("org --dir ana send --wait --to current Changed");
    };
    stores.move_to_format_4();
    publish();
    stores.run("fed set --epsilon 0 --pace-for light --retention-days 36500 --in 2 --yes");
    publish();
    // One has agreed to the whole pace's data, and reads on within that. The other has not.
    stores.is_offered("waits", "light-reads");
    stores.run("org --dir ana send --to light Unasked");
    stores.gets("light", "Unasked");
    assert!(!stores.has("waits", "Unasked"));
    for phone in ["light", "waits"] {
        stores.run(&format!("member --dir {phone} agree light-reads"));
    }
    stores.run("org --dir ana send --to light Subscribed");
    stores.gets("light", "Subscribed");
    stores.gets("waits", "Subscribed");
    stores.gets("waits", "Unasked");

    // She has read no whole page, and is still told that those wait.
    stores.is_offered("waits", "whole-pace");
    assert!(!stores.has("waits", "Long "));
    stores.run("member --dir waits agree whole-pace");
    stores.gets("waits", "Long ");
    for phone in ["light", "waits"] {
        stores.wait_for(&format!("member --dir {phone} status"));
    }
    processes.into_iter().for_each(kill);
}
