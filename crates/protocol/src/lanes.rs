//! How small a page may be.

/// Room for two alerts to one person each. In a smaller page the certificate would take too much.
pub const MIN_COLUMNS: u16 = 4;
