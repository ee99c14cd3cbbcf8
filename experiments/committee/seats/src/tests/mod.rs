//! Four seats and their agents on a network that reorders, with hooks for an altered party.

mod agents;
mod choice;
mod relays;
mod secrecy;

use std::sync::Arc;

use bytes::Bytes;
use lantern_local_federation::founding::{self, Local};
use lantern_protocol::committee::{Duty, Seats};
use lantern_protocol::{OrganizerId, Round, Selection, Settings, Shard};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::{Class, Message, Offer, Output, Seat, split};

const WIDTH: usize = 128;

/// For each agent, bucket and lane.
type Load = Vec<Vec<Vec<Option<(Class, Vec<u8>)>>>>;

struct Committee {
    keys: Local,
    duty: Duty,
    buckets: usize,
}

#[derive(Default)]
struct Run {
    pages: Option<Vec<Bytes>>,
    /// From, to and the message, as sent.
    sent: Vec<(usize, usize, Message)>,
    aborted: [bool; 4],
}

fn rng(seed: u64) -> StdRng {
    StdRng::seed_from_u64(seed)
}

impl Committee {
    fn new(lanes: &[u16], buckets: u16, columns: u16) -> Self {
        let usual = Settings {
            selection: Some(Selection::Committee),
            ..Settings::sized_for(7, 1000)
        };
        let settings = Settings {
            buckets,
            shards: 1,
            pace: columns,
            column_bytes: WIDTH as u16,
            digest_bytes: lantern_protocol::sizing::digest_bytes_of(
                usual.record_format,
                WIDTH as u16,
            ),
            ..usual
        };
        let addresses = Vec::from_iter((0..7).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
        let keys = founding::local(settings, &addresses, lanes, &mut rng(0)).unwrap();
        let (shard, round) = (Shard(0), Round(5));
        let leader = keys.directory.replicas(shard)[0];
        let mut helpers = keys.directory.candidates(shard, round);
        helpers.retain(|relay| *relay != leader);
        let seats = Seats([leader, helpers[0], helpers[1], helpers[2]]);
        let duty = Duty {
            shard,
            round,
            directory: 1,
            seats,
            columns,
        };
        Self {
            keys,
            duty,
            buckets: buckets.into(),
        }
    }

    /// `class(agent)` gives each lane's class, or cover.
    fn load(
        &self,
        rng: &mut StdRng,
        mut class: impl FnMut(&mut StdRng, usize) -> Option<u8>,
    ) -> Load {
        let agents = self.keys.directory.organizers.iter().enumerate();
        Vec::from_iter(agents.map(|(agent, entry)| {
            Vec::from_iter((0..self.buckets).map(|_| {
                Vec::from_iter((0..self.duty.lanes(entry.lanes)).map(|_| {
                    let class = Class::new(class(rng, agent)?);
                    Some((class, rng.random::<[u8; WIDTH]>().to_vec()))
                }))
            }))
        }))
    }

    fn offers(&self, load: &Load, rng: &mut StdRng) -> Vec<[Option<Offer>; 4]> {
        Vec::from_iter(load.iter().map(|buckets| {
            let lane = |bucket: usize, lane: usize| {
                let (class, column) = buckets[bucket][lane].as_ref()?;
                Some((*class, &column[..]))
            };
            let (directory, lanes) = (&self.keys.directory, buckets[0].len() as u16);
            split(directory, &self.duty, lanes, lane, rng).map(Some)
        }))
    }

    fn run(&self, offers: &[[Option<Offer>; 4]], seed: u64) -> Run {
        let mut rng = rng(seed);
        self.run_altered(offers, rng.random(), &mut rng, |_, _, _| {})
    }

    /// `dealt` seeds the key that each seat deals, and `alter(from, to, message)` sees every message.
    fn run_altered(
        &self,
        offers: &[[Option<Offer>; 4]],
        dealt: [u64; 4],
        network: &mut StdRng,
        mut alter: impl FnMut(usize, usize, &mut Message),
    ) -> Run {
        let relays = self.duty.seats.0;
        let mut seats = [0, 1, 2, 3].map(|seat| {
            let identity = Arc::new(self.keys.relays[usize::from(relays[seat].0)].clone());
            let me = (relays[seat], identity);
            Seat::new(&self.keys.directory, self.duty, me, &mut rng(dealt[seat]))
        });
        for (agent, offers) in (0..).zip(offers) {
            for (seat, offer) in seats.iter_mut().zip(offers.clone()) {
                offer.map(|offer| seat.handle_offer(OrganizerId(agent), offer));
            }
        }
        seats.iter_mut().for_each(Seat::close);
        let (mut run, mut flying) = (Run::default(), Vec::new());
        loop {
            for (from, seat) in seats.iter_mut().enumerate() {
                while let Some(output) = seat.poll_output() {
                    match output {
                        Output::Send(to, mut message) => {
                            let to = self.duty.seats.position(to).unwrap();
                            run.sent.push((from, to, message.clone()));
                            alter(from, to, &mut message);
                            flying.push((from, to, message));
                        }
                        Output::Chosen(pages, _) => run.pages = Some(pages),
                        Output::Aborted(_) => run.aborted[from] = true,
                        Output::Helped => {}
                    }
                }
            }
            if flying.is_empty() {
                return run;
            }
            let (from, to, message) = flying.swap_remove(network.random_range(0..flying.len()));
            seats[to].handle_message(relays[from], message);
        }
    }
}

impl Run {
    fn place(&self, bucket: usize, column: &[u8]) -> Option<usize> {
        let page = &self.pages.as_ref().expect("the round ends in pages")[bucket];
        page.chunks(WIDTH).position(|it| it == column)
    }

    /// The agents with a column in the first bucket's page.
    fn published(&self, load: &Load) -> Vec<usize> {
        let is_in = |(_, column): &(Class, Vec<u8>)| self.place(0, column).is_some();
        Vec::from_iter((0..load.len()).filter(|it| load[*it][0].iter().flatten().any(is_in)))
    }

    /// Judges the pages against a plain sort.
    fn assert_right(&self, committee: &Committee, load: &Load) {
        let columns = usize::from(committee.duty.columns);
        for (bucket, page) in self.pages.as_ref().unwrap().iter().enumerate() {
            let real = Vec::from_iter(load.iter().flat_map(|it| &it[bucket]).flatten());
            let mut best = Vec::from_iter(real.iter().map(|(class, _)| *class));
            best.sort();
            best.truncate(columns);
            let published = real
                .iter()
                .filter(|(_, it)| self.place(bucket, it).is_some());
            let mut published = Vec::from_iter(published.map(|(class, _)| *class));
            published.sort();
            assert_eq!(published, best);
            let distinct = std::collections::HashSet::<&[u8]>::from_iter(page.chunks(WIDTH));
            assert_eq!((distinct.len(), page.len()), (columns, columns * WIDTH));
            assert!(!distinct.contains(&[0; WIDTH][..]), "cover was published");
        }
    }
}
