//! A question in the form that a relay multiplies.

use pulp::{Scalar, Simd, WithSimd};

use crate::bits::{pack, packed_bytes, unpack};
use crate::error::Error;
use crate::modular::{
    Q_BITS, canonical, inverse_of_power_of_two, rounded, small, vectors, widened,
};
use crate::processor::Processor;
use crate::public::PublicHalves;
use crate::ring::{N, RING};
use crate::shape::{SELECTOR_BITS, Shape};

/// One slot's question. It holds no secret.
#[derive(Clone)]
pub struct Question {
    /// That of the public halves.
    pub(crate) seed: [u8; 32],
    /// For each block, its inputs. They are scaled so that no transform of an answer needs a division.
    pub(crate) inputs: Vec<i32>,
}

impl Question {
    /// Any bytes of the right length are a question.
    pub fn decode(public: &PublicHalves, bytes: &[u8]) -> Result<Self, Error> {
        Error::unless_long("the question", bytes, public.shape.question_bytes())?;
        Ok(Self {
            seed: public.seed,
            inputs: (Processor::default().arch).dispatch(Decoding(public.shape, bytes)),
        })
    }

    /// The bytes that it was decoded from, if a phone made them. Others may give the same numbers.
    pub fn encode(&self, public: &PublicHalves) -> Result<Vec<u8>, Error> {
        if self.seed != public.seed {
            return Err(Error::OtherLayout);
        }
        let shape = public.shape;
        let (blocks, width) = (shape.blocks(), shape.padded_channels());
        let take = |start: usize, width: usize| {
            let inputs = self.inputs.chunks(shape.inputs());
            Vec::from_iter(inputs.flat_map(|it| &it[start..][..width]).copied())
        };

        let (mut selector, mut bytes) = (take(0, width), Vec::new());
        RING.join(Scalar, &mut selector, width, 1);
        let numbers = (0..shape.channels * blocks)
            .map(|it| rounded::<SELECTOR_BITS>(selector[it % blocks * width + it / blocks]));
        pack::<SELECTOR_BITS>(&Vec::from_iter(numbers), &mut bytes);
        for digit in 0..shape.digits() {
            let mut key = take(width + digit * shape.fold, shape.fold);
            key.iter_mut().for_each(|it| *it = canonical(*it));
            RING.to_coefficients(&mut key);
            pack::<Q_BITS>(&key, &mut bytes);
        }
        Ok(bytes)
    }

    /// What it takes of a relay's memory.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.inputs)
    }
}

struct Decoding<'a>(Shape, &'a [u8]);

impl WithSimd for Decoding<'_> {
    type Output = Vec<i32>;

    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) -> Vec<i32> {
        let Self(shape, bytes) = self;
        let (selector_bytes, key_bytes) = bytes.split_at(shape.selector_bytes());
        let (blocks, width) = (shape.blocks(), shape.padded_channels());
        let mut inputs = vec![0; blocks * shape.inputs()];

        let (mut selector, numbers) = (
            vec![0; blocks * width],
            unpack::<SELECTOR_BITS>(selector_bytes),
        );
        for (step, row) in selector.chunks_exact_mut(width).enumerate() {
            for (out, numbers) in row
                .iter_mut()
                .zip(numbers[..shape.channels * blocks].chunks_exact(blocks))
            {
                *out = numbers[step];
            }
        }
        (selector.iter_mut()).for_each(|it| *it = widened::<SELECTOR_BITS>(*it));
        RING.split(simd, &mut selector, width, 1);
        put(simd, &mut selector, blocks, (&mut inputs, shape), 0);

        for (digit, bytes) in key_bytes.chunks(packed_bytes(N, Q_BITS)).enumerate() {
            let mut key = unpack::<Q_BITS>(bytes);
            key.iter_mut().for_each(|it| *it = canonical(*it));
            RING.to_values(&mut key);
            put(
                simd,
                &mut key,
                N,
                (&mut inputs, shape),
                width + digit * shape.fold,
            );
        }
        inputs
    }
}

/// Divides the numbers, and gives each block its share of them from its input `start` on.
#[inline(always)]
fn put<S: Simd>(
    simd: S,
    numbers: &mut [i32],
    divisor: usize,
    (inputs, shape): (&mut [i32], Shape),
    start: usize,
) {
    let scale = inverse_of_power_of_two(divisor);
    for it in vectors::<S>(numbers).0 {
        *it = scale.times_each(simd, *it);
    }
    let shares = numbers.chunks(numbers.len() / shape.blocks());
    for (inputs, numbers) in inputs.chunks_mut(shape.inputs()).zip(shares) {
        for (input, &number) in inputs[start..].iter_mut().zip(numbers) {
            *input = small(number);
        }
    }
}
