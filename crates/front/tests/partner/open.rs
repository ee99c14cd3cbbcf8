//! Bugs that are still open in how a relay holds questions.

use crate::rig::{OWN, Rig};

#[test]
#[should_panic(expected = "open bug: dropped-question-stays-unstored")]
fn a_question_that_the_disk_had_no_time_for_is_stored_later() {
    let troubles_after_restart = |is_dropped: bool| {
        let mut rig = Rig::new(1);
        let mut phone = rig.open(1, &[3]);
        rig.work();
        rig.store.0.lock().unwrap().retain(|_, _| !is_dropped);
        for _ in 0..15 {
            rig.wait(4000);
            rig.work();
        }
        let mut rig = rig.restarted();
        rig.open_at(OWN, &mut phone, None);
        rig.work();
        rig.troubles(OWN)
    };
    assert_eq!(troubles_after_restart(false), []);
    assert_eq!(
        troubles_after_restart(true),
        [],
        "open bug: dropped-question-stays-unstored"
    );
}
