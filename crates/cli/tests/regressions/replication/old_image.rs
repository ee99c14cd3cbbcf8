//! A replica whose disk is rewound without a trace.

use crate::support::{command, folder, printed};

/// Among six, every majority has a replica that remembers. Among five, only the survey saves the page.
#[test]
fn one_of_five_is_rewound_while_the_other_holders_are_down_and_nothing_is_lost() {
    let root = folder();
    let mut check = command(&root, "check old-image --relays 5 --seed 1");
    let report = printed(check.output().unwrap());
    assert_eq!(report.matches(": HELD").count(), 6, "{report}");
}
