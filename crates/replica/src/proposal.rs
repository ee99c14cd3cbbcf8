//! One round as a leader hands it to the log, and the shape that it must have.

use bytes::Bytes;
use lantern_protocol::old::committee::Attestation;
use lantern_protocol::{Directory, NextTurn, Places, Round, Shard, SignedDirectory};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub round: Round,
    /// The version of the directory under which the round ran.
    pub directory: u32,
    /// Each bucket's columns, back to back.
    pub columns: Vec<Bytes>,
    /// Only in the logs of releases 0.3.0 to 0.5.0.
    pub attestation: Option<Box<Attestation>>,
    /// `None` only in the logs of releases up to 0.5.0.
    pub placing: Option<Placing>,
}

/// How a rota filled a round's pages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placing {
    /// The same for each bucket.
    pub places: Places,
    /// A new leader may have missed offers that were on time, so these lanes have their turn again.
    pub is_repeated: bool,
}

impl Proposal {
    pub(crate) fn bytes(&self) -> usize {
        self.columns.iter().map(Bytes::len).sum()
    }

    pub(crate) fn fits(&self, directory: &SignedDirectory, shard: Shard) -> bool {
        let settings = &directory.settings;
        let column_bytes = usize::from(settings.column_bytes);
        let page_fits = |page: &Bytes| {
            page.len().is_multiple_of(column_bytes)
                && page.len() <= column_bytes * usize::from(settings.pace)
        };
        self.columns.len() == settings.buckets_of(shard).len()
            && self.columns.iter().all(page_fits)
            && match &self.placing {
                Some(placing) => {
                    self.attestation.is_none() && self.fits_places(&placing.places, directory)
                }
                None => !directory.places_pages(),
            }
    }

    /// Where the rota goes on after this round.
    pub(crate) fn moves(&self, next: NextTurn, directory: &SignedDirectory) -> NextTurn {
        let placing = self.placing.as_ref().filter(|it| !it.is_repeated);
        placing.map_or(next, |it| {
            next.after(directory, it.places.turn, self.page_columns(directory))
        })
    }

    fn page_columns(&self, directory: &Directory) -> usize {
        self.columns.first().map_or(0, Bytes::len) / usize::from(directory.settings.column_bytes)
    }

    /// A column that is nobody's must be absent, and one that is absent must be zeros.
    fn fits_places(&self, places: &Places, directory: &SignedDirectory) -> bool {
        let (columns, settings) = (self.page_columns(directory), &directory.settings);
        let column_bytes = usize::from(settings.column_bytes);
        let is_in_cycle = match directory.layout {
            Some(_) => places.turn == 0 && columns == usize::from(settings.pace),
            None => (places.turn as usize) < directory.turns().len().max(1),
        };
        let marks = || (0..columns).map(|column| places.is_absent(column));
        let owned = directory
            .owners(places.turn, columns)
            .into_values()
            .flatten();
        let is_marked = |page: &Bytes| {
            let mut absent = page.chunks(column_bytes).zip(marks()).filter(|it| it.1);
            page.len() == columns * column_bytes
                && absent.all(|it| it.0.iter().all(|byte| *byte == 0))
        };
        is_in_cycle
            && *places == Places::new(places.turn, marks())
            && owned.filter(|it| !places.is_absent(*it)).count() == marks().filter(|it| !it).count()
            && self.columns.iter().all(is_marked)
    }
}
