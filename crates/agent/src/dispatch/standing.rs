//! Which audiences get keys. That follows the roster alone, and never an alert.
//!
//! They are everyone, the largest groups, and each of those by language, since a cohort's record shows
//! one text to all of it. For that reason following agents are an audience apart, and are in no other.

use std::collections::BTreeSet;
use std::sync::Arc;

use lantern_notification::MAX_HELD_KEYS;
use roaring::RoaringBitmap;

use crate::cohorts::Label;
use crate::roster::Roster;
use crate::store::Store;
use crate::{Result, Tally, value_key};

/// Audiences get keys until people are in this many cohorts each on average.
const MOST_AUDIENCES_EACH: u64 = 8;
/// The commonest, counting a blank as one.
const MOST_LANGUAGES: usize = 8;

#[derive(Clone, Default)]
pub(super) struct Standing {
    /// `None` for everyone.
    group: Option<String>,
    language: Option<Language>,
    is_followers: bool,
}

#[derive(Clone)]
struct Language {
    field: String,
    value: String,
    /// Those whose phones would have no room for a second key for each of their groups.
    crowded: Arc<RoaringBitmap>,
}

impl Standing {
    /// Those of it who have enrolled.
    pub fn people(&self, roster: &Roster, store: &Store) -> Result<RoaringBitmap> {
        if self.is_followers {
            return Ok(roster.followers().clone());
        }
        let people = match &self.group {
            Some(name) => (roster.group(name).map(|it| it & roster.enrolled())).unwrap_or_default(),
            None => roster.enrolled().clone(),
        };
        let people = people - roster.followers();
        let Some(it) = &self.language else {
            return Ok(people);
        };
        let readers = roster.holders(store, &it.field, std::slice::from_ref(&it.value))?;
        Ok((people & readers) - &*it.crowded)
    }

    /// No group's name has a control character.
    fn name(&self) -> String {
        if self.is_followers {
            return "\x01".into();
        }
        let language = self
            .language
            .as_ref()
            .map(|it| format!("\0{}", value_key(&it.value)));
        self.group.clone().unwrap_or_default() + &language.unwrap_or_default()
    }
}

/// `None` while there is more of the roster to read. A label is a keyed hash of the audience's name,
/// unless that is taken.
pub(super) fn audiences(roster: &Roster, store: &Store) -> Result<Option<Vec<(Label, Standing)>>> {
    let field = roster.language_field();
    if let Some(field) = &field
        && !roster.index_ahead(store, field)?
    {
        return Ok(None);
    }
    let everyone = roster.enrolled().len();
    let mut groups = roster.groups();
    groups.retain(|group| (2..everyone).contains(&group.enrolled));
    groups.sort_by_key(|group| std::cmp::Reverse(group.enrolled));
    let groups = groups.into_iter().map(|it| (Some(it.name), it.enrolled));
    let mut memberships = 0;
    let mut fits = |(_, people): &(Option<String>, u64)| {
        memberships += people;
        memberships <= MOST_AUDIENCES_EACH * everyone
    };
    let whole = [(None, everyone)].into_iter().chain(groups);
    let whole = Vec::from_iter(
        whole
            .take(usize::from(Label::MAX) / 2)
            .take_while(&mut fits),
    );
    let languages = match field {
        Some(field) => languages(roster, store, &field, &whole)?,
        None => Vec::new(),
    };
    let split = whole
        .iter()
        .take(usize::from(Label::MAX) / 2 / MOST_LANGUAGES);
    let split = (split.take_while(|it| fits(it))).flat_map(|it| {
        languages
            .iter()
            .map(|language| (&it.0, Some(language.clone())))
    });
    let mut taken = BTreeSet::new();
    let labelled = |audience: Standing| {
        let tag = store.tag("audience", audience.name().as_bytes());
        let mut label = Label::from_be_bytes([tag[0], tag[1]]);
        while !taken.insert(label) {
            label = label.wrapping_add(1);
        }
        (label, audience)
    };
    let all = whole.iter().map(|it| (&it.0, None)).chain(split);
    let all = all.map(|(group, language)| Standing {
        group: group.clone(),
        language,
        is_followers: false,
    });
    let followers = (!roster.followers().is_empty()).then(|| Standing {
        is_followers: true,
        ..Standing::default()
    });
    Ok(Some(all.chain(followers).map(labelled).collect()))
}

/// None if all have the same.
fn languages(
    roster: &Roster,
    store: &Store,
    field: &str,
    keyed: &[(Option<String>, u64)],
) -> Result<Vec<Language>> {
    let mut values = roster.tally(store, field, roster.enrolled(), MOST_LANGUAGES)?;
    values.retain(|it| it.people < roster.enrolled().len());
    let (mut counts, mut crowded) = (vec![1u16; roster.end() as usize], RoaringBitmap::new());
    let groups = keyed
        .iter()
        .filter_map(|it| roster.group(it.0.as_ref()?).ok());
    for person in groups.flatten() {
        counts[person as usize] += 1;
        // Each key may also have a successor.
        if usize::from(counts[person as usize]) * 4 > MAX_HELD_KEYS {
            crowded.insert(person);
        }
    }
    let crowded = Arc::new(crowded);
    let language = |it: Tally| Language {
        field: field.into(),
        value: it.value,
        crowded: crowded.clone(),
    };
    Ok(values.into_iter().map(language).collect())
}
