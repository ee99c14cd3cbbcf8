//! What a signed directory answers from its [index](crate::index).
//!
//! Each method here gives what the [`Directory`]'s of that name does, and is found before it.

use crate::turns::Mark;
use crate::{Directory, OrganizerEntry, PublicKey, Share, SignedDirectory};

impl SignedDirectory {
    pub fn organizer_with_key(&self, key: &PublicKey) -> Option<&OrganizerEntry> {
        Some(&self.organizers[self.place_in_list(key)?])
    }

    /// Where the organizer with this key stands among the organizers.
    pub fn place_in_list(&self, key: &PublicKey) -> Option<usize> {
        let key_at = |place: &u32| &self.organizers[*place as usize].card.signing;
        let places = self.index.organizers.get_or_init(|| {
            let mut places = Vec::from_iter(0..self.organizers.len() as u32);
            places.sort_unstable_by_key(key_at);
            places
        });
        Some(places[places.binary_search_by_key(&key, key_at).ok()?] as usize)
    }

    pub fn turns(&self) -> &[usize] {
        self.index.turns.get_or_init(|| Directory::turns(self))
    }

    /// Those of the [turns](Self::turns), which rise.
    pub(crate) fn marks(&self) -> &[Mark] {
        let marks = || Vec::from_iter(self.marked_turns().into_iter().map(|(mark, _)| mark));
        self.index.marks.get_or_init(marks)
    }

    /// One of [`Directory::shares`]. A device that is not listed is taken to have one lane.
    pub fn share(&self, key: &PublicKey) -> Share {
        let shares = self.index.shares.get_or_init(|| self.shares());
        (self.place_in_list(key)).map_or(Share::whole(1), |place| shares[place])
    }
}
