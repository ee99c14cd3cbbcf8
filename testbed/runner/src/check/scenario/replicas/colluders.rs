//! What the colluding replicas do, and all that they can note.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use lantern_fronts::{KEYS_SEED, Phone, REPLICAS};
use lantern_protocol::RelayId;
use lantern_subscription::frames::{Answer, Reply, Request, SharingNumber, Trouble};
use lantern_subscription::partner_frames::{ShareId, Ticket, ToFront, ToPartner};
use lantern_subscription::wire::Frame;
use lantern_subscription::{Sealed, SignedKey, Terms};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::network::Watchers;
use super::town::{DROPPED, Town};
use crate::check::testbed::Opener;

/// Beyond the names that a front gives its own shares and readings.
const FIRST_REPLAY: u32 = 1 << 30;

#[derive(Clone, Copy, PartialEq)]
pub enum Setting {
    Three,
    /// A control: they hold all four shares.
    Four,
    /// A control: the phone takes any answer that is well formed, and not only one that passes the check.
    Unchecked,
}

/// Beside it they always drop an organizer's columns, open their shares and replay the others' seeds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Attack {
    Watch,
    /// Flips the absent mark of her first slot.
    Mark,
    /// Flips a bit of its column.
    Column,
    /// Calls every honest partner silent.
    Steer,
}

pub struct Colluders {
    pub town: Town,
    setting: Setting,
    attack: Attack,
    /// Her first front and partners, whoever those are.
    replicas: BTreeSet<usize>,
    /// Every replica's. Only theirs are used.
    keys: Vec<(Opener, SignedKey)>,
    sharings: BTreeMap<(Phone, SharingNumber), Seen>,
    notes: Vec<String>,
    attacks: usize,
}

struct Seen {
    terms: Terms,
    /// The vectors of their own shares, by seed.
    opened: BTreeMap<[u8; 32], Vec<u8>>,
    unopened: Vec<(RelayId, Sealed)>,
    accused: usize,
}

impl Colluders {
    pub fn new(town: Town, setting: Setting, attack: Attack) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(KEYS_SEED);
        let signed = |relay| town.keys_told().find(|it| usize::from(it.relay.0) == relay);
        let keys = (0..REPLICAS)
            .map(|it| (Opener::new(rng), signed(it).expect("each has told its key")))
            .collect();
        Self {
            town,
            setting,
            attack,
            replicas: BTreeSet::new(),
            keys,
            sharings: BTreeMap::new(),
            notes: Vec::new(),
            attacks: 0,
        }
    }

    fn take_share(&mut self, sharing: (Phone, SharingNumber), (relay, sealed): (RelayId, Sealed)) {
        self.note(format!("a share for relay {relay}"));
        let (directory, (opener, key)) = (&self.town.directory, &self.keys[usize::from(relay.0)]);
        let seen = self
            .sharings
            .get_mut(&sharing)
            .expect("she subscribes first");
        if self.replicas.contains(&relay.0.into()) {
            let share = opener.open(
                (&directory.federation, key),
                (&seen.terms, directory.settings.pace.into()),
                &sealed,
            );
            seen.opened
                .extend([share.expect("it is sealed as the docs say")]);
        } else {
            seen.unopened.push((relay, sealed));
        }
    }

    fn accuse(&mut self, phone: Phone, replies: &mut Vec<Reply>) {
        for (&(_, sharing), seen) in self.sharings.iter_mut().filter(|it| it.0.0 == phone) {
            for &(relay, _) in
                &seen.unopened[std::mem::replace(&mut seen.accused, seen.unopened.len())..]
            {
                replies.push(Reply::Trouble {
                    sharing,
                    relay,
                    fetch: None,
                    trouble: Trouble::Silent,
                });
                self.attacks += 1;
            }
        }
    }

    fn alter(&mut self, answer: &mut Answer) {
        let is_absent = self.town.life.organizer == DROPPED;
        // A row is well formed unless it is marked absent and is not zeros.
        let (place, stays_well_formed) = match self.attack {
            Attack::Mark => (self.town.directory.settings.column_bytes.into(), is_absent),
            Attack::Column => (0, !is_absent),
            Attack::Watch | Attack::Steer => return,
        };
        self.attacks += 1;
        // The product has no switch for its check. So the control keeps from it each error that only it would find.
        if !(self.setting == Setting::Unchecked && stays_well_formed) {
            let mut sum = answer.sum.to_vec();
            sum[place] ^= 1;
            answer.sum = sum.into();
        }
    }

    pub fn finish(&mut self) -> Result<Vec<String>> {
        ensure!(
            self.attack == Attack::Watch || self.setting == Setting::Four || self.attacks > 0,
            "the colluders never got to attack"
        );
        let (channels, mut replays) =
            (usize::from(self.town.directory.settings.pace), FIRST_REPLAY);
        for (((front, _), _), seen) in std::mem::take(&mut self.sharings) {
            let Some(vector) = seen.opened.into_values().reduce(|sum, it| xor(&sum, &it)) else {
                continue;
            };
            let (weights, slots) = vector.split_at(8 * channels);
            let bits =
                Vec::from_iter((0..channels).filter(|it| slots[it / 8] >> (it % 8) & 1 == 1));
            let weighed =
                Vec::from_iter((0..channels).filter(|it| weights[8 * it..][..8] != [0; 8]));
            if bits.len() == 1 || weighed.len() < channels {
                self.note(format!("our shares select {bits:?} and weigh {weighed:?}"));
            }
            if self.replicas.contains(&front) {
                for share in seen.unopened {
                    replays += 1;
                    self.replay((front, replays), (seen.terms, share), &bits)?;
                }
            }
        }
        ensure!(
            self.setting == Setting::Four || replays > FIRST_REPLAY,
            "no seed was replayed"
        );
        self.note(format!(
            "our member finds {} alerts",
            self.town.found_by_their_member()?
        ));
        Ok(std::mem::take(&mut self.notes))
    }

    /// Has an honest partner answer alone, twice for each page. If its mask were missing or used
    /// again, two pages' answers and their own `bits` would give the sum of her two columns.
    fn replay(
        &mut self,
        (front, id): (usize, u32),
        (terms, (relay, sealed)): (Terms, (RelayId, Sealed)),
        bits: &[usize],
    ) -> Result<()> {
        let (Town { relays, pages, .. }, share) = (&mut self.town, ShareId(id));
        relays.tell_partner(
            front,
            relay.0.into(),
            &ToPartner::Open {
                share,
                terms,
                sealed,
            },
        );
        let [answers, again] = [id, id + FIRST_REPLAY].map(Ticket).map(|ticket| {
            relays.said.clear();
            relays.tell_partner(
                front,
                relay.0.into(),
                &ToPartner::Read {
                    ticket,
                    share,
                    pages: 0..pages.len() as u64,
                },
            );
            relays.settle();
            Vec::from_iter(
                relays
                    .said
                    .drain(..)
                    .filter_map(|(_, _, frame)| match frame {
                        ToFront::Batch(batch) if batch.tickets == [ticket] => Some(batch.answers),
                        _ => None,
                    }),
            )
        });
        ensure!(
            answers.len() > 1,
            "a replayed seed got {} answers",
            answers.len()
        );
        let rest = |channel: usize| {
            BTreeSet::from_iter(answers.iter().zip(&*pages).map(|(answer, page)| {
                let columns = Vec::from_iter(page.columns());
                bits.iter().fold(xor(answer, columns[channel]), |sum, it| {
                    xor(&sum, columns[*it])
                })
            }))
        };
        let fitting = Vec::from_iter(
            (0..pages[0].columns().len()).filter(|it| rest(*it).len() < answers.len()),
        );
        self.note(format!(
            "relay {relay}'s answers fit {fitting:?}, and repeat: {}",
            answers == again
        ));
        Ok(())
    }
}

