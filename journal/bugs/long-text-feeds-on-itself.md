# N85: on a rota a long text was sent again and again

**Found by** a model testing the rota.

**How it showed.** With turns 20 pages apart, 4,000 bytes were saved for 84 of 150 people in 60 turns.

**Cause.** Tails always went before records, and were too old to look back to by the time that a few records were out.

**Fix.** Readers wait a day for what comes later. So once tails have aged, records go first, up to six columns for each tail, and one more pass of the tails completes them all.

**Cost.** Those records wait that much longer for their text. Alerts that end within 128 pages are packed as before.

**Test.** `a_long_text_ends_although_her_turns_are_far_apart` in `worker/tests/room.rs`.
