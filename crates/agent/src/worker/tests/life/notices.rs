//! What phones are told of their people. The notice with the highest serial must be the last word.

use lantern_notification::Notice::Enrolled;

use super::*;

/// By the label of each phone.
#[derive(Default)]
pub struct Words {
    /// The name of each person who has a phone, as of the last act.
    enrolled: BTreeMap<String, String>,
    /// The name that it must end up with, or `None` for an end.
    owed: BTreeMap<String, Option<String>>,
}

impl Life {
    fn enrolled(&self) -> BTreeMap<String, String> {
        let tenants = self.model.tenants.values();
        (tenants.filter_map(|it| Some((it.phone.clone()?, it.person.name.clone())))).collect()
    }

    /// Nothing is owed to pairs that were made by hand.
    pub(super) fn owe_no_notices(&mut self) {
        self.words = Words {
            enrolled: self.enrolled(),
            owed: BTreeMap::new(),
        };
    }

    /// A store that has gone back owes a word to each phone that it still knows, and to no other.
    pub(super) fn owe_notices_anew(&mut self) {
        self.words = Words::default();
        self.note_owed_notices();
    }

    pub(super) fn note_owed_notices(&mut self) {
        let now = self.enrolled();
        let before = std::mem::replace(&mut self.words.enrolled, now.clone());
        for label in before.keys().chain(now.keys()) {
            if before.get(label) != now.get(label) {
                self.words
                    .owed
                    .insert(label.clone(), now.get(label).cloned());
            }
        }
    }

    pub(super) fn judge_notices(&mut self) {
        self.bench.drain();
        for (label, word) in std::mem::take(&mut self.words.owed) {
            let notices = self.bench.phones[&label].notices.iter();
            let highest = notices.max_by_key(|it| it.standing.unwrap().serial);
            let said = highest.map(|it| (it.notice == Some(Enrolled)).then(|| it.text.clone()));
            if said != Some(word.clone()) {
                self.require(false, "a phone's highest notice was not the last word");
                self.tell(format!("that was {said:?} for {word:?} on {label}"));
            }
        }
        let mut ids = BTreeSet::new();
        for (label, phone) in &self.bench.phones {
            let hers = phone.notices.iter().map(|it| it.standing.unwrap().person);
            ids.extend(hers.map(|id| (self.facts.owners[label], id)));
        }
        let humans = BTreeSet::from_iter(ids.iter().map(|it| it.0)).len();
        let distinct = BTreeSet::from_iter(ids.iter().map(|it| it.1)).len();
        self.require(
            [humans, distinct] == [ids.len(); 2],
            "people and their ids did not pair off",
        );
    }
}