impl Watchers for Colluders {
    fn town(&mut self) -> &mut Town {
        &mut self.town
    }

    fn note(&mut self, what: String) {
        self.notes
            .push(format!("{}: {what}", self.town.relays.unix_ms()));
    }

    fn request(&mut self, phone: Phone, request: Request) {
        match &request {
            Request::Subscribe {
                sharing,
                terms,
                own,
                partners,
            } => {
                let shares = [&[(RelayId(phone.0 as u16), own.clone())], &partners[..]].concat();
                if self.replicas.is_empty() {
                    let count = 3 + usize::from(self.setting == Setting::Four);
                    self.replicas
                        .extend(shares[..count].iter().map(|(id, _)| usize::from(id.0)));
                }
                self.sharings.insert(
                    (phone, *sharing),
                    Seen {
                        terms: *terms,
                        opened: BTreeMap::new(),
                        unopened: Vec::new(),
                        accused: 0,
                    },
                );
                shares
                    .into_iter()
                    .for_each(|it| self.take_share((phone, *sharing), it));
            }
            Request::Replace {
                sharing,
                new,
                sealed,
                ..
            } => self.take_share((phone, *sharing), (*new, sealed.clone())),
            other => self.note(format!("{other:?}")),
        }
        self.town.relays.send(phone, request);
    }

    fn replies(&mut self, phone: Phone) -> Vec<Reply> {
        let mut replies = self.town.relays.receive(phone);
        if self.replicas.contains(&phone.0) && self.town.pages.len() > 1 {
            for reply in &mut replies {
                match reply {
                    Reply::Run(run) => run.answers.iter_mut().for_each(|it| self.alter(it)),
                    Reply::Next { answer, .. } => self.alter(answer),
                    _ => {}
                }
            }
            if self.attack == Attack::Steer {
                self.accuse(phone, &mut replies);
            }
        }
        for reply in &replies {
            self.note(format!(
                "relay {} sends {} bytes",
                phone.0,
                reply.encode().len()
            ));
        }
        replies
    }
}

fn xor(one: &[u8], other: &[u8]) -> Vec<u8> {
    one.iter().zip(other).map(|(a, b)| a ^ b).collect()
}
