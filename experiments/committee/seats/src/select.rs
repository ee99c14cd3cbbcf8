//! From shared offers to each bucket's page, in five trips.

use futures_util::try_join;
use lantern_protocol::Hash;
use lantern_protocol::committee::{self, Pad};

use crate::gather::{self, Counted};
use crate::mailbox::{Abort, Step};
use crate::offer::Class;
use crate::party::{Party, Purpose};
use crate::planted::{self, Bug};
use crate::ring::{BITS, Octets, Ring};
use crate::shape::Shape;
use crate::shared::{Shared, Terms};
use crate::stream::{Key, stream};
use crate::tables::{RANKS, TIES, Tables};

const REAL_RANKS: usize = RANKS - TIES;

/// One round's choice. Its *entries* are the counted lanes of the first bucket, then of the next.
pub(crate) struct Choice<'a> {
    party: &'a Party,
    shape: &'a Shape,
    tables: &'a Tables,
    counted: &'a Counted,
    /// Each entry's place in the tables.
    rows: Vec<usize>,
    /// Counted, in each bucket.
    lanes: usize,
}

/// The pad that helper `seat` lacks.
pub(crate) fn pad(party: &Party, seat: usize) -> Pad {
    let mut pad = Pad::default();
    (party.stream(seat, Purpose::Secret(Step::Pages))).xor_into(&mut pad);
    pad
}

impl<'a> Choice<'a> {
    pub fn new(
        party: &'a Party,
        shape: &'a Shape,
        tables: &'a Tables,
        counted: &'a Counted,
    ) -> Self {
        let lanes = Vec::from_iter(counted.iter().flat_map(|(agent, offer)| {
            (shape.lanes_of[agent].clone()).take(offer.parts.lanes.into())
        }));
        let rows_of = |bucket| lanes.iter().map(move |lane| bucket * shape.lanes + lane);
        let rows = (0..shape.buckets).flat_map(rows_of).collect();
        Self {
            party,
            shape,
            tables,
            counted,
            rows,
            lanes: lanes.len(),
        }
    }

    /// For a helper, the pages under all three pads.
    pub async fn make(&self, offers: Hash) -> Result<Option<Vec<u8>>, Abort> {
        let confirmed = self.party.agree(Step::Confirm, |_| offers);
        let ((), (classes, coin)) = try_join!(confirmed, self.open_classes())?;
        let places = self.open_places(&classes, &coin).await?;
        let selection = self.selection(&places).await?;
        let columns = self.columns().await?;
        let inputs = self.lanes + self.shape.columns;
        let chosen = self.product(&selection, &columns, inputs);
        let chosen = self.party.reshare((Step::Rows, Octets), &chosen).await?;
        let pads = Shared::held_by(self.party.me, |seat| {
            let mut bytes = vec![0; chosen.len()];
            if seat > 0 {
                committee::apply(&pad(self.party, seat), &mut bytes);
            }
            bytes
        });
        let pages = self.product(&self.tables.orders, &chosen, self.shape.columns);
        (self
            .party
            .reveal((Step::Pages, Octets), &pages.minus(Octets, &pads), 1))
        .await
    }

    /// Each entry's class under its mask, and a coin for the public order. Any byte is a class, so
    /// no offer can be invalid.
    async fn open_classes(&self) -> Result<(Vec<u8>, Key), Abort> {
        let kept = if planted::has(Bug::UnboundedClass) {
            u8::MAX
        } else {
            Class::COVER
        };
        let masked = self.tables.rank_masks.map(|share, masks| {
            let classes = self
                .counted
                .values()
                .map(|it| it.parts.classes(self.shape, share));
            let mut classes = self.by_bucket(&Vec::from_iter(classes), |_| Vec::new());
            for (class, row) in classes.iter_mut().zip(&self.rows) {
                *class = (*class ^ (masks[*row] / TIES as u8)) & kept;
            }
            let mut coin = self.party.stream(share, Purpose::Secret(Step::Classes));
            [classes, coin.bytes(size_of::<Key>())].concat()
        });
        let opened = self.party.open((Step::Classes, Octets), &masked).await?;
        let (classes, coin) = opened.split_last_chunk().expect("the coin was appended");
        Ok((classes.to_vec(), *coin))
    }

