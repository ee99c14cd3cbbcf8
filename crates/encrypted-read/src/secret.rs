//! The phone's side: asking, and reading an answer.
//!
//! No branch, division or index here depends on the secret, the noise, the channel or what is read.

use pulp::Scalar;
use rand_core::CryptoRng;
use subtle::{ConditionallySelectable, ConstantTimeEq};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::bits::{pack, unpack};
use crate::error::Error;
use crate::modular::{
    Factors, Q_BITS, canonical, inverse_of_power_of_two, reduced, rounded, small,
};
use crate::public::PublicHalves;
use crate::ring::{N, RING, coefficient};
use crate::shape::{
    MAX_ROW_BYTES, NOISE_ETA, OWN_BITS, PART_BYTES, SCALE, SECRET_ETA, SELECTOR_BITS, SHARED_BITS,
    Shape, VALUE_BITS, own_bytes, shared_bytes, values,
};
use crate::stream::{Stream, hash};

type Numbers = Zeroizing<Vec<i32>>;

/// Hashes and ciphers leave copies of their inputs on the stack. This is more than any work here takes.
const STACK_BYTES: usize = 32 << 10;

/// The key to one slot's answers.
///
/// The public halves repeat, so two questions under one secret would give both channels away. Therefore a
/// secret exists only as the result of asking, and cannot ask again.
#[derive(ZeroizeOnDrop)]
pub struct Secret {
    #[zeroize(skip)]
    shape: Shape,
    /// On the heap, since each move of a value leaves a copy behind.
    channel: Box<[u16]>,
    values: Numbers,
}

impl Secret {
    /// The length of [`Secret::to_bytes`].
    pub const BYTES: usize = (2 + N) * size_of::<i32>();

    /// Returns the secret, and the bytes of its question.
    ///
    /// The secret and the noise are hashed from the layout and the channel too. So even a generator that
    /// repeats itself never puts two different questions under one secret.
    pub fn ask(
        public: &PublicHalves,
        channel: u16,
        random: &mut impl CryptoRng,
    ) -> Result<(Self, Vec<u8>), Error> {
        if usize::from(channel) >= public.shape.channels {
            return Err(Error::NoSuchChannel);
        }
        let asked = ask(public, channel, random);
        zeroize::zeroize_stack::<STACK_BYTES>();
        Ok(asked)
    }

    /// For a phone that reads where it has not asked, as in another of a browser's workers. Never store it.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let mut bytes = Zeroizing::new(Vec::with_capacity(Self::BYTES));
        let sizes = [self.shape.channels as i32, self.channel[0].into()];
        (sizes.iter().chain(self.values.iter())).for_each(|it| bytes.extend(it.to_le_bytes()));
        bytes
    }

    /// From [`Secret::to_bytes`] of the same build. It reads, and can no more ask than the first.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        Error::unless_long("a secret", bytes, Self::BYTES)?;
        let (words, _) = bytes.as_chunks();
        let number = |word: &[u8; 4]| i32::from_le_bytes(*word);
        Ok(Self {
            shape: Shape::new(number(&words[0]) as usize)?,
            channel: Box::new([number(&words[1]) as u16]),
            values: Zeroizing::new(words[2..].iter().map(number).collect()),
        })
    }

    pub fn channel(&self) -> u16 {
        self.channel[0]
    }

    /// Her row of the [`Table`](crate::Table) that has this head and rows of this length.
    ///
    /// Any halves of the right length give some row. A relay can spoil one channel and watch who reacts, so
    /// check the halves first, and do nothing visible because of the row.
    pub fn read(
        &self,
        head: &[u8; 32],
        row_bytes: usize,
        shared: &[u8],
        own: &[u8],
    ) -> Result<Zeroizing<Vec<u8>>, Error> {
        if row_bytes > MAX_ROW_BYTES {
            return Err(Error::RowTooLong);
        }
        Error::unless_long("the shared half", shared, shared_bytes(row_bytes))?;
        Error::unless_long("the own half", own, own_bytes(row_bytes))?;
        let mut row = Zeroizing::new(vec![0; row_bytes]);
        self.read_into(head, shared, own, &mut row);
        zeroize::zeroize_stack::<STACK_BYTES>();
        Ok(row)
    }

    #[inline(never)]
    fn read_into(&self, head: &[u8; 32], shared: &[u8], own: &[u8], row: &mut [u8]) {
        const SPARE_BITS: usize = SHARED_BITS - VALUE_BITS;
        let value =
            |noisy: i32| (noisy.wrapping_add(1 << SPARE_BITS >> 1) >> SPARE_BITS) as u8 & 0xf;
        let halves = shared
            .chunks(shared_bytes(PART_BYTES))
            .zip(own.chunks(own_bytes(PART_BYTES)));
        for (part, (shared, own)) in row.chunks_mut(PART_BYTES).zip(halves) {
            let noisy = self.noisy_values(part.len(), shared, own);
            for (byte, &[low, high]) in part.iter_mut().zip(noisy.as_chunks().0) {
                *byte = value(low) | value(high) << VALUE_BITS;
            }
        }
        Stream::of_row(head, self.channel[0]).xor(row);
    }

    /// One part's values with their noise, modulo 2^`SHARED_BITS`.
    pub(crate) fn noisy_values(&self, part_bytes: usize, shared: &[u8], own: &[u8]) -> Numbers {
        let mut shared = unpack::<SHARED_BITS>(shared);
        RING.to_values(&mut shared);

        // No coefficient of this product reaches q/2, so modulo q it is the product in whole numbers.
        const { assert!((N * SECRET_ETA) << SHARED_BITS < 1 << (Q_BITS - 1)) };
        let mask = self.times(&Factors::new(&shared, inverse_of_power_of_two(N)));
        let residues = self.shape.residues(part_bytes);
        let masks = mask.chunks(self.shape.fold).flat_map(|it| &it[..residues]);
        let mut noisy = Zeroizing::new(vec![0; values(part_bytes)]);
        for ((noisy, own), &mask) in noisy.iter_mut().zip(unpack::<OWN_BITS>(own)).zip(masks) {
            *noisy = (own << (SHARED_BITS - OWN_BITS)).wrapping_sub(mask);
        }
        noisy
    }

    /// The coefficients of the product, each within 2²³ of zero.
    fn times(&self, other: &Factors) -> Numbers {
        let mut product = Zeroizing::new(vec![0; N]);
        other.add_product(Scalar, &self.values, &mut product);
        RING.join(Scalar, &mut product, 1, 1);
        product.iter_mut().for_each(|it| *it = small(*it));
        product
    }
}

