//! A replica whose disk is rewound without a trace.

use crate::support::{command, folder, printed};

/// Among six, every majority has a replica that remembers. Among five, only the survey saves the page.
#[test]
fn one_of_five_is_rewound_while_the_other_holders_are_down_and_nothing_is_lost() {
    assert_holds("--relays 5 --replicas 5");
}

#[test]
fn nor_among_the_four_that_five_relays_now_get() {
    assert_holds("--relays 5");
}

fn assert_holds(size: &str) {
    let root = folder();
    let mut check = command(
        &root,
        &format!("check old-image --pace-for whole {size} --seed 1"),
    );
    let report = printed(check.output().unwrap());
    assert_eq!(report.matches(": HELD").count(), 6, "{report}");
}
