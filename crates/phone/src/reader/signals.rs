//! What the app tells a running reader.

use std::cell::Cell;

use lantern_protocol::Directories;

#[derive(Default)]
pub(super) struct Signals {
    pub is_pushed: Cell<bool>,
    pub has_new_network: Cell<bool>,
    /// Newer versions of the directory, which came by hand.
    pub offered: Cell<Option<Directories>>,
}
