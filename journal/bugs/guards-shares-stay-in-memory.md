# Erased shares stayed in a relay's memory

**Found** by a model testing the guards of 0.6.0.

**How it showed.** A third of 240 seeds were in a partner's memory after their connections had ended and their key had expired.

**Cause.** A share held its seed inline, and only its last place was wiped. Each move left a copy, as in the list of opened shares. Hashes and ciphers also leave their inputs on the stack.

**Fix.** Seeds and sealing keys are boxed, so they never move. The stack is wiped after making a key, opening a share and summing.

Sealing keys also came from a thread's generator, whose state gives its earlier output again. They now come from the kernel. That was found by reading, and no test searches for keys.

**Cost.** An allocation for each share, and zeroing 64 KiB for each opening and each batch of sums.

**Test.** `a_share_that_was_opened_moved_and_used_leaves_no_copy_of_its_seed`. Its first version passed without the fix. It found 41 copies once the work had a thread of its own, whose freed memory the search does not reuse.
