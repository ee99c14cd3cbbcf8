//! The packed columns that are out, and their copies.
//!
//! A copy changes nothing until it is saved, or until those before it are gone. So making one costs
//! no column that would not have been needed anyway.

use rand::CryptoRng;

use super::{Contents, Out, Packer, Rank};
use crate::alert::AlertId;
use crate::group::{Dropped, Load, SavedAt};
use crate::packed::PackedId;
use crate::pair::Day;

impl Out {
    fn loads(&self) -> &[(Rank, Load)] {
        match &self.contents {
            Contents::Alerts(loads) => loads,
            Contents::Key(_) | Contents::Mark(_) => &[],
        }
    }

    fn place(&self, id: PackedId) -> Option<usize> {
        self.copies.iter().position(|it| it.0 == id)
    }
}

impl Packer {
    /// Whether the packed column may still be offered for a round that starts at `time_ms`. If not, end each
    /// copy of it. What happens to one packed column can end another that links to it.
    pub fn is_current(&self, id: PackedId, time_ms: u64) -> bool {
        self.packed_columns.get(&id.packed).is_some_and(|out| {
            let is_current = |(rank, load): &_| {
                let group = &self.groups[rank];
                let is_too_far = |page: u64| group.is_too_far(load, page + 1);
                group.is_current(load, out.copies[0].0) && !self.page.is_some_and(is_too_far)
            };
            out.day == Day::at(time_ms) && out.loads().iter().all(is_current)
        })
    }

    /// The copies of other packed columns that must be saved too, or this one is partly wasted.
    pub fn awaited(&self, id: PackedId) -> impl Iterator<Item = PackedId> {
        (self.loads(id).iter()).flat_map(|(rank, load)| self.groups[rank].awaited(load))
    }

    /// The tokens of those who may see an alert once the packed column is published. Some may repeat.
    pub fn could_show(&self, id: PackedId) -> impl Iterator<Item = u64> {
        (self.loads(id).iter()).flat_map(|(rank, load)| self.groups[rank].could_show(load))
    }

    /// Another copy of a current packed column, under a new salt and proof.
    pub fn resalt(
        &mut self,
        id: PackedId,
        time_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Option<(PackedId, Vec<u8>)> {
        let out = (self.packed_columns.get(&id.packed)).filter(|_| self.is_current(id, time_ms))?;
        let (column, named) = self.seal(&out.contents, out.day, rng);
        self.serial += 1;
        let copy = self.serial;
        let id = PackedId { copy, ..id };
        self.packed_columns
            .get_mut(&id.packed)?
            .copies
            .push((id, named));
        Some((id, column))
    }

    /// The copy will not be offered again, but a page may have it, now or later. If it was the last,
    /// what the packed column held goes back to its place in the queue.
    pub fn missed(&mut self, id: PackedId) {
        self.drop_copy(id, Dropped::Stray);
    }

    /// As [`missed`](Self::missed), for a copy that no relay can have seen.
    pub fn withdraw(&mut self, id: PackedId) {
        self.drop_copy(id, Dropped::Unseen);
    }

    /// The copy is in page `page`, whose round starts at `page_time_ms`. Returns the alert and
    /// token of each record from which a reader can now complete its message.
    pub fn saved(&mut self, id: PackedId, page: u64, page_time_ms: u64) -> Vec<(AlertId, u64)> {
        let day = Day::at(page_time_ms);
        let Some((out, place)) =
            (self.packed_columns.get(&id.packed)).and_then(|it| Some((it, it.place(id)?)))
        else {
            return Vec::new();
        };
        // Readers try only the keys of the page's day, so a packed column that crossed midnight is lost.
        let lost = &out.copies[..if out.day == day {
            place
        } else {
            out.copies.len()
        }];
        for copy in Vec::from_iter(lost.iter().map(|it| it.0)) {
            self.missed(copy);
        }
        let (mut saved, keeps_near) = (Vec::new(), self.page.is_some());
        match self.packed_columns.remove(&id.packed).map(|it| it.contents) {
            Some(Contents::Alerts(loads)) => {
                for (rank, load) in loads {
                    let group = self.group(rank);
                    let tokens = group.saved((load, id), SavedAt { page, day }, keeps_near);
                    saved.extend(tokens.into_iter().map(|token| (group.alert.id(), token)));
                    self.refile(rank);
                }
            }
            Some(Contents::Key(delivery)) => saved.extend(delivery.tokens()),
            Some(Contents::Mark((id, token, _))) => saved.push((id, token)),
            None => {}
        }
        saved
    }

    /// The tokens of those who, since the last call, may have been shown their alert, or may yet be
    /// by a copy that was missed. [`saved`](Self::saved) may have reported some of them since.
    pub fn take_unsure(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.unsure)
    }

    fn loads(&self, id: PackedId) -> &[(Rank, Load)] {
        self.packed_columns.get(&id.packed).map_or(&[], Out::loads)
    }

    fn drop_copy(&mut self, id: PackedId, how: Dropped) {
        let Some(place) = self
            .packed_columns
            .get(&id.packed)
            .and_then(|it| it.place(id))
        else {
            return;
        };
        let mut out = self
            .packed_columns
            .remove(&id.packed)
            .expect("it has the copy");
        out.copies.remove(place);
        let mut heir = out.copies.first().filter(|_| place == 0).cloned();
        for (rank, load) in out.loads() {
            self.group(*rank).drop_copy(load, id, how);
            if let Some((heir, Some(named))) = heir.take() {
                self.group(*rank).named(load, heir, named);
            }
            self.refile(*rank);
        }
        match out.contents {
            _ if !out.copies.is_empty() => _ = self.packed_columns.insert(id.packed, out),
            Contents::Alerts(loads) => {
                for (rank, load) in loads {
                    self.group(rank).missed(load);
                    self.refile(rank);
                }
            }
            Contents::Key(delivery) => self.deliveries.push_front(delivery),
            Contents::Mark(mark) => self.marks.push(mark),
        }
    }
}
