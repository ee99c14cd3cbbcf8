//! Where a row may be about someone on the roster, though its id is not quite hers.

use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;

use lantern_agent::{Named, id_key, name_key, search_key};

use super::cell::is_number;
use super::{Error, List, quote};

/// The file's new ids, less all that a spreadsheet or a typist changes. Saving a CSV file again
/// turns 00123 into 123, who would be a second person, neither enrolled nor opted out.
#[derive(Default)]
pub struct Twins {
    /// The indices of the file's people.
    new: HashMap<u64, Vec<usize>>,
    /// Those on the roster whose ids are not in the file, by the first of those indices.
    missing: BTreeMap<usize, Vec<Named>>,
}

/// What two must share to be paired, from the surest on. Two whose ids are divided differently, as
/// `1/12` and `11-2` are, need one name.
const LIKENESSES: [fn(&Named) -> Option<String>; 4] = [
    |it| Some(format!("{} {}", words(&it.id).join("/"), name(it)?)),
    name,
    |it| Some(id_key(&it.id)),
    |it| Some(words(&it.id).join("/")),
];

impl Twins {
    pub fn note(&mut self, id: &str, index: usize) {
        self.new.entry(self.key(id)).or_default().push(index);
    }

    /// Whether the file has another form of her id. If so, [`Self::pairs`] gives her back.
    pub fn hold(&mut self, id: &str, name: &str) -> bool {
        let Some(new) = self.new.get(&self.key(id)) else {
            return false;
        };
        let (id, name) = (id.into(), name.into());
        self.missing
            .entry(new[0])
            .or_default()
            .push(Named { id, name });
        true
    }

    /// Each id that was held, with the index of the file's person who may be she.
    pub fn pairs(&self, list: &List) -> Result<Vec<(String, Option<usize>)>, Error> {
        let mut pairs = Vec::new();
        for missing in self.missing.values() {
            let indices = &self.new[&self.key(&missing[0].id)];
            let named = |index: &usize| {
                let person = list.entry(*index)?.person;
                let (id, name) = (person.id, person.name);
                Ok(Named { id, name })
            };
            let new: Vec<_> = indices.iter().map(named).collect::<Result<_, Error>>()?;
            for (old, partner) in missing.iter().zip(pair(missing, &new)?) {
                partner.map_or(Ok(()), |it| check_zeros(&old.id, &new[it].id))?;
                pairs.push((old.id.clone(), partner.map(|it| indices[it])));
            }
        }
        Ok(pairs)
    }

    fn key(&self, id: &str) -> u64 {
        let letters = words(id).concat();
        self.new.hasher().hash_one(letters.trim_start_matches('0'))
    }
}

/// For each of `old`, her place in `new`.
fn pair(old: &[Named], new: &[Named]) -> Result<Vec<Option<usize>>, Error> {
    if let ([one], [other]) = (old, new)
        && (one.name.is_empty() || other.name.is_empty())
    {
        return Ok(vec![Some(0)]);
    }
    let (mut partners, mut is_taken) = (vec![None; old.len()], vec![false; new.len()]);
    let mut tie = None;
    for likeness in LIKENESSES {
        let mut alike = BTreeMap::<String, [Vec<usize>; 2]>::new();
        let free = (0..old.len()).filter(|it| partners[*it].is_none());
        let others = (0..new.len()).filter(|it| !is_taken[*it]);
        for (side, index) in free.map(|it| (0, it)).chain(others.map(|it| (1, it))) {
            if let Some(key) = likeness(&[old, new][side][index]) {
                alike.entry(key).or_default()[side].push(index);
            }
        }
        for [olds, news] in alike.into_values() {
            match (&olds[..], &news[..]) {
                ([one], [other]) => (partners[*one], is_taken[*other]) = (Some(*other), true),
                ([], _) | (_, []) => {}
                _ => tie = Some((olds, news)),
            }
        }
    }
    let open = tie.and_then(|(olds, news)| {
        let one = olds.into_iter().find(|it| partners[*it].is_none())?;
        Some((one, news.into_iter().find(|it| !is_taken[*it])?))
    });
    match open {
        None => Ok(partners),
        Some((one, other)) => Err(Error::Ambiguous(format!(
            "the roster has {} and the file has {}, and other ids are as like them; change such \
             ids on the roster first, or spell them as it does",
            quote(&old[one].id),
            quote(&new[other].id)
        ))),
    }
}

fn check_zeros(old: &str, new: &str) -> Result<(), Error> {
    match is_number(old) && is_number(new) {
        false => Ok(()),
        true => Err(Error::Ambiguous(format!(
            "the file has the id {} where the roster has {}, so a spreadsheet may have dropped \
             leading zeros; set the id digits to {}",
            quote(new),
            quote(old),
            if old.starts_with('0') { old.len() } else { 1 }
        ))),
    }
}

fn name(person: &Named) -> Option<String> {
    Some(name_key(&person.name)).filter(|it| !it.is_empty())
}

fn words(id: &str) -> Vec<String> {
    let id = search_key(id).replace('\'', "");
    let words = id.split(|it: char| !it.is_alphanumeric());
    Vec::from_iter(words.filter(|it| !it.is_empty()).map(str::to_owned))
}
