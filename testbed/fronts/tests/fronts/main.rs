//! Subscriptions as a phone sees them, under faults and at the limits.

mod borrowing;
mod faults;
mod limits;
mod reading;
mod scene;
mod servers;
