//! Keeping a first or last name from disagreeing with the name that it is a part of.

use super::headings::{NameHeading, name_heading};
use super::names::{group_key, is_within, look_different};
use super::person::Person;
use crate::error::Error;

/// Fails if an edit gives someone a first or last name that her name contradicts, as when two people
/// each change one of them. A part that has always differed, such as a nickname, is her own.
pub(super) fn check_name_parts(before: &Person, after: &Person) -> Result<(), Error> {
    let is_in = |part: &str, name: &str| name.contains(part) || is_within(part, name);
    if before.name.is_empty() || after.name.is_empty() {
        return Ok(());
    }
    let is_kept_in_parts = parts(after).any(|(_, _, value)| is_in(value, &after.name));
    for (heading, field, value) in parts(after) {
        let is_contradicted = match parts(before).find(|it| group_key(it.1) == group_key(field)) {
            Some((_, _, old)) => look_different(old, value) && is_in(old, &before.name),
            // A name of one word may lack this part, and a first name alone may be for greetings.
            None => after.name.contains(' ') && (heading == NameHeading::Last || is_kept_in_parts),
        };
        if is_contradicted && !is_in(value, &after.name) && !is_within(&after.name, value) {
            return Err(Error::Invalid(format!(
                "{:?} cannot have {value:?} under {field:?} and the name {:?}; change them so that they agree",
                after.id, after.name
            )));
        }
    }
    Ok(())
}

/// Her first and last names, each with its field.
fn parts(person: &Person) -> impl Iterator<Item = (NameHeading, &str, &str)> {
    person.fields.iter().filter_map(|(field, value)| {
        let heading = name_heading(field).filter(|it| *it <= NameHeading::Last)?;
        Some((heading, field.as_str(), value.trim())).filter(|it| !it.2.is_empty())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A name, a first name and a last name, with strokes between.
    fn person(words: &str) -> Person {
        let mut words = words.split('/').map(String::from);
        Person {
            name: words.next().unwrap(),
            fields: (["First name".into(), "Surname".into()]
                .into_iter()
                .zip(words))
            .collect(),
            ..Person::with_id("7".into())
        }
    }

    #[test]
    fn a_new_part_must_be_in_the_name() {
        for (before, after, is_sound) in [
            ("Ana Kim/Ana/", "Ana Kim/Ana/Wu", false),
            ("Ana Kim//", "Ana Kim//Wu", false),
            ("Di Lee//Lee", "Di Lee/Nora/Lee", false),
            ("Ana Lee/Ana/Lee", "Ana Kim/Ana/Wu", false),
            ("Ana Lee/Ana/Lee", "Ana Wu/Ana/Wu", true),
            ("Ana Kim/Ana/", "Ana Kim/Ana/kim", true),
            ("Ana//", "Ana//Ruiz", true),
            ("Robert Smith//", "Robert Smith/Bob/", true),
            ("Robert Smith/Bob/Smith", "Robert Smith/Rob/Smith", true),
            ("//", "Robert Smith/Bob/Smith", true),
        ] {
            let outcome = check_name_parts(&person(before), &person(after));
            assert_eq!(outcome.is_ok(), is_sound, "{before} to {after}");
        }
    }
}