#[inline(never)]
fn ask(public: &PublicHalves, channel: u16, random: &mut impl CryptoRng) -> (Secret, Vec<u8>) {
    let shape = public.shape;
    let mut fresh = [0; 32];
    random.fill_bytes(&mut fresh);
    let mut stream = Stream::new(&hash(
        "lantern encrypted secret",
        &[&fresh, &public.seed, &channel.to_be_bytes()],
    ));
    let coefficients = binomials::<SECRET_ETA>(&mut stream, N);
    let mut values = coefficients.clone();
    RING.split(Scalar, &mut values, 1, 1);
    values.iter_mut().for_each(|it| *it = reduced(*it));
    let secret = Secret {
        shape,
        channel: Box::new([channel]),
        values,
    };

    let mut question = Vec::with_capacity(shape.question_bytes());
    pack::<SELECTOR_BITS>(&selector(public, &secret, &mut stream), &mut question);
    let turned = turned(&coefficients, shape.power());
    for (half, worth) in public.of_digits().iter().zip(shape.digit_worths) {
        let (mut key, noise) = (secret.times(half), binomials::<NOISE_ETA>(&mut stream, N));
        for ((key, noise), turned) in key.iter_mut().zip(noise.iter()).zip(turned.iter()) {
            *key = canonical(
                key.wrapping_add(*noise)
                    .wrapping_sub(turned.wrapping_mul(*worth)),
            );
        }
        pack::<Q_BITS>(&key, &mut question);
    }
    (secret, question)
}

/// For each channel, the coefficients of its group's ciphertext that an answer uses for it.
fn selector(public: &PublicHalves, secret: &Secret, stream: &mut Stream) -> Numbers {
    let shape = public.shape;
    let mut selector = binomials::<NOISE_ETA>(stream, shape.channels * shape.blocks());
    let masks = Vec::from_iter(public.of_groups().iter().map(|it| secret.times(it)));
    for (channel, numbers) in selector.chunks_mut(shape.blocks()).enumerate() {
        let is_hers = (channel as u16).ct_eq(&secret.channel[0]);
        numbers[0] = numbers[0].wrapping_add(i32::conditional_select(&0, &SCALE, is_hers));
        let (mask, place) = (&masks[channel / shape.fold], channel % shape.fold);
        for (step, number) in numbers.iter_mut().enumerate() {
            let mask = coefficient(mask, (step * shape.fold) as isize - place as isize);
            *number = rounded::<SELECTOR_BITS>(number.wrapping_add(mask));
        }
    }
    selector
}

/// f(X^`power`).
fn turned(polynomial: &[i32], power: usize) -> Numbers {
    let mut turned = Zeroizing::new(vec![0; N]);
    for (exponent, &it) in polynomial.iter().enumerate() {
        let exponent = exponent * power % (2 * N);
        turned[exponent % N] = if exponent < N { it } else { it.wrapping_neg() };
    }
    turned
}

/// Each is the number of ones among 2η bits, less η.
fn binomials<const ETA: usize>(stream: &mut Stream, count: usize) -> Numbers {
    let each_bytes = (2 * ETA).div_ceil(8);
    let bytes = stream.take(count * each_bytes);
    let numbers = bytes.chunks_exact(each_bytes).map(|bytes| {
        let word = bytes
            .iter()
            .rev()
            .fold(0, |word, &it| word << 8 | u64::from(it));
        ((word & ((1 << (2 * ETA)) - 1)).count_ones() as i32).wrapping_sub(ETA as i32)
    });
    Zeroizing::new(numbers.collect())
}
