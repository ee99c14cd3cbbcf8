//! Inviting many people at once, each beside the details that a mail merge needs.

use std::collections::HashSet;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::invitations::Prints;
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::outbox::merge;
use crate::roster::person::check_label;
use crate::{Error, PeopleQuery, Result, group_key};

/// The heading of the last column, which has each person's link.
pub const INVITATION_HEADING: &str = "Lantern invitation";
const MOST_COLUMNS: usize = 250;
/// People whom one step invites: about twenty milliseconds' work.
const SLICE: usize = 200;

/// Whom to invite, of those who have neither enrolled nor opted out, and what to say of each.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MailMerge {
    /// Each as a merge field names it: `id`, `name`, `groups` or a field.
    pub columns: Vec<String>,
    pub search: Option<String>,
    pub group: Option<String>,
    /// Only those who have no invitation yet.
    pub not_invited: bool,
    /// Withdraws unanswered invitations, which would otherwise be given again.
    pub renew: bool,
}

impl MailMerge {
    /// Those whom it may be for, before any search. It fails if the request is wrong, and changes nothing.
    pub(crate) fn candidates(&self, books: &Books) -> Result<RoaringBitmap> {
        books.check_may_send(books.clock.wall_ms())?;
        self.check_columns(books)?;
        books.roster.filtered(&PeopleQuery {
            group: self.group.clone(),
            enrolled: Some(false),
            opted_out: Some(false),
            invited: self.not_invited.then_some(false),
            ..PeopleQuery::default()
        })
    }

    fn check_columns(&self, books: &Books) -> Result<()> {
        if !(1..=MOST_COLUMNS).contains(&self.columns.len()) {
            let reason = format!("pick 1 to {MOST_COLUMNS} columns to go beside the links");
            return Err(Error::Invalid(reason));
        }
        let built_in = ["id", "name", "groups"].map(String::from);
        let known = books.roster.fields().into_iter().chain(built_in);
        let known = HashSet::<_>::from_iter(known.map(|it| group_key(&it)));
        let mut taken = HashSet::from([group_key(INVITATION_HEADING)]);
        for column in &self.columns {
            check_label("a column's name", column)?;
            let key = group_key(column);
            let reason = if !known.contains(&key) && books.roster.roles.find(column).is_none() {
                format!("nobody on the roster has the field {column:?}")
            } else if !taken.insert(key) {
                format!("there would be two columns called {column:?}")
            } else {
                continue;
            };
            return Err(Error::Invalid(reason));
        }
        Ok(())
    }

    /// Invites the first few of `rest` and takes them out of it. Returns their rows.
    pub(crate) fn step(
        &self,
        (dispatch, books): (&mut Dispatch, &mut Books),
        prints: &mut Prints,
        rest: &mut RoaringBitmap,
    ) -> Result<Vec<Vec<String>>> {
        let slice = RoaringBitmap::from_iter(rest.iter().take(SLICE));
        *rest -= &slice;
        let (roster, search) = (&books.roster, self.search.as_deref());
        // Some may have joined or opted out since it began.
        let waiting = roster.willing_among(&slice) - roster.enrolled();
        let (mut ids, mut rows) = (Vec::new(), Vec::new());
        for person in roster.found_among(&books.store, &waiting, search)? {
            let person = roster.roles.expand(person);
            let cell = |it: &String| merge::value(&person, it).unwrap_or_default().into_owned();
            rows.push(Vec::from_iter(self.columns.iter().map(cell)));
            ids.push(person.id);
        }
        if !ids.is_empty() {
            let invited = prints.hand_out(dispatch, books, ids, self.renew)?;
            (rows.iter_mut().zip(invited)).for_each(|(row, it)| row.push(it.invitation));
        }
        Ok(rows)
    }
}
