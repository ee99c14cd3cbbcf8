//! Which of her members get which of a desk's languages.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::LazyLock;

use isolang::Language;
use lantern_notification::Variant;

use crate::Result;
use crate::names::value_key;
use crate::outbox::texts::Texts;
use crate::roster::Roster;
use crate::store::Store;

/// So many of the commonest values of her field are looked up as languages.
const MOST_SPELLINGS: usize = 500;

/// The languages that have a code of two letters, by their codes, their English names and their own.
static LANGUAGES: LazyLock<HashMap<String, Language>> = LazyLock::new(|| {
    let names = |it: Language| {
        let english = it.to_name().trim_start_matches("Modern ");
        let all = [
            it.to_639_1(),
            Some(it.to_639_3()),
            it.to_639_2b(),
            Some(english),
            it.to_autonym(),
        ];
        all.into_iter()
            .flatten()
            .map(move |name| (value_key(name), it))
    };
    let common = isolang::languages().filter(|it| it.to_639_1().is_some());
    common.flat_map(names).collect()
});

/// The same for `es`, `spa`, `es-MX`, `Spanish`, `Español` and `Spanish (Mexico)`.
fn language(value: &str) -> Option<Language> {
    let bare = value.split(['-', '_', '(']).next()?;
    LANGUAGES.get(&value_key(bare)).copied()
}

/// A value that the desk names gets the first text that is for it. Any other value of hers gets the first text
/// that is for the same language. What the outbox would refuse is left out, so that the warning still goes.
pub fn for_roster(
    given: &[Variant],
    field: String,
    roster: &Roster,
    store: &Store,
) -> Result<Texts> {
    let hers = roster.tally(store, &field, roster.present(), MOST_SPELLINGS)?;
    let mut texts = Texts {
        field,
        variants: Vec::new(),
    };
    let (mut taken, mut languages) = (BTreeSet::from([String::new()]), BTreeMap::new());
    for mut variant in given.iter().cloned() {
        variant.values.retain(|it| taken.insert(value_key(it)));
        texts.variants.push(variant);
        if texts.check_limits().is_err() {
            texts.variants.pop();
        }
    }
    for (number, variant) in texts.variants.iter().enumerate().rev() {
        languages.extend(
            variant
                .values
                .iter()
                .filter_map(|it| Some((language(it)?, number))),
        );
    }
    let mut widened = texts.clone();
    for value in hers.into_iter().map(|it| it.value) {
        if let Some(number) = language(&value).and_then(|it| languages.get(&it))
            && taken.insert(value_key(&value))
        {
            widened.variants[*number].values.push(value);
        }
    }
    Ok(widened.check_limits().map_or(texts, |()| widened))
}
