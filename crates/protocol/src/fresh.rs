//! Random numbers that a copy of the process's memory does not repeat.
//!
//! A virtual machine that is resumed from a snapshot brings every generator back to an earlier state.
//! Salts, cover, shares, nonces and queries would then come twice, and a relay could subtract one
//! from the other. So the generator takes in the kernel's entropy and the clock whenever it is used
//! in a new millisecond, and any one of the three is enough. See journal/snapshots.md.

use std::cell::RefCell;
use std::convert::Infallible;
use std::time::{Duration, UNIX_EPOCH};

use rand::rngs::{StdRng, SysRng};
use rand::{Rng, RngExt, SeedableRng, TryCryptoRng, TryRng};
use zeroize::Zeroizing;

use crate::Hash;

thread_local! {
    static GENERATOR: RefCell<Generator> = RefCell::new(Generator {
        rng: rand::make_rng(),
        stirred: Duration::MAX,
    });
}

/// Use this for whatever must be secret or unique. It has no state of its own, so it may be kept.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fresh;

struct Generator {
    rng: StdRng,
    /// By the wall clock, since the steady one stands still in a snapshot.
    stirred: Duration,
}

pub fn rng() -> Fresh {
    Fresh
}

impl Generator {
    fn at(&mut self, now: Duration, kernel: impl FnOnce(&mut [u8])) -> &mut StdRng {
        if now.as_millis() != self.stirred.as_millis() {
            let mut entropy = Zeroizing::new([0; 32]);
            kernel(&mut *entropy);
            let own = Zeroizing::new(self.rng.random::<[u8; 32]>());
            let seed = Hash::of(&[&*own, &*entropy, &now.as_nanos().to_le_bytes()]);
            (self.rng, self.stirred) = (StdRng::from_seed(seed.0), now);
        }
        &mut self.rng
    }
}

fn draw<T>(take: impl FnOnce(&mut StdRng) -> T) -> Result<T, Infallible> {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    let kernel = |bytes: &mut [u8]| {
        SysRng
            .try_fill_bytes(bytes)
            .expect("the kernel has entropy")
    };
    Ok(GENERATOR.with_borrow_mut(|generator| take(generator.at(now, kernel))))
}

impl TryRng for Fresh {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        draw(Rng::next_u32)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        draw(Rng::next_u64)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        draw(|rng| rng.fill_bytes(bytes))
    }
}

impl TryCryptoRng for Fresh {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_copies_of_a_generator_part_if_either_the_clock_or_the_kernel_differs() {
        let resumed = |now_ns, kernel| {
            let mut snapshot = Generator {
                rng: StdRng::seed_from_u64(1),
                stirred: Duration::ZERO,
            };
            let now = Duration::from_nanos(now_ns);
            snapshot.at(now, |bytes| bytes.fill(kernel)).next_u64()
        };
        assert_eq!(resumed(1_000_000, 0), resumed(1_000_000, 0));
        assert_ne!(resumed(1_000_000, 0), resumed(1_000_001, 0));
        assert_ne!(resumed(1_000_000, 0), resumed(1_000_000, 1));
    }
}
