//! What a recipe adds to the rosters: standing groups, fields to merge, and a day's changes.

use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom, index};
use rand::{Rng, RngExt, distr::SampleString};

use super::{Change, ChangeKind, Fields, Id, LANGUAGE, Workload, sort_distinct};

/// What a merged text begins and ends with.
pub(crate) const GREETING: &str = "{{name}}, flat {{flat}}: ";
pub(crate) const CLOSING: &str = " Your code: {{code}}";

pub(crate) const LANGUAGES: [&str; 2] = ["first", "second"];

const GIVEN_NAMES: &str = "Ada Bashir Chen Dolores Émile Fatima Grzegorz Hana Ibrahim Jun \
    Kwame Ludmila María-José Nnamdi Olena Priya 秀英 Дмитрий محمد अनीता";
const FAMILY_NAMES: &str = "Okafor Nguyen García Haddad Kowalczyk Li O'Brien Petrova Rahman \
    Santos Tesfaye Underwood Villanueva Wójcik Xu Yılmaz 王 Иванова الخطيب शर्मा";

impl Workload {
    /// Each organizer's first send goes to a standing group, and the rest of her roster is in
    /// others of that size, so the groups do not tell which will be sent to.
    pub(crate) fn add_groups(&mut self, rng: &mut impl Rng) {
        for (&organizer, roster) in &self.rosters {
            let send = self.sends.iter().find(|send| send.organizer == organizer);
            let sent_to = send.map_or(&[][..], |send| self.recipients(send));
            let mut rest = roster.clone();
            rest.retain(|member| sent_to.binary_search(member).is_err());
            rest.shuffle(rng);
            let size = sent_to.len().max(roster.len() * 3 / 10).max(1);
            let mut groups: Vec<Vec<Id>> = rest.chunks(size).map(Vec::from).collect();
            groups.extend((!sent_to.is_empty()).then(|| sent_to.to_vec()));
            groups.iter_mut().for_each(sort_distinct);
            groups.shuffle(rng);
            let named = (0..).map(|number: u32| number.to_string()).zip(groups);
            self.groups.insert(organizer, named.collect());
        }
    }

    /// Each group that one of the first `surge` sends goes to becomes two, which share a tenth of it.
    /// Others of the roster join them, and are left out of the send.
    pub(crate) fn split_groups(&mut self, surge: usize, left_out: usize, rng: &mut impl Rng) {
        for number in 0..surge {
            let send = &self.sends[number];
            let mut members = self.recipients(send).to_vec();
            let roster = self.roster(send.organizer).iter().copied();
            let others = roster.filter(|it| members.binary_search(it).is_err());
            let others = others.sample(rng, left_out);
            let groups = self.groups.entry(send.organizer).or_default();
            let Some((name, _)) = groups.extract_if(.., |_, it| *it == members).next() else {
                continue;
            };
            members.extend(others);
            members.shuffle(rng);
            let own = members.len() * 9 / 20;
            for (suffix, half) in [
                ("a", &members[own..]),
                ("b", &members[..members.len() - own]),
            ] {
                let (name, mut half) = (format!("{name}{suffix}"), half.to_vec());
                sort_distinct(&mut half);
                groups.insert(name.clone(), half);
                self.sends[number].groups.push(name);
            }
        }
    }

    pub(crate) fn add_languages(&mut self, second_percent: u8, rng: &mut impl Rng) {
        for (&organizer, roster) in &self.rosters {
            for &member in roster {
                let hers = LANGUAGES[usize::from(rng.random_ratio(second_percent.into(), 100))];
                let fields = self.fields.entry((organizer, member)).or_default();
                fields.insert(LANGUAGE.into(), hers.into());
            }
        }
    }

    /// A name, a flat and a random code for each recipient of a merged text.
    pub(crate) fn add_fields(&mut self, rng: &mut impl Rng) {
        let names = [GIVEN_NAMES, FAMILY_NAMES].map(|all| all.split(' ').collect::<Vec<_>>());
        let mut fields = std::mem::take(&mut self.fields);
        for send in self.sends.iter().filter(|send| send.merge) {
            for &member in self.recipients(send) {
                let name = (names.each_ref()).map(|all| *all.choose(rng).expect("there are names"));
                let (floor, door) = (rng.random_range(1..=30), rng.random_range('A'..='K'));
                let code = rand::distr::Alphanumeric.sample_string(rng, 8);
                let values = [name.join(" "), format!("{floor}{door}"), code];
                let named = ["name", "flat", "code"].map(String::from).into_iter();
                fields.insert(
                    (send.organizer, member),
                    Fields::from_iter(named.zip(values)),
                );
            }
        }
        self.fields = fields;
    }

    /// This fraction of each roster changed: a third joined, a third have new phones, and a third as
    /// many have left, whose ids start at `unused`.
    pub(crate) fn add_changes(&mut self, fraction: f64, mut unused: Id, rng: &mut impl Rng) {
        for (&organizer, roster) in &self.rosters {
            let count = (roster.len() as f64 * fraction + rng.random::<f64>()) as usize;
            for place in index::sample(rng, roster.len(), count.min(roster.len())) {
                let kinds = [ChangeKind::Joined, ChangeKind::NewPhone, ChangeKind::Left];
                let mut change = Change {
                    organizer,
                    member: roster[place],
                    change: *kinds.choose(rng).expect("there are kinds"),
                    groups: Vec::new(),
                };
                if change.change == ChangeKind::Left {
                    let groups = self.groups_of(organizer, change.member);
                    change.groups = groups.map(String::from).collect();
                    change.member = unused;
                    unused += 1;
                }
                self.changes.push(change);
            }
        }
    }
}
