//! Alert texts of an exact size in bytes.
//!
//! A natural text is a run of sentences in one language, none of them twice, with fresh numbers
//! in place of each `#`. A compressor must not be trained on these sentences: there are too few.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt};

/// Each language's sentences, one a line, and its part of the texts.
const LANGUAGES: [(&str, u32); 6] = [
    (include_str!("sentences/english.txt"), 40),
    (include_str!("sentences/spanish.txt"), 24),
    (include_str!("sentences/chinese.txt"), 12),
    (include_str!("sentences/russian.txt"), 8),
    (include_str!("sentences/arabic.txt"), 8),
    (include_str!("sentences/hindi.txt"), 8),
];

/// The characters of each UTF-8 width, weighted so that a byte carries as much entropy as
/// printable text can: about 6.9 bits.
const ALPHABETS: [(char, char, u32); 4] = [
    (' ', '~', 81),
    ('\u{a1}', '\u{7ff}', 14),
    ('\u{800}', '\u{d7ff}', 4),
    ('\u{10000}', '\u{3ffff}', 1),
];

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Texts {
    /// Sentences in six languages and five scripts.
    Natural,
    /// Random characters.
    Incompressible,
}

impl Texts {
    pub(super) fn write(self, bytes: usize, rng: &mut impl Rng) -> String {
        let mut text = String::with_capacity(bytes + 4);
        match self {
            Self::Natural => add_sentences(&mut text, bytes, rng),
            Self::Incompressible => add_noise(&mut text, bytes, rng),
        }
        text.truncate(text.floor_char_boundary(bytes));
        text.extend(std::iter::repeat_n('.', bytes - text.len()));
        text
    }
}

fn add_sentences(text: &mut String, bytes: usize, rng: &mut impl Rng) {
    let language = LANGUAGES.choose_weighted(rng, |language| language.1);
    let mut sentences: Vec<&str> = language.expect("fixed weights").0.lines().collect();
    sentences.shuffle(rng);
    for sentence in sentences.iter().cycle() {
        if text.len() >= bytes {
            return;
        }
        let mut pieces = sentence.split('#');
        text.extend(pieces.next());
        for piece in pieces {
            let below = if rng.random() { 29 } else { 1000 };
            text.push_str(&rng.random_range(2..below).to_string());
            text.push_str(piece);
        }
        text.push(' ');
    }
}

fn add_noise(text: &mut String, bytes: usize, rng: &mut impl Rng) {
    while text.len() < bytes {
        let alphabet = ALPHABETS.choose_weighted(rng, |alphabet| alphabet.2);
        let &(first, last, _) = alphabet.expect("fixed weights");
        text.push(rng.random_range(first..=last));
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn texts_have_exactly_the_size_asked_for() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for bytes in (0..4200).step_by(37) {
            assert_eq!(Texts::Natural.write(bytes, &mut rng).len(), bytes);
            assert_eq!(Texts::Incompressible.write(bytes, &mut rng).len(), bytes);
        }
    }

    #[test]
    fn no_language_repeats_a_sentence_within_3000_bytes() {
        for (sentences, _) in LANGUAGES {
            assert!(sentences.len() >= 3000, "{}: {sentences}", sentences.len());
        }
    }
}
