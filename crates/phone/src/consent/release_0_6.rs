//! The migration of the word that release 0.6.0 stored.
//!
//! It noted the last light version that the phone held, though she was shown only the terms in force
//! and the next ones. Nor did it note when she answered. So she gets the strongest terms that she can
//! have agreed to, and at worst is asked once more.

use lantern_protocol::{Directories, Directory, Round, Shard};
use lantern_subscription::ReadingTerms;
use serde::Deserialize;

use super::{AtLight, Consent, Way};

#[derive(Deserialize)]
pub(crate) struct Old {
    light: Option<OldAtLight>,
    whole: Option<Round>,
    wants_light: bool,
    forgoes_light: bool,
}

#[derive(Deserialize)]
struct OldAtLight {
    way: Way,
    began: Round,
    /// This and the rest are of the version that was noted.
    activation: Round,
    page_rounds: u64,
    shard: Shard,
    colluders: usize,
}

impl Old {
    /// Where damage has taken the version that was noted, she is asked again. The times are those
    /// at which the phone was set up and last read.
    pub fn convert(self, directories: &Directories, times_ms: [u64; 2]) -> Consent {
        Consent {
            light: self.light.and_then(|it| it.as_terms(directories, times_ms)),
            whole: self.whole,
            wants_light: self.wants_light,
            forgoes_light: self.forgoes_light,
            ..Consent::default()
        }
    }
}

impl OldAtLight {
    fn as_terms(&self, directories: &Directories, times_ms: [u64; 2]) -> Option<AtLight> {
        let noted = directories.iter().find(|it| {
            it.layout.is_some()
                && (it.activation, it.settings.page_rounds()) == (self.activation, self.page_rounds)
                && it.colluders(self.shard) == self.colluders
        })?;
        let [created, last_read] = times_ms.map(|ms| noted.settings.round_at(ms));
        // What the phone then knew of, from the version under which it was set up.
        let mut known: Vec<&Directory> = Vec::new();
        for version in directories.iter().take(noted.version as usize) {
            let gives_way = |it: &mut &Directory| version.activation <= it.activation.max(created);
            while known.pop_if(gives_way).is_some() {}
            known.push(version);
        }
        let mut steps = Vec::from_iter(known.iter().map(|it| ReadingTerms::of(it, it, self.shard)));
        steps.dedup();
        // Any two in a row may be those that she saw, and then she agreed to the weaker.
        let seen = steps
            .array_windows()
            .map(|two: &[_; 2]| two.iter().flatten());
        let last = ReadingTerms::of(noted, noted, self.shard)?;
        let colluders = seen
            .clone()
            .filter_map(|it| it.map(|it| it.colluders).min());
        let has_begun = noted.activation <= created.max(last_read)
            && directories.at(noted.activation).settings.page_rounds() == self.page_rounds;
        let bytes = (seen.filter_map(|it| it.map(|it| it.bytes_a_day).max()))
            .chain(has_begun.then_some(last.bytes_a_day));
        let terms = ReadingTerms {
            colluders: colluders.fold(last.colluders, usize::max),
            bytes_a_day: bytes.min().unwrap_or(last.bytes_a_day),
        };
        Some(AtLight {
            way: self.way,
            began: self.began,
            terms,
            shard: self.shard,
            answered_under: (directories.at(created.max(last_read)).version).min(noted.version),
        })
    }
}
