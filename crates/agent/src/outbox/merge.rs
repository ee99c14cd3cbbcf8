//! Merge fields: `{{name}}`, `{{id}}`, `{{groups}}` and `{{any field}}` in an alert's text.

use std::borrow::Cow;

use indexmap::{IndexMap, IndexSet};
use lantern_notification::{Fields, MAX_TEXT_BYTES, Piece};

use super::texts::shows_anything;
use crate::error::{Error, Result};
use crate::names::group_key;
use crate::roster::person::Person;

/// A text cut at its merge fields. There is one more literal than there are fields.
pub struct Template<'a> {
    pub literals: Vec<&'a str>,
    pub fields: Vec<&'a str>,
}

/// Why one person's text cannot be made.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfilled {
    #[error("no value for {{{{{0}}}}}")]
    NoValue(String),
    #[error("the text would be longer than {MAX_TEXT_BYTES} bytes")]
    TooLong,
}

impl<'a> Template<'a> {
    pub fn parse(text: &'a str) -> Result<Self> {
        let unclosed = || Error::Invalid("a merge field opens with {{ and never closes".into());
        let (mut literals, mut fields, mut rest) = (Vec::new(), Vec::new(), text);
        while let Some((before, after)) = rest.split_once("{{") {
            let (field, after) = after.split_once("}}").ok_or_else(unclosed)?;
            literals.push(before);
            fields.push(field.trim());
            rest = after;
        }
        literals.push(rest);
        Ok(Self { literals, fields })
    }

    /// Her value for each field. None is blank, and with the literals they fit a text and show something.
    pub fn values<'p>(&self, person: &'p Person) -> Result<Vec<Cow<'p, str>>, Unfilled> {
        let found =
            |field: &&str| value(person, field).ok_or_else(|| Unfilled::NoValue((*field).into()));
        let values: Vec<_> = self.fields.iter().map(found).collect::<Result<_, _>>()?;
        let pieces = values
            .iter()
            .map(|it| &**it)
            .chain(self.literals.iter().copied());
        if let Some(field) = self.fields.first()
            && !pieces.clone().any(shows_anything)
        {
            return Err(Unfilled::NoValue((*field).into()));
        }
        match pieces.map(str::len).sum::<usize>() <= MAX_TEXT_BYTES {
            true => Ok(values),
            false => Err(Unfilled::TooLong),
        }
    }

    /// The template as it is sent. A field that is used twice is sent once.
    pub fn pieces(&self) -> Vec<Piece<'a>> {
        let (mut pieces, mut known) = (vec![Piece::Text(self.literals[0])], IndexSet::new());
        for (field, literal) in self.fields.iter().zip(&self.literals[1..]) {
            pieces.extend([
                Piece::Field(known.insert_full(field).0),
                Piece::Text(literal),
            ]);
        }
        pieces
    }

    /// Her values for [`Self::pieces`]. `None` if she needs a whole text, or can have none.
    pub fn coded_values(&self, person: &Person) -> Option<Fields> {
        let values = IndexMap::<_, _>::from_iter(self.fields.iter().zip(self.values(person).ok()?));
        Fields::new(&Vec::from_iter(values.into_values()))
    }

    /// Values are never scanned for fields.
    pub fn fill(&self, person: &Person) -> Result<String, Unfilled> {
        let mut text = self.literals[0].to_owned();
        for (value, literal) in self.values(person)?.iter().zip(&self.literals[1..]) {
            text.extend([value, *literal]);
        }
        Ok(text)
    }
}

/// Whether a text that has it between braces has just that field there.
pub(super) fn can_stand_in_braces(name: &str) -> bool {
    Template::parse(&format!("{{{{{name}}}}}")).is_ok_and(|it| it.fields == [name])
}

/// Whether it is her name or her id, which no list gives a value that is meant for another alert.
pub(super) fn names_her(field: &str) -> bool {
    matches!(group_key(field).as_str(), "id" | "name")
}

