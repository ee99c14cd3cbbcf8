//! What can happen in a life. Each act tells the story, does its part in the town, and notes it in the ledger.
//!
//! One that cannot happen just now does nothing.

mod alerts;
mod corrections;
mod faults;
mod federation;
mod names;
mod passing;
mod people;
mod restores;
mod scripts;

use crate::life::Life;
pub use faults::Outage;
pub use scripts::Scripts;

type Act = fn(&mut Life) -> Option<()>;

/// With how often each is tried.
pub const ACTS: &[(Act, u32)] = &[
    (Life::send, 16),
    (Life::correct, 9),
    (Life::think_again, 5),
    (Life::cancel, 2),
    (Life::correct_copy, 4),
    (Life::decide, 4),
    (Life::stay_away, 1),
    (Life::rename, 4),
    (Life::add_column, 1),
    (Life::send_by_script, 2),
    (Life::overreach_by_script, 1),
    (Life::replace_tokens, 1),
    (Life::import, 6),
    (Life::join, 6),
    (Life::leave, 1),
    (Life::cut_off, 2),
    (Life::back_up, 3),
    (Life::restore, 3),
    (Life::change_relays, 3),
    (Life::change_pace, 1),
    (Life::fail_relay, 6),
    (Life::lose_disk, 2),
    (Life::fail_agent, 4),
    (Life::fail_phone, 6),
];
