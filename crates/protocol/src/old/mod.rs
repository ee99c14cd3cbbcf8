//! What earlier releases signed or stored, and this one only reads.

pub mod committee;
pub(crate) mod head;
pub(crate) mod receipt;

/// What every program says of a federation whose [records are old](crate::Settings::has_old_records).
pub const UPGRADE_STEP: &str = "the federation has a record format before 4, which this release only reads; \
    its administrator must run `lantern fed upgrade` with release 0.7.0, and publish that";
