//! The system's clocks and entropy, which on a life's thread follow from its seed.
//!
//! The product's shells, the standard library's hash maps and tokio's timers all ask the C library. This
//! program defines the two functions that they call, and so needs no seam in any of them.
#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::time::UNIX_EPOCH;

use lantern_agent::SimulatedAgent;
use lantern_simulation::START_MS;
use libc::{c_int, c_uint, c_void, clockid_t, timespec};
use rand::rngs::{StdRng, SysRng};
use rand::{Rng, SeedableRng, TryRng};

/// Every machine started an hour before the life.
const BOOTED_MS: u64 = START_MS - 3_600_000;

thread_local! {
    static NOW_MS: Cell<Option<u64>> = const { Cell::new(None) };
    static ENTROPY: RefCell<Option<StdRng>> = const { RefCell::new(None) };
}

/// The thread must be new, so that nothing on it has been seeded yet.
pub fn take_over(seed: u64) {
    let mut entropy = StdRng::seed_from_u64(!seed);
    ENTROPY.set(Some(StdRng::seed_from_u64(!seed)));
    set_time(START_MS);
    let mut drawn = [[0; 8]; 2];
    SysRng.try_fill_bytes(&mut drawn[0]).unwrap();
    entropy.fill_bytes(&mut drawn[1]);
    assert_eq!(drawn[0], drawn[1], "the entropy is still the kernel's");
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis();
    assert_eq!(now_ms, START_MS.into(), "the clock is still the kernel's");
}

pub fn set_time(unix_ms: u64) {
    NOW_MS.set(Some(unix_ms));
    SimulatedAgent::set_uptime(unix_ms - BOOTED_MS);
}

pub fn now_ms() -> u64 {
    NOW_MS.get().expect("a life's thread")
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    let ms = match (NOW_MS.get(), clock) {
        (Some(ms), libc::CLOCK_REALTIME) => ms,
        (Some(ms), libc::CLOCK_MONOTONIC | libc::CLOCK_BOOTTIME) => ms - BOOTED_MS,
        // SAFETY: the arguments are the caller's.
        _ => return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, time) } as c_int,
    };
    // SAFETY: the caller gives room for one.
    unsafe {
        (*time).tv_sec = (ms / 1000) as _;
        (*time).tv_nsec = (ms % 1000 * 1_000_000) as _;
    }
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, bytes: usize, flags: c_uint) -> isize {
    let draw = |entropy: &RefCell<Option<StdRng>>| {
        let mut drawn = vec![0; bytes];
        entropy.borrow_mut().as_mut()?.fill_bytes(&mut drawn);
        Some(drawn)
    };
    match ENTROPY.try_with(draw) {
        Ok(Some(drawn)) if bytes > 0 => {
            // SAFETY: the caller gives room for so many.
            unsafe { drawn.as_ptr().copy_to(buffer.cast(), bytes) };
            bytes as isize
        }
        // SAFETY: the arguments are the caller's.
        _ => unsafe { libc::syscall(libc::SYS_getrandom, buffer, bytes, flags) as isize },
    }
}
