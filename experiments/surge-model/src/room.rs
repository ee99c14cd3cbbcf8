//! How much of a page the organizers compete for, and the rivals that take some of it away.

use lantern_local_federation::founding;
use lantern_protocol::{Settings, SignedDirectory};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::Options;

/// For timetables, which need only its rounds and its pace.
pub fn directory() -> SignedDirectory {
    let addresses = Vec::from_iter((0..48).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
    let settings = Settings {
        pace: 60,
        selection: Some(lantern_protocol::Selection::Committee),
        ..Settings::sized_for(48, 600_000)
    };
    let keys = founding::local(settings, &addresses, &[2], &mut StdRng::seed_from_u64(0));
    keys.expect("the settings are sound").directory
}

/// The columns of one page that a surge can have.
pub fn columns(options: &Options, rng: &mut StdRng) -> usize {
    let dummies = rng.random_range(0..=2 * options.dummies);
    options.pace() - options.wall - dummies
}

/// A rota that gives each organizer columns in proportion to her roster.
pub struct Rota(Vec<(f64, f64)>);

impl Rota {
    /// No share is under half of an equal one, and each bucket starts at another place.
    pub fn new(rosters: &[Vec<u64>], rng: &mut StdRng) -> Self {
        let least = rosters.iter().map(Vec::len).sum::<usize>() / rosters.len() / 2;
        let gaps = rosters.iter().map(|it| 1.0 / least.max(it.len()) as f64);
        Self(Vec::from_iter(
            gaps.map(|gap| (gap * rng.random::<f64>(), gap)),
        ))
    }

    /// How many of the next `columns` each organizer has.
    pub fn deal(&mut self, columns: usize) -> Vec<usize> {
        let mut dealt = vec![0; self.0.len()];
        for _ in 0..columns {
            let turns = self.0.iter_mut().enumerate();
            let next = turns.min_by(|a, b| a.1.0.total_cmp(&b.1.0));
            let (organizer, (turn, gap)) = next.expect("there are organizers");
            *turn += *gap;
            dealt[organizer] += 1;
        }
        dealt
    }
}
