# The largest agent at the light pace

**Problem.** One sender's list of 600,000 took 28 s where its columns need about 22, and a killed agent should send again within two pages.

**Method.** `cargo bench -p lantern-agent --bench surge -- LANTERN --light --alone [--crash]`: one agent with 18,944 channels on four cores, six relays, and files in memory.
Waits are until "saved", read once a second. No phone read the pages. Other work kept the machine's remaining cores busy, and **each figure is one run**.

**Roofline.** With a text of 280 random letters, the slowest 1% need five columns: 20 s, and about a second more for intake and the receipt.
To lose no page, the agent must seal every channel's first column within one page, and so read 600,000 rows in 4 s: 6.7 µs a row for whatever is serial.

| Change, each on top of the last | p99 | CPU | Peak memory |
| --- | --- | --- | --- |
| The packer | 25.7 s | 39 s | 553 MiB |
| Rows opened outside the store's lock | No gain in a run with a crash | | |
| Streams | No gain in a run with a crash: 27.9 s from the restart, as before | 38 s, against 42 | 380 MiB |
| Pieces of 48 columns for each signer, not 8, and one search for a row's term | 25.7 s | 36 s | 376 MiB |
| One thread reads each channel's rows, and then hands the channel to a signer | **21.9 s** | 34 s | 375 MiB |

**Wrong guesses.** Shortening the work under the lock, and then making pieces larger, each left the three signers at 1.3 cores. The cost was in passing the lock between threads.
With one reader the first page's sealing takes about 4.5 s in place of 7, and the signers' CPU falls from 16 s to 11. That reader is now the limit: each row is a search of the terms, a search in SQLite and mostly a read of its page.
Keeping every pair in memory would remove that for about 100 MB, and was not tried.

**Worse runs.** While other programs shared the same cores, the last two rows gave 33.6 s and 48.0 s. The load was not the same in both, so it is open whether one reader is worse on a starved machine.

## After a kill

With that list queued the agent answers, and has begun to seal, 3.2 to 4.5 s after it starts (6.7 s on shared cores). Nearly all of that is one thread reading the roster.

| Change | Gain |
| --- | --- |
| It acts on the relays' stamps at once, not at two ticks, and waits 0.25 s for a dead relay, not 2 s | Up to 0.45 s, or 2.2 s, by the code. Not timed |
| A scan takes the rows' terms 64 at a time | Lost in the noise |
| The store is not compacted for five minutes after a start with alerts queued | Not timed |
| In a mailing of over 1,000 letters, one of each length is compressed to measure them all | Not timed |

**Open.** A start reads every queued alert three times and checks the whole file before it sends, so it grows with a mailing of separate letters. 600,000 of those make a store of over 1 GB,
and will not be sending within two pages. That run was stopped before they had all been handed in. A turn whose offer time passes before the agent has sealed anything carries cover:
to hold the offer back would show relays that she has something to send.

This is `slow-start-in-a-mailing`. Its test counts calls to the disk before the first real column: 216 with 500 letters queued, and 10,635 with 4,000. Three things each read all of the mailing, so a fix must change all three:

| What | What it would take |
| --- | --- |
| SQLite's integrity check, and the comparison of the two copies | Doing them in slices, after sending has begun |
| No alert is trusted until its whole table adds up to the tally, or a lost write could bring back a cancelled one | A sum for each range of numbers, which changes the format |
| Counts, deadlines and each channel's queue are made from the rows. The most pressing alert may be the last | A stored index of open alerts, with each one's priority, people and deadline |

## How a preview estimates its time

The agent adds up the bytes that go before the alert's end in each channel, and takes the longest wait for that many turns. It follows every change of pace or layout that has been announced.
When her channels change, an unfinished alert starts again, and the estimate errs on the high side. Only an express alert that is sent now cannot be passed by a later one.
