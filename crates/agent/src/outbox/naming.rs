//! The groups, fields and values that an alert names, and giving them their new names.

use std::collections::BTreeSet;

use super::alert::{Draft, State};
use super::audience::Audience;
use super::checker::Checker;
use super::merge::{Template, can_stand_in_braces};
use super::stored::Stored;
use super::texts::{Texts, check_text};
use crate::error::{Error, Result};
use crate::group_key;
use crate::roster::naming::Names;
use crate::roster::renamings::Renamings;
use crate::roster::roles::Roles;

impl Audience {
    /// Those that it takes in, and those that it leaves out.
    pub(super) fn groups(&self) -> impl Iterator<Item = &String> {
        let [taken_in, left_out]: [&[String]; 2] = match self {
            Self::Group(name) => [std::slice::from_ref(name), &[]],
            Self::Mix(mix) => [&mix.groups, &mix.except_groups],
            _ => [&[], &[]],
        };
        taken_in.iter().chain(left_out)
    }

    /// Two names may have become one.
    fn drop_repeats(&mut self) {
        if let Self::Mix(mix) = self {
            for names in [&mut mix.groups, &mut mix.except_groups] {
                let mut seen = BTreeSet::new();
                names.retain(|it| seen.insert(group_key(it)));
            }
            mix.only.dedup();
        }
    }
}

impl Stored {
    /// The same alert under the new names, or `None` if they leave it as it is. One that has started needs
    /// no change, since its snapshot knows its fields by both names.
    pub fn under(&self, renamings: &Renamings, roles: &Roles) -> Result<Option<Self>> {
        if self.state() != State::Scheduled {
            return Ok(None);
        }
        let mut new = self.clone();
        let variants = new.texts.iter_mut().flat_map(|it| &mut it.variants);
        let texts = variants.map(|it| &mut it.text).chain([&mut new.text]);
        for text in texts.filter(|_| self.merge) {
            *text = with_new_fields(text, renamings);
        }
        let is_reworded = !new.all_texts().eq(self.all_texts());
        new.follow(renamings, roles);
        new.to.drop_repeats();
        new.left_out.follow(renamings);
        new.keep_values(self.texts.as_ref());
        new.pass_on_as(self.names_passed_on());
        let checked = (new.texts.iter().try_for_each(Texts::check_limits))
            .and_then(|()| check_text("the text", &new.text))
            .and_then(|()| new.check_mark());
        checked.map_err(|why| {
            let id = self.id;
            Error::Conflict(format!(
                "that renaming would spoil the scheduled alert {id}, in which {why}; edit it first"
            ))
        })?;
        let is_same =
            (&new.to, &new.texts, &new.left_out) == (&self.to, &self.texts, &self.left_out);
        Ok((is_reworded || !is_same).then_some(new))
    }
}

impl Checker<'_> {
    /// A draft may be older than a renaming.
    pub(super) fn by_todays_names(&self, to: &Audience) -> Audience {
        let mut to = to.clone();
        to.follow(&self.roster.renamings, &self.roster.roles);
        to
    }

    pub(super) fn texts_of(&self, draft: &Draft) -> Option<Texts> {
        let mut texts = draft.texts.clone().filter(|it| !it.variants.is_empty())?;
        texts.follow(&self.roster.renamings, &self.roster.roles);
        (texts.variants.iter_mut()).for_each(|it| it.text = self.text_of(draft, &it.text));
        Some(texts)
    }

    /// One of the draft's texts, with today's names for its fields.
    pub(super) fn text_of(&self, draft: &Draft, text: &str) -> String {
        match draft.merge {
            true => with_new_fields(text, &self.roster.renamings),
            false => text.into(),
        }
    }
}

/// Its words stay as they are, whatever the new names have in them.
fn with_new_fields(text: &str, renamings: &Renamings) -> String {
    let is_renamed = |it: &Template| it.fields.iter().any(|it| renamings.field(it).is_some());
    let Some(Template { literals, fields }) = Template::parse(text).ok().filter(is_renamed) else {
        return text.into();
    };
    let piece = |(field, literal): (&&str, &&str)| {
        let new = renamings.field(field).filter(|it| can_stand_in_braces(it));
        let field = new.map_or(*field, |it| it);
        format!("{{{{{field}}}}}{literal}")
    };
    let rest = fields.iter().zip(&literals[1..]).map(piece);
    [literals[0].to_owned()].into_iter().chain(rest).collect()
}
