//! What a world needs of an organizer's agent.

use lantern_notification::Era;
use lantern_protocol::{Directory, Page, RelayId, Stretch};
use lantern_round::{ToAgent, ToRelay};

pub trait Seat {
    /// After a loss of power.
    fn restart(&mut self, true_ms: u64);
    /// The link has been replaced, or has ended.
    fn handle_unlinked(&mut self, relay: RelayId);
    fn handle(&mut self, from: RelayId, frame: ToAgent, round_trip_ms: u64, true_ms: u64);
    /// Every message on a real link says this.
    fn note_stretch(&mut self, relay: RelayId, stretch: Stretch);
    fn step(&mut self, reachable: &[RelayId], true_ms: u64);
    fn outgoing(&mut self) -> &mut Vec<(RelayId, ToRelay)>;
    /// A page that has just been certified, for members who need no phone.
    fn handle_page(&mut self, _: &Page, _: (&Directory, Era), _now_ms: u64) {}
}