    /// Each entry's place under its mask. A place is the number of entries of its bucket that go
    /// before it, and cover's is just past the page.
    async fn open_places(&self, classes: &[u8], coin: &Key) -> Result<Vec<u16>, Abort> {
        let ring = self.shape.places();
        let ranks = self.tables.ranks.map(|_, table| {
            let table = table.as_chunks::<RANKS>().0;
            let unmask = |(row, class): (&usize, &u8)| -> [u16; RANKS] {
                std::array::from_fn(|rank| table[*row][rank ^ (usize::from(*class) * TIES)])
            };
            Vec::from_iter(self.rows.iter().zip(classes).map(unmask)).into_flattened()
        });
        let mut coin = stream(coin, 0);
        let orders = Vec::from_iter((0..self.shape.buckets).map(|_| coin.order(self.lanes)));
        let ahead = ranks.map(|share, ranks| self.count_ahead(share, ranks, &orders));
        let dot = |ranks: &[u16], ahead: &[u16]| {
            let entries = ranks.chunks(RANKS).zip(ahead.chunks(RANKS));
            Vec::from_iter(entries.map(|(ranks, ahead)| {
                let products =
                    (ranks.iter().zip(ahead)).map(|(a, b)| u32::from(*a) * u32::from(*b));
                (products.map(u64::from).sum::<u64>() % u64::from(ring.0)) as u16
            }))
        };
        let masks = self
            .tables
            .place_masks
            .map(|_, masks| self.rows.iter().map(|row| masks[*row]).collect());
        let places = Terms::product((ring, &ranks), (ring, &ahead), dot).minus(ring, &masks);
        let opened = self.party.reveal((Step::Places, ring), &places, 0).await?;
        Ok(opened.expect("every seat is told"))
    }

    /// One share of the place that each entry would have at each rank.
    fn count_ahead(&self, share: usize, ranks: &[u16], orders: &[Vec<usize>]) -> Vec<u16> {
        let (ring, ranks) = (self.shape.places(), ranks.as_chunks::<RANKS>().0);
        let mut ahead = vec![[0; RANKS]; ranks.len()];
        for (bucket, order) in orders.iter().enumerate() {
            let entries = order.iter().map(|lane| bucket * self.lanes + lane);
            let (mut totals, mut next) = ([0; RANKS], [0; RANKS]);
            (entries.clone()).for_each(|entry| ring.add(&mut totals, &ranks[entry]));
            for rank in 1..REAL_RANKS {
                next[rank] = (next[rank - 1] + totals[rank - 1]) % ring.0;
            }
            next[REAL_RANKS..].fill(if share == 0 {
                self.shape.columns as u16
            } else {
                0
            });
            for entry in entries {
                ahead[entry] = next;
                ring.add(&mut next[..REAL_RANKS], &ranks[entry]);
            }
        }
        ahead.into_flattened()
    }

    /// For each bucket, a bit for each input and place that says whether the one takes the other. The
    /// inputs are the bucket's lanes, and then a random column for each place, in case none does.
    async fn selection(&self, places: &[u16]) -> Result<Shared<u16>, Abort> {
        let Shape {
            wheel: p, columns, ..
        } = *self.shape;
        // By the Chinese remainder theorem, a = k - opened exactly when both wheels show it.
        let turned = |start: usize, size: usize| {
            self.tables.wheels.map(|_, wheels| {
                let mut bits = Vec::with_capacity(places.len() * columns);
                for (row, opened) in self.rows.iter().zip(places) {
                    let wheel = &wheels[row * (2 * p + 1) + start..][..size];
                    let first = size - usize::from(*opened) % size;
                    bits.extend(
                        wheel[first..]
                            .iter()
                            .chain(wheel.iter().cycle())
                            .take(columns),
                    );
                }
                bits
            })
        };
        let and = |a: &[u16], b: &[u16]| a.iter().zip(b).map(|(a, b)| a & b).collect();
        let taken = Terms::product((BITS, &turned(0, p)), (BITS, &turned(p, p + 1)), and);
        let taken = self.party.reshare((Step::Selection, BITS), &taken).await?;
        Ok(taken.map(|share, taken| {
            let mut all = Vec::new();
            for bucket in 0..self.shape.buckets {
                let taken = &taken[bucket * self.lanes * columns..][..self.lanes * columns];
                let mut empty = vec![u16::from(share == 0); columns];
                (taken.chunks(columns)).for_each(|lane| BITS.add(&mut empty, lane));
                all.extend(taken);
                for (place, empty) in empty.into_iter().enumerate() {
                    all.extend((0..columns).map(|other| empty * u16::from(other == place)));
                }
            }
            all
        }))
    }

