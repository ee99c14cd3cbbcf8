//! An alert's audience, time and corrections.
