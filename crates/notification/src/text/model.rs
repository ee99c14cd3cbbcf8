//! Predicts a text's next byte from those before it, by what followed them in a primer and in
//! the text so far.
//!
//! This is interpolated absolute discounting over counts kept with update exclusion, as in PPM.
//! The primer and this arithmetic are part of the wire format: a changed one needs a new coding.

use std::sync::LazyLock;

use foldhash::HashMap;

use super::contexts::{self, Context};
use super::rans::{Frequencies, TOTAL};

pub(super) const PRIMER: &[u8] = include_bytes!("primer.txt");
const MORE: &[u8] = include_bytes!("more.txt");
/// Common words, apart from each other.
const WORDS: &str = include_str!("words.txt");
/// A text is a better guide to itself than the primer is.
const TEXT_WEIGHT: u16 = 2;

type Contexts = fn(&[u8]) -> Vec<Context>;
/// The bytes that followed each context, and how often.
type Counts = HashMap<Context, Vec<(u8, u16)>>;

/// A model that has read a primer.
pub(super) struct Primed {
    counts: Counts,
    contexts: Contexts,
    /// Each context keeps back all but one in 2 to this power of a count for every byte, to pass to
    /// the shorter ones.
    discount_bits: u32,
}

pub(super) static FIRST: LazyLock<Primed> =
    LazyLock::new(|| Primed::new(PRIMER, "", contexts::bytes, 2));
pub(super) static WIDER: LazyLock<Primed> =
    LazyLock::new(|| Primed::new(&[PRIMER, MORE].concat(), "", contexts::bytes, 3));
pub(super) static BY_CHARACTER: LazyLock<Primed> =
    LazyLock::new(|| Primed::new(&[PRIMER, MORE].concat(), WORDS, contexts::characters, 3));

impl Primed {
    fn new(primer: &[u8], words: &str, contexts: Contexts, discount_bits: u32) -> Self {
        let mut model = Model::over(None, contexts);
        (1..=primer.len()).for_each(|end| model.learn_last(&primer[..end], 1));
        for word in words.split_ascii_whitespace() {
            // Chinese, and its punctuation, has no spaces between words.
            let space = if word.as_bytes()[0] < 0xe2 { " " } else { "" };
            let piece = [space, word, space].concat().into_bytes();
            (space.len() + 1..=piece.len()).for_each(|end| model.learn_last(&piece[..end], 1));
        }
        Self {
            counts: model.own,
            contexts,
            discount_bits,
        }
    }

    /// A model for one text, to be called with each of the text's prefixes in turn.
    pub fn model(&'static self) -> impl FnMut(&[u8]) -> Frequencies {
        let mut model = Model::over(Some(&self.counts), self.contexts);
        move |history| {
            model.learn_last(history, TEXT_WEIGHT);
            model.frequencies(history, self.discount_bits)
        }
    }
}

struct Model {
    base: Option<&'static Counts>,
    /// Contexts are copied here from `base` when they first change.
    own: Counts,
    contexts: Contexts,
}

impl Model {
    fn over(base: Option<&'static Counts>, contexts: Contexts) -> Self {
        Self {
            base,
            contexts,
            own: Counts::default(),
        }
    }

    fn learn_last(&mut self, text: &[u8], weight: u16) {
        let Some((&last, history)) = text.split_last() else {
            return;
        };
        for context in (self.contexts)(history) {
            let inherited = || self.base?.get(&context).cloned();
            let counts = self
                .own
                .entry(context)
                .or_insert_with(|| inherited().unwrap_or_else(|| Vec::with_capacity(1)));
            match counts.iter_mut().find(|(byte, _)| *byte == last) {
                // Shorter contexts learn only what the longer ones failed to predict.
                Some((_, count)) => return *count += weight,
                None => counts.push((last, weight)),
            }
        }
    }

    fn frequencies(&self, history: &[u8], discount_bits: u32) -> Frequencies {
        let mut frequencies = [0; 256];
        let mut left = TOTAL - 256;
        let known = |context| self.own.get(&context).or_else(|| self.base?.get(&context));
        for counts in (self.contexts)(history).into_iter().filter_map(known) {
            let total: u32 = counts.iter().map(|&(_, count)| u32::from(count)).sum();
            let unit = (left << (16 - discount_bits)) / total;
            for &(byte, count) in counts {
                let taken = (unit * ((u32::from(count - 1) << discount_bits) + 1)) >> 16;
                frequencies[usize::from(byte)] += taken;
                left -= taken;
            }
        }
        frequencies.map(|frequency| frequency + 1 + left / 256)
    }
}
