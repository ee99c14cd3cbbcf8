//! Promise 1's time: what is saved shows within the first unbroken 10 s in which the phone runs and can reach
//! a majority of the replicas.

use lantern_simulation::Party;

use crate::acts::Outage;
use crate::life::Life;
use crate::system::now_ms;

const PROMISED_MS: u64 = 10_000;

impl Life {
    /// Call it often, since it notes the breaks too.
    pub fn check_promptness(&mut self) {
        let has_majorities = self.has_majorities();
        for phone in 0..self.town.phones.len() {
            let is_out = [Outage::PhoneOff(phone), Outage::NoSignal(phone)]
                .iter()
                .any(|it| self.outages.contains_key(it));
            if is_out || !has_majorities {
                self.unbroken_since_ms.remove(&phone);
            } else {
                self.unbroken_since_ms.entry(phone).or_insert(now_ms());
            }
        }
        for (version, phone, saved_ms) in self.ledger.saved_and_unannounced() {
            let Some(since_ms) = self.unbroken_since_ms.get(&phone) else {
                continue;
            };
            if now_ms() > saved_ms.max(*since_ms) + PROMISED_MS {
                assert!(
                    self.inbox(phone).contains(&version),
                    "#{version} is late on phone {phone}"
                );
            }
        }
    }

    /// A replica that has lost its disk, or is new, counts once it has pages.
    fn has_majorities(&self) -> bool {
        let world = &self.town.world;
        world
            .directories()
            .current_and_coming(now_ms())
            .all(|version| {
                version.settings.all_shards().all(|shard| {
                    let counts = |relay: &usize| {
                        let replica = world.replicas(*relay).get(&shard);
                        self.is_sound(Party::Relay(*relay))
                            && replica.is_some_and(|it| it.status().next_page.0 > 0)
                    };
                    let replicas = version.replicas(shard).iter().map(|it| usize::from(it.0));
                    replicas.filter(counts).count() >= version.settings.majority()
                })
            })
    }
}
