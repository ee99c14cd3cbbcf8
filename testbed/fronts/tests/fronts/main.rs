//! Subscriptions as a phone sees them, under faults and at the limits.

mod borrowing;
mod encrypted;
mod entrance;
mod faults;
mod limits;
mod overload;
mod reading;
mod scene;
mod servers;
