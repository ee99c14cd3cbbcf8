//! The row of what the member has agreed to.

use super::{Key, Rows};
use crate::consent::release_0_6::Old;
use crate::keeper::State;

/// Without it, she has agreed to the whole pace alone.
pub(crate) const CONSENT: Key = (12, 3);
pub(crate) const OLD_CONSENT: Key = (12, 0);

pub(super) fn write(state: &State, rows: &mut Rows) {
    rows.put(CONSENT, &state.consent);
}

/// The rest of `state` has been read.
pub(super) fn read(rows: &Rows, state: &mut State) {
    let old = || {
        Some(
            rows.get::<Old>(OLD_CONSENT)?
                .convert(&state.directories, &state.record),
        )
    };
    state.consent = rows.get(CONSENT).or_else(old).unwrap_or_default();
}
