//! Crashes, pauses, cuts and lost disks, within what docs/promises.md allows.

use lantern_simulation::Party;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::life::Life;
use crate::system::now_ms;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outage {
    Cut(Party),
    PhoneOff(usize),
    NoSignal(usize),
}

impl Life {
    /// Any number may be out at once.
    pub fn fail_relay(&mut self) -> Option<()> {
        for _ in 0..*[1, 1, 1, 2, 4].choose(&mut self.rng)? {
            let relay = self.sound_relay()?;
            self.fail(Party::Relay(relay));
        }
        Some(())
    }

    pub fn lose_disk(&mut self) -> Option<()> {
        let (relay, for_ms) = (
            self.sound_relay().filter(|_| self.has_every_copy())?,
            self.outage_ms(),
        );
        self.tell("lost disk", format!("relay {relay}, back in {for_ms} ms"));
        self.town.crash_relay(relay, for_ms, true);
        Some(())
    }

    pub fn fail_agent(&mut self) -> Option<()> {
        let organizer = self
            .organizer()
            .filter(|it| self.is_sound(Party::Agent(*it)))?;
        self.note_starts(organizer);
        self.fail(Party::Agent(organizer));
        Some(())
    }

    pub fn fail_phone(&mut self) -> Option<()> {
        let phone = (0..self.town.phones.len()).choose(&mut self.rng)?;
        let for_ms = self.outage_ms() * *[1, 1, 4].choose(&mut self.rng)?;
        let (off, no_signal) = (Outage::PhoneOff(phone), Outage::NoSignal(phone));
        (!self.outages.contains_key(&off) && !self.outages.contains_key(&no_signal))
            .then_some(())?;
        let (kind, outage) =
            *[("phone off", off), ("no signal", no_signal)].choose(&mut self.rng)?;
        self.tell(kind, format!("phone {phone} for {for_ms} ms"));
        self.outages.insert(outage, now_ms() + for_ms);
        match outage == off {
            true => self.town.phones[phone].turn_off(),
            false => self.town.cut_off_phone(phone, true),
        }
        Some(())
    }

    pub fn end_outages(&mut self, by_ms: u64) {
        for (outage, _) in self.outages.extract_if(.., |_, end_ms| *end_ms <= by_ms) {
            match outage {
                Outage::Cut(party) => self.town.world.cut_off(party, false),
                Outage::PhoneOff(phone) => self.town.phones[phone].turn_on(),
                Outage::NoSignal(phone) => self.town.cut_off_phone(phone, false),
            }
        }
    }

    /// One of the latest directory's, with no fault.
    pub(super) fn sound_relay(&mut self) -> Option<usize> {
        let listed = self.town.world.directories().latest().relays.iter();
        let sound = listed
            .map(|it| usize::from(it.id.0))
            .filter(|it| self.is_sound(Party::Relay(*it)));
        Vec::from_iter(sound).choose(&mut self.rng).copied()
    }

    /// Whether every replica has all its pages and its vote, so that one more disk may be lost.
    pub(super) fn has_every_copy(&self) -> bool {
        let (world, latest) = (&self.town.world, self.town.world.directories().latest());
        latest.settings.all_shards().all(|shard| {
            let listed = latest.replicas(shard);
            listed.iter().all(|relay| {
                let status = world
                    .replicas(relay.0.into())
                    .get(&shard)
                    .map(|it| it.status());
                self.is_sound((*relay).into())
                    && status.is_some_and(|it| {
                        let has_all = listed.iter().all(|relay| it.voters.contains(relay));
                        it.current && it.missing_pages == 0 && it.outgoing.is_empty() && has_all
                    })
            })
        })
    }

    fn fail(&mut self, party: Party) {
        let (kind, for_ms) = (
            *["crash", "pause", "cut"].choose(&mut self.rng).unwrap(),
            self.outage_ms(),
        );
        self.tell(kind, format!("{party:?} for {for_ms} ms"));
        match (kind, party) {
            ("crash", Party::Relay(relay)) => self.town.crash_relay(relay, for_ms, false),
            ("crash", Party::Agent(organizer)) => self.town.crash_agent(organizer, for_ms),
            ("pause", _) => self.town.world.pause(party, for_ms),
            _ => {
                self.town.world.cut_off(party, true);
                self.outages.insert(Outage::Cut(party), now_ms() + for_ms);
            }
        }
    }

    pub fn is_sound(&self, party: Party) -> bool {
        self.town.world.is_running(party) && !self.town.world.is_cut(party)
    }

    fn outage_ms(&mut self) -> u64 {
        self.rng.random_range(10..150) * 100
    }
}
