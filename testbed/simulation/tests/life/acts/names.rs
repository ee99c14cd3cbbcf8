//! Lists that rename groups, fields and languages, or bring a new column.

use lantern_agent::{Answer, Change};
use rand::seq::{IndexedRandom, IteratorRandom};

use super::people::{GROUPS, import_answering, person};
use crate::ledger::{Aim, Entry, Names, Thing};
use crate::life::Life;

impl Life {
    /// She imports a list with the new name, and says what it stands for only if she is asked.
    pub fn rename(&mut self) -> Option<()> {
        let organizer = self.organizer()?;
        self.note_starts(organizer);
        let group = Thing::Group(GROUPS.choose(&mut self.rng)?);
        let things = [
            group,
            group,
            group,
            Thing::CodeField,
            Thing::LanguageField,
            Thing::Spanish,
        ];
        let thing = *things.choose(&mut self.rng)?;
        let mut names = self.ledger.names(organizer).clone();
        let (old, new) = (names.of(thing), self.new_name(&names, thing)?);
        let answer = renaming(&names, thing, &new);
        names.renamings.push((thing, new.clone()));
        let mut list = self.ledger.roster(organizer).clone();
        let holders = Vec::from_iter(list.iter().filter(|it| has(it.1, thing)).map(|it| *it.0));
        (holders.len() > 1).then_some(())?;
        let is_named = self.is_named_for_good(organizer, thing);
        // A renaming is for everyone, even one whom the list lacks.
        if is_named && self.chance(0.5) {
            list.remove(holders.choose(&mut self.rng)?);
        }
        self.tell(
            "rename",
            format!("organizer {organizer}'s {old} becomes {new}"),
        );
        let changes = Vec::from_iter(list.values().map(|it| Change::Put(person(it, &names))));
        // Nothing asks about a field that only finished alerts have merged, so she says that by herself.
        let is_taken = thing != Thing::CodeField
            && (self.call(organizer, |it| {
                import_answering(it, changes.clone(), Vec::new())
            }))
            .is_ok();
        assert!(
            !(is_taken && is_named),
            "nothing asks about {old}, which a rule or a token names"
        );
        if !is_taken {
            self.call(organizer, |it| import_answering(it, changes, vec![answer]))
                .expect("the renaming is taken");
        }
        *self.ledger.names(organizer) = names;
        Some(())
    }

    /// She gives Spanish the code of English by a slip, and puts that right. No text may change its readers.
    pub(super) fn misname_spanish(&mut self, organizer: usize) {
        let mut roster = self.ledger.roster(organizer).values();
        if !roster.any(|it| has(it, Thing::Spanish)) {
            return;
        }
        self.tell(
            "slip",
            format!("organizer {organizer} calls Spanish en for a moment"),
        );
        let mut names = self.ledger.names(organizer).clone();
        for new in ["en".into(), names.of(Thing::Spanish)] {
            let answer = renaming(&names, Thing::Spanish, &new);
            self.call(organizer, |it| {
                import_answering(it, Vec::new(), vec![answer])
            })
            .expect("the renaming is taken");
            names.renamings.push((Thing::Spanish, new));
        }
    }

    /// Its name suggests languages, but members keep theirs.
    pub fn add_column(&mut self) -> Option<()> {
        let organizer = self.organizer()?;
        self.note_starts(organizer);
        let column = *["Home language", "Slang", "Language class"].choose(&mut self.rng)?;
        self.tell("new column", format!("organizer {organizer}'s {column}"));
        let names = self.ledger.names(organizer);
        names.columns.insert(column.into(), "Tagalog".into());
        let (names, list) = (names.clone(), self.ledger.roster(organizer).values());
        let changes = list.map(|it| Change::Put(person(it, &names))).collect();
        self.apply(organizer, changes);
        Some(())
    }

    /// Those that a restore has undone.
    pub(super) fn redo_renamings(&mut self, organizer: usize, mut then: Names) {
        let since = self.ledger.names(organizer).renamings[then.renamings.len()..].to_vec();
        for (thing, new) in since {
            let answer = renaming(&then, thing, &new);
            self.call(organizer, |it| {
                import_answering(it, Vec::new(), vec![answer])
            })
            .expect("the renaming is taken again");
            then.renamings.push((thing, new));
        }
    }

    /// By a rule or a token.
    fn is_named_for_good(&self, organizer: usize, thing: Thing) -> bool {
        let rule = self.ledger.followers.get(&organizer);
        match thing {
            Thing::Group(group) => {
                rule.is_some_and(|it| matches!(it.aim, Aim::Group(hers) if hers == group))
                    || self
                        .scripts
                        .get(&organizer)
                        .is_some_and(|it| it.group == group)
            }
            Thing::LanguageField => rule.is_some(),
            Thing::CodeField | Thing::Spanish => false,
        }
    }

    /// A group may get a name that the other has given up.
    fn new_name(&mut self, names: &Names, thing: Thing) -> Option<String> {
        let serial = self.next();
        let choices = match thing {
            Thing::Group(_) => vec![
                format!("Block {serial}"),
                GROUPS[0].into(),
                GROUPS[1].into(),
            ],
            Thing::CodeField => vec![format!("Ballot {serial}")],
            Thing::LanguageField => vec!["Language".into(), "Idioma".into()],
            Thing::Spanish => vec!["Spanish".into(), "es".into(), "Español".into()],
        };
        let taken =
            [thing, Thing::Group(GROUPS[0]), Thing::Group(GROUPS[1])].map(|it| names.of(it));
        let free = choices.into_iter().filter(|it| !taken.contains(it));
        free.choose(&mut self.rng)
    }
}

pub fn renaming(names: &Names, thing: Thing, new: &str) -> Answer {
    let mut answer = Answer {
        renamed_to: Some(new.into()),
        ..Answer::default()
    };
    let old = Some(names.of(thing));
    match thing {
        Thing::Group(_) => answer.group = old,
        Thing::CodeField | Thing::LanguageField => answer.field = old,
        Thing::Spanish => {
            (answer.field, answer.value) = (Some(names.of(Thing::LanguageField)), old)
        }
    }
    answer
}

fn has(entry: &Entry, thing: Thing) -> bool {
    match thing {
        Thing::Group(group) => entry.group == group,
        Thing::CodeField => true,
        Thing::LanguageField => entry.reads_spanish.is_some(),
        Thing::Spanish => entry.reads_spanish == Some(true),
    }
}
