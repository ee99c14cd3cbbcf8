//! Mixed audiences, and texts by language.

use super::model::{LANGUAGES, Mixed};
use super::*;
use crate::{Change, Filter, Mix, Person, Texts, Variant};

/// Comes between an alert's own text and a language's number.
const TRANSLATED: &str = " in language ";

/// An alert's own text, and the language that this version of it is for.
pub fn original(text: &str) -> (String, Option<usize>) {
    match text.split_once(TRANSLATED) {
        Some((own, language)) => (own.into(), language.parse().ok()),
        None => (text.into(), None),
    }
}

impl Life {
    fn spelling(&mut self, language: usize) -> String {
        LANGUAGES[language][self.rng.random_range(0..3)].into()
    }

    /// Some have none, and the column's own name varies too.
    pub(super) fn give_language(&mut self, person: &mut Person) {
        let field = ["Language", "language"][self.rng.random_range(0..2)].into();
        person.fields = match self.rng.random_range(0..5) {
            language @ 0..3 => [(field, self.spelling(language))].into(),
            3 => [(field, self.spelling(0))].into(),
            _ => BTreeMap::new(),
        };
    }

    fn some_groups(&mut self, most: usize) -> Vec<String> {
        let groups = self.model.tenants.values().flat_map(|it| &it.person.groups);
        let count = self.rng.random_range(0..=most);
        (BTreeSet::from_iter(groups).into_iter().cloned()).sample(&mut self.rng, count)
    }

    fn some_people(&mut self) -> (Humans, Vec<String>) {
        let count = self.rng.random_range(0..4);
        let humans = (self.model.enrolled(&Aim::Everyone).into_iter()).sample(&mut self.rng, count);
        let ids = humans
            .iter()
            .map(|it| self.model.tenants[it].person.id.clone());
        (humans.iter().copied().collect(), ids.collect())
    }

    fn spoken(&self) -> BTreeSet<usize> {
        self.model
            .tenants
            .values()
            .filter_map(|it| it.language())
            .collect()
    }

    pub(super) fn mix(&mut self) -> (Audience, Aim) {
        let (groups, except_groups) = (self.some_groups(2), self.some_groups(1));
        let (taken, excepted) = (self.some_people(), self.some_people());
        let narrows = self.chance(0.3);
        let only = (self.spoken().into_iter().filter(|_| narrows)).choose(&mut self.rng);
        let filter = |language| Filter {
            field: "LANGUAGE".into(),
            values: vec![self.spelling(language)],
        };
        let mix = Mix {
            everyone: groups.is_empty(),
            groups,
            people: taken.1,
            only: only.into_iter().map(filter).collect(),
            except_groups,
            except_people: excepted.1,
        };
        let mixed = Mixed {
            groups: mix.groups.clone(),
            people: taken.0,
            only,
            except_groups: mix.except_groups.clone(),
            except_people: excepted.0,
        };
        (Audience::Mix(Box::new(mix)), Aim::Mixed(mixed))
    }

    /// Often none. Returns the languages that have a text, and those texts.
    pub(super) fn translate(&mut self, text: &str) -> (Vec<usize>, Option<Texts>) {
        let count = self.rng.random_range(0..=2) * usize::from(!self.spoken().is_empty());
        let languages = (0..LANGUAGES.len()).sample(&mut self.rng, count);
        let variant = |language: &usize| Variant {
            values: vec![self.spelling(*language)],
            text: format!("{text}{TRANSLATED}{language}"),
        };
        let texts = Texts {
            field: "Language".into(),
            variants: languages.iter().map(variant).collect(),
        };
        (languages, Some(texts).filter(|_| count > 0))
    }

    pub(super) fn change_languages(&mut self) {
        let (before, mut changed) = (self.model.clone(), Vec::new());
        for (human, mut tenant) in (self.model.tenants.clone().into_iter()).sample(&mut self.rng, 3)
        {
            self.facts
                .former_languages
                .insert((human, tenant.language()));
            self.give_language(&mut tenant.person);
            self.facts
                .former_languages
                .insert((human, tenant.language()));
            changed.push(tenant.person.clone());
            self.model.tenants.insert(human, tenant);
        }
        self.tell(format!("languages change: {changed:?}"));
        let outcome = self.bench.worker().upsert(changed.clone());
        if !self.judge_questions(outcome.map(drop), &before).is_empty() {
            self.apply(changed.into_iter().map(Change::Put).collect(), &before);
        }
    }

    /// A correction may wait for its original's receipts, and so start after a change.
    pub(super) fn judge_language(
        &mut self,
        alert: &model::Alert,
        human: Human,
        got: Option<usize>,
    ) {
        let gives = |hers: Option<usize>| hers.filter(|it| alert.languages.contains(it)) == got;
        let mut former = self
            .facts
            .former_languages
            .iter()
            .filter(|it| it.0 == human);
        let is_hers = alert.spoken.get(&human).is_some_and(|it| gives(*it))
            || (matches!(alert.aim, Aim::Holders(_)) && former.any(|it| gives(it.1)));
        self.require(is_hers, "someone got another language's text");
    }
}
