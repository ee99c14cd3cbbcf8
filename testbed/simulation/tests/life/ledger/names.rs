//! What an organizer calls things today. The rest of the ledger knows the things, whatever their names.

use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Thing {
    Group(&'static str),
    CodeField,
    LanguageField,
    Spanish,
}

#[derive(Clone, Default)]
pub struct Names {
    /// Oldest first, each with its new name.
    pub renamings: Vec<(Thing, String)>,
    /// Further columns, each with the value that everyone has. They mean nothing.
    pub columns: BTreeMap<String, String>,
}

impl Names {
    pub fn of(&self, thing: Thing) -> String {
        let last = self.renamings.iter().rfind(|it| it.0 == thing);
        let first = match thing {
            Thing::Group(group) => group,
            Thing::CodeField => "Code",
            Thing::LanguageField => "Language",
            Thing::Spanish => "Spanish",
        };
        last.map_or(first, |it| &it.1).into()
    }
}
