//! The rows of how far the phone has read.

use super::{Key, Rows};
use crate::keeper::{Record, State};

const RECORD: Key = (2, 0);
const TOLD: Key = (9, 0);
const UNSEARCHED: Key = (10, 0);
const NEEDED_FORMAT: Key = (11, 1);
pub(crate) const ERASURE: Key = (11, 2);
const STUCK_RUNS: Key = (11, 3);
pub(crate) const OWED: Key = (11, 4);
pub(crate) const UNCONFIRMED: Key = (11, 5);
const CREATED_BY_RELAYS: Key = (11, 6);

pub(super) fn write(record: &Record, rows: &mut Rows) {
    rows.put(RECORD, record);
    rows.put(TOLD, &record.told_before);
    rows.put(UNSEARCHED, &record.unsearched);
    rows.put(NEEDED_FORMAT, &record.needed_format);
    rows.put(ERASURE, &record.erasure);
    rows.put(STUCK_RUNS, &record.stuck_runs);
    rows.put(CREATED_BY_RELAYS, &record.created_by_relays_ms);
    rows.put(OWED, &record.owed);
    rows.put(UNCONFIRMED, &(record.unconfirmed, record.is_disputed));
}

/// All of `state` but her consent has been read.
pub(super) fn read(rows: &Rows, state: &mut State) {
    state.record = Record {
        told_before: rows.get(TOLD).unwrap_or_default(),
        unsearched: rows.get(UNSEARCHED).flatten(),
        needed_format: rows.get(NEEDED_FORMAT).unwrap_or_default(),
        erasure: rows.get(ERASURE).unwrap_or_default(),
        stuck_runs: rows.get(STUCK_RUNS).unwrap_or_default(),
        created_by_relays_ms: rows.get(CREATED_BY_RELAYS).flatten(),
        ..rows.get(RECORD).unwrap_or_default()
    };
    state.progress = state.record.checkpoint.clone();
    match rows.get(UNCONFIRMED) {
        Some(it) => (state.record.unconfirmed, state.record.is_disputed) = it,
        None => state.doubt_directories(),
    }
    match rows.get(OWED) {
        Some(owed) => state.record.owed = owed,
        None => state.doubt_first_page(),
    }
}
