//! Whose phones run. It follows from the seed, so separate processes agree on it without talking.

use std::collections::{HashMap, HashSet};

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::options::Shared;
use lantern_workload::{ChangeKind, Id, Workload, sort_distinct};

/// The members whose phone code runs.
pub(super) struct Sample {
    /// Sorted.
    pub live: Vec<Id>,
    /// The other recipients, some bystanders, and those who have left a roster.
    pub swept: Vec<Id>,
    /// For each of them, the places in the directory of the organizers who have them on a roster.
    pub organizers: HashMap<Id, Vec<usize>>,
}

impl Sample {
    /// Live phones are those that the workload names, then recipients at random, and then, if
    /// there are too few recipients, other members at random.
    pub fn draw(workload: &Workload, shared: &Shared) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(shared.seed);
        let mut enrolled: Vec<Id> = workload.rosters.values().flatten().copied().collect();
        sort_distinct(&mut enrolled);
        let named = (workload.sends.iter()).flat_map(|send| workload.recipients(send));
        let named: HashSet<Id> = named.copied().collect();
        let (mut recipients, mut others): (Vec<Id>, Vec<Id>) =
            enrolled.iter().partition(|member| named.contains(member));
        recipients.shuffle(&mut rng);
        others.shuffle(&mut rng);
        others.truncate(shared.phones.saturating_add(shared.bystanders));

        let wished = (workload.live.iter()).filter(|member| enrolled.binary_search(member).is_ok());
        let mut organizers: HashMap<Id, Vec<usize>> = HashMap::new();
        let mut live: Vec<Id> = (wished.chain(&recipients).chain(&others).copied())
            .filter(|member| organizers.insert(*member, Vec::new()).is_none())
            .collect();
        let mut swept = live.split_off(shared.phones.min(live.len()));
        live.sort_unstable();
        let left = || (workload.changes.iter()).filter(|one| one.change == ChangeKind::Left);
        let leavers = left().map(|one| one.member);
        swept.extend(leavers.filter(|member| organizers.insert(*member, Vec::new()).is_none()));
        for (organizer, (id, roster)) in workload.rosters.iter().enumerate() {
            let former = left().filter(|one| one.organizer == *id);
            for member in roster.iter().chain(former.map(|one| &one.member)) {
                (organizers.entry(*member)).and_modify(|theirs| theirs.push(organizer));
            }
        }
        Self {
            live,
            swept,
            organizers,
        }
    }

    /// Frees the memory of live phones that another process runs.
    pub fn forget_live(&mut self, is_elsewhere: impl Fn(&Id) -> bool) {
        for member in self.live.iter().filter(|it| is_elsewhere(it)) {
            self.organizers.remove(member);
        }
        self.organizers.shrink_to_fit();
    }

    pub fn is_live(&self, member: Id) -> bool {
        self.live.binary_search(&member).is_ok()
    }
}