    /// The inputs of [`Self::selection`].
    async fn columns(&self) -> Result<Shared<u8>, Abort> {
        let (party, shape) = (self.party, self.shape);
        let uploaded = match party.me {
            0 => Vec::new(),
            _ => gather::columns(party, shape, self.counted).await?,
        };
        Ok(Shared::held_by(party.me, |share| {
            let mut random = party.stream(share, Purpose::Secret(Step::Rows));
            let spare = |_| random.bytes(shape.columns * shape.column_bytes);
            if share == 0 {
                return self.by_bucket(&uploaded, spare);
            }
            let expanded = self
                .counted
                .values()
                .map(|it| it.parts.columns(shape, share));
            self.by_bucket(&Vec::from_iter(expanded), spare)
        }))
    }

    /// Regroups what each agent has for every bucket, and ends each bucket with `last(bucket)`.
    fn by_bucket(
        &self,
        agents: &[impl AsRef<[u8]>],
        mut last: impl FnMut(usize) -> Vec<u8>,
    ) -> Vec<u8> {
        let mut all = Vec::new();
        for bucket in 0..self.shape.buckets {
            for bytes in agents.iter().map(AsRef::as_ref) {
                let length = bytes.len() / self.shape.buckets;
                all.extend_from_slice(&bytes[bucket * length..][..length]);
            }
            all.append(&mut last(bucket));
        }
        all
    }

    /// For each bucket and place, the XOR of those of its `inputs` columns whose bit is set.
    fn product(&self, bits: &Shared<u16>, columns: &Shared<u8>, inputs: usize) -> Terms<u8> {
        let (places, width) = (self.shape.columns, self.shape.column_bytes);
        Terms::product((BITS, bits), (Octets, columns), |bits, columns| {
            let mut pages = vec![0; self.shape.buckets * places * width];
            let buckets = (bits.chunks(inputs * places)).zip(columns.chunks(inputs * width));
            for (page, (bits, columns)) in pages.chunks_mut(places * width).zip(buckets) {
                multiply(page, bits, columns, width);
            }
            pages
        })
    }
}

/// One bucket's part of [`Choice::product`]. It takes the columns in strips whose sums fit in registers.
fn multiply(page: &mut [u8], bits: &[u16], columns: &[u8], width: usize) {
    const WORDS: usize = 14;
    const STRIP_BYTES: usize = 8 * WORDS;
    let places = page.len() / width;
    // No branch: another seat lacks this share, and could time one.
    let keeps = std::hint::black_box(Vec::from_iter(bits.iter().map(|it| -(*it as i8))));
    for start in (0..width).step_by(STRIP_BYTES) {
        let strip = start..width.min(start + STRIP_BYTES);
        let inputs = Vec::from_iter(columns.chunks(width).map(|column| {
            let mut words = [[0; 8]; WORDS];
            words.as_flattened_mut()[..strip.len()].copy_from_slice(&column[strip.clone()]);
            words.map(i64::from_ne_bytes)
        }));
        for (place, column) in page.chunks_mut(width).enumerate() {
            let mut sum = [0; WORDS];
            for (input, keeps) in inputs.iter().zip(keeps.chunks_exact(places)) {
                let keep = i64::from(keeps[place]);
                (sum.iter_mut().zip(input)).for_each(|(sum, word)| *sum ^= word & keep);
            }
            let sum = sum.map(i64::to_ne_bytes);
            column[strip.clone()].copy_from_slice(&sum.as_flattened()[..strip.len()]);
        }
    }
}
