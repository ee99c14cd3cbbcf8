//! Blocks and leaves that release 0.7.0 stored. `stores/make-blocked` says what the phones hold.

use std::process::Command;

use lantern_phone::{InboxEntry, Phone};

use crate::support::{folder, printed};

#[test]
fn blocks_their_held_alerts_and_leaves_outlast_the_upgrade() {
    let root = folder();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stores/blocked.tar.gz");
    let mut tar = Command::new("tar");
    printed((tar.args(["-xzf", archive]).current_dir(&root).output()).unwrap());
    let open = |name| Phone::open(&root.path().join(name)).unwrap();
    let texts = |all: Vec<InboxEntry>| String::from_iter(all.into_iter().map(|it| it.alert.text));
    // The second time, they have been written in today's format.
    for _ in 0..2 {
        for (name, is_blocked, held) in [
            ("blocked", true, ["", "Held"]),
            ("lifted", false, ["Held", ""]),
        ] {
            let mut phone = open(name);
            assert_eq!(phone.status().organizers[0].people[0].blocked, is_blocked);
            assert_eq!([phone.inbox(), phone.blocked_alerts()].map(texts), held);
            phone.set_by_hand(true).unwrap();
        }
        let mut phone = open("shared");
        let status = phone.status();
        let (people, left) = (&status.organizers[0].people, &status.organizers[0].left);
        assert!(
            people
                .iter()
                .map(|it| it.person.as_deref())
                .eq([Some("Ana")])
        );
        assert!(left.iter().map(|it| it.person.as_deref()).eq([Some("Ben")]));
        assert!(!status.damaged && status.repairs == 0);
        phone.set_by_hand(true).unwrap();
    }
}
