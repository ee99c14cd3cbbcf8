//! What an alert needs of the roster, and so what a change to the roster is held against.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::alert::State;
use super::checker::Checker;
use super::merge::Template;
use super::stored::Stored;
use crate::error::{Naming, Result};
use crate::roster::departures::Watched;
use crate::store::unless_damaged;

enum Need<'a> {
    /// It takes the group in, or leaves it out.
    Group(&'a str),
    /// A field's value decides who gets it, or which text.
    Value(&'a str, &'a str),
}

impl Stored {
    /// All that decides who gets it, and which of its texts.
    fn needs(&self) -> impl Iterator<Item = Need<'_>> {
        let filters = self.to.filters().iter().map(|it| (&it.field, &it.values));
        let variants = (self.texts.iter())
            .flat_map(|texts| texts.variants.iter().map(|it| (&texts.field, &it.values)));
        let values = (filters.chain(variants))
            .flat_map(|(field, values)| values.iter().map(|it| Need::Value(field, it)));
        self.to.groups().map(|it| Need::Group(it)).chain(values)
    }

    /// Whether it has yet to look anything up.
    pub(super) fn is_watching(&self) -> bool {
        self.state() == State::Scheduled && self.needs().next().is_some()
    }

    /// The fields whose indexes are needed to say how it would go.
    pub(super) fn fields(&self) -> BTreeSet<&str> {
        let field = |need| match need {
            Need::Group(_) => None,
            Need::Value(field, _) => Some(field),
        };
        self.needs().filter_map(field).collect()
    }

    /// The fields that its texts merge, in each spelling.
    pub fn merged_fields(&self) -> BTreeSet<&str> {
        let templates = self
            .all_texts()
            .filter(|_| self.merge)
            .flat_map(Template::parse);
        templates.flat_map(|it| it.fields).collect()
    }

    fn naming(&self) -> Arc<Naming> {
        let (id, text, send_ms) = (self.id, format!("{:.100}", self.text), self.send_ms);
        Arc::new(Naming { id, text, send_ms })
    }
}

impl Checker<'_> {
    pub fn watched(&self) -> Result<Watched> {
        let mut watched = Watched::default();
        for number in &self.outbox.watching {
            let Some(alert) = unless_damaged(self.outbox.read(self.store, number))? else {
                continue;
            };
            let naming = alert.naming();
            for need in alert.needs() {
                match need {
                    Need::Group(name) => watched.add_group(name, &naming),
                    Need::Value(field, value) => watched.add_value(field, value, &naming),
                }
            }
        }
        Ok(watched)
    }
}
