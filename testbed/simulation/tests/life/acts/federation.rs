//! What the administrator changes.

use lantern_protocol::{CHANNEL_MEMBERS, Directory, Identity, RelayEntry, RelayId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::life::Life;
use crate::system::now_ms;

const FOR_GOOD_MS: u64 = 1 << 40;

impl Life {
    /// Moves one of a relay's shards to another, or replaces the relay, which may be dead.
    pub fn change_relays(&mut self) -> Option<()> {
        let relay = self.sound_relay().filter(|_| self.has_every_copy())?;
        let (old, (mut next, rounds)) = (RelayId(relay as u16), self.next_version()?);
        let shard = self.rng.random_range(0..next.shards.len());
        let others = next
            .relays
            .iter()
            .map(|it| it.id)
            .filter(|it| !next.shards[shard].contains(it));
        let other = Vec::from_iter(others).choose(&mut self.rng).copied();
        if let Some(new) = other.filter(|_| next.shards[shard].contains(&old) && self.chance(0.5)) {
            self.tell(
                "move",
                format!("shard {shard} from relay {old} to {new}, in {rounds} rounds"),
            );
            (next.shards[shard].iter_mut().filter(|it| **it == old)).for_each(|it| *it = new);
        } else {
            let (identity, is_dead) = (Identity::generate(&mut self.rng), self.chance(0.5));
            let new = RelayId(self.town.world.keys.relays.len() as u16);
            self.tell(
                "new relay",
                format!("{new} for {old}, dead {is_dead}, in {rounds} rounds"),
            );
            let (mesh, public) = (format!("r{new}:1"), format!("r{new}:2"));
            next.relays.retain(|it| it.id != old);
            (next.relays).push(RelayEntry::new(
                new,
                format!("Cooperative {new}"),
                identity.card(),
                mesh,
                public,
            ));
            (next.shards.iter_mut().flatten().filter(|it| **it == old)).for_each(|it| *it = new);
            self.town.world.keys.relays.push(identity);
            if is_dead {
                self.town.crash_relay(relay, FOR_GOOD_MS, false);
            }
        }
        self.town.world.announce(next);
        Some(())
    }

    /// To the other pace, or to another layout.
    pub fn change_pace(&mut self) -> Option<()> {
        let (mut next, rounds) = self.next_version()?;
        if next.layout.is_some() && self.chance(0.5) {
            next.pace_for_whole();
        } else {
            let channel = CHANNEL_MEMBERS * u32::from(next.settings.buckets);
            for organizer in &mut next.organizers {
                organizer.roster = Some(channel * self.rng.random_range(1..=3));
            }
            next.lay_out(self.rng.random_range(1..=2), CHANNEL_MEMBERS)
                .unwrap();
        }
        let (pace, columns) = (next.settings.pace_for, next.settings.pace);
        self.tell(
            "new pace",
            format!("{pace:?}, {columns} columns, in {rounds} rounds"),
        );
        self.town.world.announce(next);
        Some(())
    }

    /// With the rounds until it takes effect. The last must have done so.
    fn next_version(&mut self) -> Option<(Directory, u64)> {
        let (world, rounds) = (&self.town.world, self.rng.random_range(2..8));
        let is_free = world.directories().current_and_coming(now_ms()).count() == 1;
        is_free.then(|| (world.successor(rounds), rounds))
    }
}
