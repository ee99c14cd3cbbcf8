//! What an alert needs of the roster, and so what a change to the roster is held against.

use std::collections::BTreeSet;

use super::alert::State;
use super::audience::Audience;
use super::checker::Checker;
use super::merge::Template;
use super::stored::Stored;
use super::texts::Texts;
use crate::error::{NamedBy, Naming, Result};
use crate::roster::departures::Watched;
use crate::roster::naming::{Name, Names};
use crate::store::unless_damaged;

impl Names for Audience {
    fn names(&mut self) -> Vec<Name<'_>> {
        match self {
            Self::Group(name) => vec![Name::Group(name)],
            Self::Mix(mix) => {
                let groups = mix.groups.iter_mut().chain(&mut mix.except_groups);
                let only = mix.only.iter_mut();
                let only =
                    only.map(|it| Name::Values(&mut it.field, it.values.iter_mut().collect()));
                groups.map(Name::Group).chain(only).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl Names for Texts {
    fn names(&mut self) -> Vec<Name<'_>> {
        let values = self.variants.iter_mut().flat_map(|it| &mut it.values);
        vec![Name::Values(&mut self.field, values.collect())]
    }
}

/// All that decides who gets it, and which of its texts.
impl Names for Stored {
    fn names(&mut self) -> Vec<Name<'_>> {
        let mut names = self.to.names();
        names.extend(self.texts.iter_mut().flat_map(Texts::names));
        names
    }
}

impl Stored {
    /// Whether it has yet to look anything up.
    pub(super) fn is_watching(&self) -> bool {
        self.state() == State::Scheduled
            && (self.to.groups().next().is_some() || !self.fields().is_empty())
    }

    /// The fields whose indexes are needed to say how it would go.
    pub(super) fn fields(&self) -> BTreeSet<&str> {
        let filters = self.to.filters().iter().map(|it| &*it.field);
        (filters.chain(self.texts.iter().map(|it| &*it.field))).collect()
    }

    /// The fields that its texts merge, in each spelling.
    pub fn merged_fields(&self) -> BTreeSet<&str> {
        let templates = self
            .all_texts()
            .filter(|_| self.merge)
            .flat_map(Template::parse);
        templates.flat_map(|it| it.fields).collect()
    }

    fn naming(&self) -> Naming {
        let (id, text, send_ms) = (self.id, format!("{:.100}", self.text), self.send_ms);
        Naming { id, text, send_ms }
    }
}

impl Checker<'_> {
    pub fn watched(&self) -> Result<Watched> {
        let mut watched = Watched::default();
        for number in &self.outbox.watching {
            let Some(mut alert) = unless_damaged(self.outbox.read(self.store, number))? else {
                continue;
            };
            let naming = alert.naming();
            watched.add(&mut alert, NamedBy::Alert, Some(naming));
        }
        Ok(watched)
    }
}
