//! Bugs of the default reads that are still open. Each name is that of a file in journal/bugs/.

mod liars;
mod terms;
mod verdicts;

use super::*;
use crate::simulation::world::READS_ENCRYPTED;

#[test]
#[should_panic(expected = "open bug: restart-storm")]
fn a_crowd_that_reads_encrypted_is_current_within_15_s_of_starved_relays_restarting() {
    READS_ENCRYPTED.set(true);
    crowds::it_is_current_within_15_s_of_their_restart_too();
}
