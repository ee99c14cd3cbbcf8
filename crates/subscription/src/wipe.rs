//! Hashes and ciphers leave copies of their inputs on the stack, where an idle thread keeps them.

/// More than any work here takes, even in a build that is not optimized.
const STACK_BYTES: usize = 64 << 10;

/// What `work` returns must hold its secrets on the heap, since each move leaves a copy behind.
pub(crate) fn wiping_stack<T>(work: impl FnOnce() -> T) -> T {
    let value = below(work);
    zeroize::zeroize_stack::<STACK_BYTES>();
    value
}

#[inline(never)]
fn below<T>(work: impl FnOnce() -> T) -> T {
    work()
}
