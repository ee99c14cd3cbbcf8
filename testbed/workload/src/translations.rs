//! One alert in up to eight languages, and the language that each member reads.
//!
//! Every translation says the same, so its size in bytes depends on its language.

use std::collections::BTreeSet;

use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};

use super::people::{CLOSING, GREETING};
use super::{LANGUAGE, Workload};

/// Paragraphs of one sentence, with a line for each language. `#` stands for a number.
const SENTENCES: &str = include_str!("sentences/parallel.txt");
/// In the order of those lines, each with its part of the members.
const LANGUAGES: [(&str, u32); 8] = [
    ("English", 40),
    ("Spanish", 22),
    ("Chinese", 12),
    ("Russian", 7),
    ("Bengali", 6),
    ("Haitian Creole", 5),
    ("Korean", 4),
    ("Arabic", 4),
];

impl Workload {
    /// Gives each of the `members` one of the first `languages`, the same on all her rosters. The
    /// first `sends` are written afresh, in each language that one of their recipients reads.
    pub(crate) fn translate(
        &mut self,
        (members, sends): (usize, usize),
        languages: usize,
        rng: &mut impl Rng,
    ) {
        let parts = WeightedIndex::new(LANGUAGES[..languages].iter().map(|it| it.1));
        let parts = parts.expect("fixed weights");
        let reads: Vec<usize> = (0..members).map(|_| parts.sample(rng)).collect();
        for (&organizer, roster) in &self.rosters {
            for &member in roster {
                let fields = self.fields.entry((organizer, member)).or_default();
                fields.insert(LANGUAGE.into(), LANGUAGES[reads[member as usize]].0.into());
            }
        }
        for number in 0..sends {
            let recipients = self.recipients(&self.sends[number]).iter();
            let read = match self.is_marked(&self.sends[number]) {
                true => BTreeSet::from_iter(0..languages),
                false => BTreeSet::from_iter(recipients.map(|member| reads[*member as usize])),
            };
            let send = &mut self.sends[number];
            let [before, after] = [["", ""], [GREETING, CLOSING]][usize::from(send.merge)];
            let texts = write(send.text.len() - before.len() - after.len(), rng);
            let text = |language: usize| [before, &texts[language], after].concat();
            send.text = text(0);
            let others = read
                .range(1..)
                .map(|&it| (LANGUAGES[it].0.into(), text(it)));
            send.translations = others.collect();
        }
    }
}

/// The same whole sentences in every language: as many as bring the English nearest to `bytes`.
fn write(bytes: usize, rng: &mut impl Rng) -> [String; LANGUAGES.len()] {
    let mut sentences: Vec<&str> = SENTENCES.split("\n\n").collect();
    sentences.shuffle(rng);
    let mut texts = LANGUAGES.map(|_| String::new());
    for sentence in sentences.iter().cycle() {
        let english = sentence.lines().next().unwrap_or_default();
        if !texts[0].is_empty() && texts[0].len() + english.len() / 2 > bytes {
            break;
        }
        let number = rng.random_range(11..100).to_string();
        for (text, line) in texts.iter_mut().zip(sentence.lines()) {
            text.extend((!text.is_empty() && !text.ends_with('。')).then_some(' '));
            text.push_str(&line.replace('#', &number));
        }
    }
    texts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_sentence_is_in_every_language_with_the_same_numbers() {
        for sentence in SENTENCES.split("\n\n") {
            let numbers = Vec::from_iter(sentence.lines().map(|it| it.matches('#').count()));
            assert_eq!(numbers, [numbers[0]; LANGUAGES.len()], "{sentence}");
        }
    }
}
