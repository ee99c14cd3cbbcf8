//! What keeps a process out of reach, for as long as its outage is open.

use serde::Serialize;

use crate::shim::Control;
use lantern_judge::record::Node;

/// Separates `side` from the other relays.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Cut {
    pub side: Vec<Node>,
    pub inward: bool,
    pub outward: bool,
    /// Whether it is cut off from agents and phones too.
    pub clients: bool,
}

/// Why an outage is open.
#[derive(PartialEq)]
pub(super) enum Cause {
    Dead(Node),
    /// It replaces another relay, and may not be a voter yet.
    Joining(Node),
    Paused(Node),
    Trickling(Node),
    Set(Node, Control),
    Cut(Cut),
}
