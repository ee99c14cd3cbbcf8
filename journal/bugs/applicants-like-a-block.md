# Open: applicants whose ids are like another block's become members

With no gap, `A-1`, `A-2` and `A-3` under `M-1` and `M-2` are imported with no question. So are `APP-1` and `APP-2` under a single `M-1`. The preview names them as new, and they get nothing unless they are invited.

**What is caught.** They are a question if a gap stands above them, or if three quarters of the ids begin with `M-`. They are one too if the first two ids begin with `M-` and theirs has another length, as `APP-` has.

**Why not the rest.** The same bytes are a clean list of flats in blocks M and A, which must import with no question. [The rules](../import-rules.md#rows) have the options.

The expected failure is `so_are_those_whose_beginning_is_as_long_as_the_members`.
