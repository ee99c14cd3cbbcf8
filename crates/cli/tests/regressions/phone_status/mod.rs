//! What must not stop a phone, and what it says of itself.

mod disks;
mod relay_disk;
mod warnings;
