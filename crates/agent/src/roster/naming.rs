//! The groups, fields and values by which scheduled alerts, rules and tokens choose people.
//!
//! Each says what it [`Names`], and no more. A renaming rewrites those names in the write that commits it, and a
//! change that takes one from people is [asked about](super::departures).

use super::renamings::Renamings;
use super::roles::Roles;

pub enum Name<'a> {
    Group(&'a mut String),
    /// Whatever its values are.
    Field(&'a mut String),
    /// A field, and those of its values that matter.
    Values(&'a mut String, Vec<&'a mut String>),
}

pub trait Names {
    fn names(&mut self) -> Vec<Name<'_>>;

    /// Takes the new names.
    fn follow(&mut self, renamings: &Renamings, roles: &Roles) {
        let replace = |name: &mut String, new: Option<&String>| {
            new.inspect(|it| name.clone_from(it));
        };
        for name in self.names() {
            match name {
                Name::Group(group) => replace(group, renamings.group(group)),
                Name::Field(field) => replace(field, renamings.field(field)),
                Name::Values(field, values) => {
                    replace(field, renamings.field(field));
                    for value in values {
                        replace(value, renamings.value(roles, field, value));
                    }
                }
            }
        }
    }
}
