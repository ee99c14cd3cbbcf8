# N109: the phone's locks could not work on Android and Apple systems

**Found by** a model reviewing the code, by reading only.

**How it showed.** It has not been seen. On Android no phone would open, and on Apple systems a run would fail or show wild numbers.

**Cause.** Rust 1.95's `File::lock` is unsupported on Android. BSD kernels keep `flock` and range locks in one table, and a 32-bit offset cannot hold the ranges.

**Fix.** Locks are `flock` through rustix. Ranges carry a run's progress only on 64-bit Linux and Android. Elsewhere it is written into the lock file, and counts while that is locked. From the same review: a proxy's user or password of 0 or over 255 bytes is refused, since it could never connect.

**Cost.** On those other systems, an unsynced write for each page. Nothing was run on them.

**Test.** `written_numbers_count_only_during_the_run_that_wrote_them` runs the other way on Linux. No test here can fail for the old locks.
