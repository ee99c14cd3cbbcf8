//! Compresses a text. It goes into every bucket, so each byte saved is saved for every phone.
//!
//! An alert is too short for a compressor to learn from, so the best coding is usually a model that
//! has learnt beforehand.

mod alphabet;
mod contexts;
mod model;
mod rans;

pub use rans::MAX_TEXT_BYTES;

const PLAIN: u8 = 0;
/// Only older pages have it.
const FIRST_PRIMED: u8 = 1;
const ALPHABET: u8 = 2;
const PRIMED: u8 = 3;
const BY_CHARACTER: u8 = 4;
/// Those of a text. In a marked alert they have the numbers from [`FIRST_MARKED`] on.
const OF_TEXTS: [u8; 3] = [PLAIN, ALPHABET, BY_CHARACTER];
const FIRST_MARKED: u8 = 5;

/// What is coded. The format gives each its own model.
#[derive(Clone, Copy)]
pub(crate) enum Part {
    Text,
    /// All the texts of an alert to pass on.
    Marked,
    Fields,
}

/// The shortest coding of `text`, and its number.
pub(crate) fn compress(text: &[u8], part: Part) -> (u8, Vec<u8>) {
    let (coding, primed) = match part {
        Part::Text | Part::Marked => (BY_CHARACTER, &model::BY_CHARACTER),
        Part::Fields => (PRIMED, &model::WIDER),
    };
    let codings = [
        (PLAIN, text.to_vec()),
        (coding, rans::encode(text, primed.model())),
    ];
    let codings = codings
        .into_iter()
        .chain(alphabet::encode(text).map(|bytes| (ALPHABET, bytes)));
    let shortest = codings.min_by_key(|(_, bytes)| bytes.len());
    let (coding, bytes) = shortest.expect("any text has a plain coding");
    match part {
        Part::Marked => {
            let before = OF_TEXTS.iter().take_while(|it| **it != coding).count();
            (FIRST_MARKED + before as u8, bytes)
        }
        _ => (coding, bytes),
    }
}

/// The coding that a marked alert's number stands for. `None` for any other alert's.
pub(crate) fn unmarked(coding: u8) -> Option<u8> {
    let place = coding.checked_sub(FIRST_MARKED)?;
    OF_TEXTS.get(usize::from(place)).copied()
}

pub(crate) fn decompress(coding: u8, bytes: &[u8]) -> Option<Vec<u8>> {
    let text = match coding {
        PLAIN => bytes.to_vec(),
        PRIMED => rans::decode(bytes, model::WIDER.model())?,
        BY_CHARACTER => rans::decode(bytes, model::BY_CHARACTER.model())?,
        FIRST_PRIMED => rans::decode(bytes, model::FIRST.model())?,
        ALPHABET => alphabet::decode(bytes)?,
        _ => return None,
    };
    Some(text).filter(|text| text.len() <= MAX_TEXT_BYTES)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn language_shrinks_and_round_trips() {
        let cases = [
            ("", PLAIN, 0),
            ("q7#", PLAIN, 3),
            (&"é".repeat(MAX_TEXT_BYTES / 2), PRIMED, 24),
            (&"가나다 ".repeat(400), PRIMED, 80),
            (
                "The lift in block C is broken again. Call us if you need a hand.",
                PRIMED,
                32,
            ),
            ("Завтра не будет горячей воды до самого вечера.", PRIMED, 42),
        ];
        for (text, expected, most_bytes) in cases {
            let (coding, bytes) = compress(text.as_bytes(), Part::Fields);
            assert_eq!(coding, expected, "{text}");
            assert!(bytes.len() <= most_bytes, "{} for {text}", bytes.len());
            assert_eq!(decompress(coding, &bytes), Some(text.into()));
        }
    }

    #[test]
    fn random_ascii_costs_little_more_than_its_entropy() {
        let mut rng = ChaCha8Rng::seed_from_u64(3);
        for (first, last) in [(' ', ' '), ('0', '9'), ('a', 'z'), (' ', '~')] {
            let text: String = (0..280).map(|_| rng.random_range(first..=last)).collect();
            let entropy_bytes = 280.0 * ((first..=last).count() as f64).log2() / 8.0;
            let (coding, bytes) = compress(text.as_bytes(), Part::Fields);
            assert_eq!(coding, ALPHABET);
            assert!((bytes.len() as f64) < entropy_bytes + 5.0, "{text}");
            assert_eq!(decompress(coding, &bytes), Some(text.into()));
        }
    }

    #[test]
    fn the_model_codes_any_bytes() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..500 {
            let start = rng.random_range(0..model::PRIMER.len() - 40);
            let mut text = model::PRIMER[start..][..rng.random_range(0..40)].to_vec();
            for _ in 0..rng.random_range(0..3) {
                text.insert(rng.random_range(0..=text.len()), rng.random());
            }
            for primed in [&model::WIDER, &model::BY_CHARACTER] {
                let coded = rans::encode(&text, primed.model());
                assert_eq!(rans::decode(&coded, primed.model()).as_ref(), Some(&text));
            }
        }
    }

    #[test]
    fn nothing_decompresses_past_the_limit() {
        for extra in [0, 1] {
            let text = &model::PRIMER[model::PRIMER.len() - MAX_TEXT_BYTES - extra..];
            let coded = [
                text.to_vec(),
                rans::encode(text, model::FIRST.model()),
                alphabet::encode(text).unwrap(),
                rans::encode(text, model::WIDER.model()),
                rans::encode(text, model::BY_CHARACTER.model()),
            ];
            for (coding, bytes) in (0..).zip(coded) {
                assert_eq!(decompress(coding, &bytes).is_some(), extra == 0);
            }
        }
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        for _ in 0..2000 {
            let bytes: Vec<u8> = (0..rng.random_range(0..24)).map(|_| rng.random()).collect();
            let text = decompress(rng.random_range(0..6), &bytes);
            assert!(text.is_none_or(|text| text.len() <= MAX_TEXT_BYTES));
        }
    }
}
