//! An alert gains whether it is one to pass on, and whether it was passed on. None is either.

use crate::rows::{ALERT, COPY, Rows, UNJUDGED};

pub(crate) const OLD_ALERT: i64 = 21;
const OLD_COPY: i64 = 22;
const OLD_UNJUDGED: i64 = 23;
const NEITHER: [u8; 2] = [0, 0];

pub(super) fn convert(rows: &mut Rows) {
    for (old, new) in [
        (OLD_ALERT, ALERT),
        (OLD_COPY, COPY),
        (OLD_UNJUDGED, UNJUDGED),
    ] {
        let taken = rows
            .0
            .extract_if((old, i64::MIN)..=(old, i64::MAX), |_, _| true);
        for ((_, number), row) in Vec::from_iter(taken) {
            let row = [&NEITHER[..], &row].concat();
            rows.0.entry((new, number)).or_insert(row.into());
        }
    }
}
