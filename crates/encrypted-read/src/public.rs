//! The random halves of a question's ciphertexts, which are the same for a whole bucket and never sent.

use crate::bits::{packed_bytes, unpack};
use crate::error::Error;
use crate::modular::{Factors, Q, Q_BITS, inverse_of_power_of_two};
use crate::ring::{N, RING};
use crate::shape::Shape;
use crate::stream::{Stream, hash};

pub struct PublicHalves {
    pub(crate) shape: Shape,
    /// Names the federation, the bucket and the layout.
    pub(crate) seed: [u8; 32],
    /// The values of a polynomial for each group, and then for each digit. They are divided by N, so that
    /// transforming a product back gives its true coefficients.
    halves: Vec<Factors>,
}

impl PublicHalves {
    /// They are hashed, so that nobody chooses them, and no precomputation serves two buckets.
    pub fn new(
        federation: &[u8; 32],
        bucket: u16,
        layout_id: &[u8; 16],
        channels: usize,
    ) -> Result<Self, Error> {
        let shape = Shape::new(channels)?;
        let numbers = [bucket, channels as u16].map(u16::to_be_bytes);
        let seed = hash(
            "lantern public halves",
            &[federation, layout_id, numbers.as_flattened()],
        );
        let mut stream = Stream::new(&seed);
        let mut uniform =
            std::iter::repeat_with(|| unpack::<Q_BITS>(&stream.take(packed_bytes(N, Q_BITS))))
                .flatten()
                .filter(|&it| it < Q);
        let scale = inverse_of_power_of_two(N);
        let halves = (0..shape.groups() + shape.digits()).map(|_| {
            let mut polynomial = Vec::from_iter(uniform.by_ref().take(N));
            RING.to_values(&mut polynomial);
            Factors::new(&polynomial, scale)
        });
        Ok(Self {
            shape,
            seed,
            halves: halves.collect(),
        })
    }

    pub fn shape(&self) -> Shape {
        self.shape
    }

    pub(crate) fn of_groups(&self) -> &[Factors] {
        &self.halves[..self.shape.groups()]
    }

    pub(crate) fn of_digits(&self) -> &[Factors] {
        &self.halves[self.shape.groups()..]
    }
}