/// `{{name}}` is always her name, whereas `{{Name}}` may be a field of hers. Likewise `{{id}}`.
pub(super) fn is_same_field(one: &str, other: &str) -> bool {
    let is_exact = |it| matches!(it, "id" | "name");
    one == other || !is_exact(one) && !is_exact(other) && group_key(one) == group_key(other)
}

/// For someone for whom an alert lacks a value, and who has this on the roster `today`.
pub(super) fn why_held(field: &str, today: Option<Cow<str>>) -> String {
    let lack = Unfilled::NoValue(field.into());
    match today {
        Some(value) => format!("{lack} in this alert, and {value:?} on the roster"),
        None => lack.to_string(),
    }
}

/// For someone whose value a list [has left behind](crate::roster::outdated).
pub(super) fn why_outdated(field: &str, value: &str) -> String {
    format!(
        "{{{{{field}}}}} is still {value:?}, since the import that gave others new values had none for them; change it, or import it again if it is right"
    )
}

/// In words, if she has another value `today`.
pub(super) fn difference(field: &str, then: &Person, today: &Person) -> Option<String> {
    let (then, today) = (value(then, field)?, value(today, field).unwrap_or_default());
    (then != today)
        .then(|| format!("{{{{{field}}}}} is {then:?} in this alert, and {today:?} on the roster"))
}

/// A name is tried as it is written, and then in any spelling. A blank is no value.
pub fn value<'p>(person: &'p Person, field: &str) -> Option<Cow<'p, str>> {
    let built_in = |name: &str| match name {
        "id" => Some(Cow::from(&person.id)),
        "name" => Some(Cow::from(&person.name)),
        _ => None,
    };
    let exact = built_in(field).or_else(|| person.fields.get(field).map(Cow::from));
    let found = exact.or_else(|| {
        let key = group_key(field);
        let groups = || Vec::from_iter(person.groups.iter().map(String::as_str)).join(", ");
        let field = person.fields.iter().find(|it| group_key(it.0) == key);
        (field.map(|(_, value)| value.into()))
            .or_else(|| built_in(&key))
            .or_else(|| (key == "groups").then(|| groups().into()))
    });
    found.filter(|it| !it.trim().is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(template: &str) -> Result<String, Unfilled> {
        let fields = [
            ("flat", "3B"),
            ("First name", "Ana"),
            ("blank", " "),
            ("unseen", "\u{200b}"),
            ("long", &"x".repeat(3000)),
        ];
        let ana = Person {
            id: "7".into(),
            name: "Ana {{id}}".into(),
            fields: fields.map(|(name, it)| (name.into(), it.into())).into(),
            groups: ["North".into(), "Stewards".into()].into(),
        };
        Template::parse(template).unwrap().fill(&ana)
    }

    #[test]
    fn fields_are_filled_once() {
        let text = fill("{{name}}, flat {{ flat }} ({{id}}) }}").unwrap();
        assert_eq!(text, "Ana {{id}}, flat 3B (7) }}");
    }

    #[test]
    fn any_column_is_found_in_any_spelling() {
        let text = fill("{{First name}} {{first  NAME}} {{Flat}} {{ID}} {{Groups}}").unwrap();
        assert_eq!(text, "Ana Ana 3B 7 North, Stewards");
    }

    #[test]
    fn a_text_that_would_show_nothing_is_not_made() {
        for template in ["{{unseen}}", "\u{feff}{{unseen}} {{unseen}}"] {
            assert_eq!(fill(template), Err(Unfilled::NoValue("unseen".into())));
        }
        assert_eq!(fill("{{unseen}}{{flat}}").unwrap(), "\u{200b}3B");
        assert_eq!(fill("Hi{{unseen}}").unwrap(), "Hi\u{200b}");
    }

    #[test]
    fn missing_unclosed_and_oversized_fields_are_errors() {
        assert_eq!(fill("{{floor}}"), Err(Unfilled::NoValue("floor".into())));
        assert_eq!(fill("{{blank}}"), Err(Unfilled::NoValue("blank".into())));
        assert_eq!(fill("{{long}}{{long}}"), Err(Unfilled::TooLong));
        assert!(Template::parse("{{name").is_err());
    }
}
