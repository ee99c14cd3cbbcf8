//! What must not stop a phone, and what it says of itself.

mod disks;
mod warnings;
