# N30: an outdated correction went out after the last one

**Found by** a model testing the send path.

**How it showed.** After corrections for the north, the south and everyone, the north's went out last, and phones marked the last word as corrected.

**Cause.** A second correction overwrote the one link to the first.

**Fix.** A correction looks at every version of its [series](../series.md), and stops all that it covers. One that it does not cover leaves out those who have the newer.

**Cost.** A series has at most 1,000 versions. The store has a new format.

**Test.** `worker/tests/life/series.rs`.
