# N65: one reader's fetch closed the link that all light readers share

**Found** by a model testing the guards. With a stranger sending fetches of exactly 16,384 bytes, an honest light reader left its
relay 72 times in 70 s and showed no alert.

**Cause.** A Pass is about 19 bytes longer than the Fetch that it carries, and has the same limit. The partner ends a link at a
frame that is too long.

**Fix.** The source refuses a Fetch whose Pass would not fit. The other way for one reader to end the link was a fetch that
waited 3 s for the partner's uplink, so a partner now answers every Pass within the 1.2 s for which the source waits.

**Test.** `a_fetch_that_only_just_fits_its_frame_leaves_the_shared_link_open` in `crates/serve/tests/light.rs`. The deadline has no test of its own.
