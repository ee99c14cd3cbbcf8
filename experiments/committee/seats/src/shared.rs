//! What a seat can do with shares by itself: anything linear, and its part of a product.

use lantern_protocol::committee::SEATS;

use crate::ring::Ring;

/// Each pair of shares. The first four have each share once in first place.
pub(crate) const PAIRS: [(usize, usize); 6] = [(0, 1), (1, 2), (2, 3), (3, 0), (2, 0), (1, 3)];

/// A vector that is the sum of four shares, as the seat that lacks one of them holds it.
pub(crate) struct Shared<E>(pub [Option<Vec<E>>; SEATS]);

/// A vector that is the sum of six terms, one for each of [`PAIRS`]. A term is known to the two seats
/// that hold both shares of its pair.
pub(crate) struct Terms<E>(pub [Option<Vec<E>>; 6]);

impl<E> Shared<E> {
    pub fn held_by(seat: usize, mut share: impl FnMut(usize) -> Vec<E>) -> Self {
        Self(std::array::from_fn(|nth| (nth != seat).then(|| share(nth))))
    }

    /// Applies a linear map. One that adds a constant must do so to share 0 alone.
    pub fn map<F>(&self, mut linear: impl FnMut(usize, &[E]) -> Vec<F>) -> Shared<F> {
        let mapped = |nth: usize| self.0[nth].as_deref().map(|share| linear(nth, share));
        Shared(std::array::from_fn(mapped))
    }

    /// # Panics
    /// For the share that this seat lacks.
    pub fn share(&self, nth: usize) -> &[E] {
        self.0[nth].as_deref().expect("this seat holds the share")
    }

    pub fn len(&self) -> usize {
        self.0.iter().flatten().next().map_or(0, Vec::len)
    }
}

impl<E: Copy> Terms<E> {
    /// The terms of `bilinear(left, right)`. If `left`'s ring is not `ring`, both must be binary.
    pub fn product<L: Ring, R: Ring<Element = E>>(
        (left_ring, left): (L, &Shared<L::Element>),
        (ring, right): (R, &Shared<E>),
        bilinear: impl Fn(&[L::Element], &[E]) -> Vec<E>,
    ) -> Self {
        Self(std::array::from_fn(|term| {
            let (g, h) = PAIRS[term];
            let (left_g, left_h) = (left.0[g].as_deref()?, left.0[h].as_deref()?);
            let (right_g, right_h) = (right.share(g), right.share(h));
            // Over all pairs this has each square three times, which in a binary ring is once.
            if ring.is_binary() {
                let sums = (left_ring.sum(left_g, left_h), ring.sum(right_g, right_h));
                return Some(bilinear(&sums.0, &sums.1));
            }
            let mut sum = bilinear(left_g, right_h);
            ring.add(&mut sum, &bilinear(left_h, right_g));
            if term < SEATS {
                ring.add(&mut sum, &bilinear(left_g, right_g));
            }
            Some(sum)
        }))
    }

    pub fn minus(mut self, ring: impl Ring<Element = E>, less: &Shared<E>) -> Self {
        for (share, term) in self.0.iter_mut().take(SEATS).enumerate() {
            if let Some(term) = term {
                ring.subtract(term, less.share(share));
            }
        }
        self
    }

    /// # Panics
    /// If this seat is one of the pair.
    pub fn of(&self, g: usize, h: usize) -> &[E] {
        let term = PAIRS.iter().position(|it| [(g, h), (h, g)].contains(it));
        let known = term.and_then(|term| self.0[term].as_deref());
        known.expect("this seat knows the term")
    }

    pub fn len(&self) -> usize {
        self.0.iter().flatten().next().map_or(0, Vec::len)
    }
}
