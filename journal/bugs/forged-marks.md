# A fellow recipient can use up a light reader's fetches (closed)

**Found by** a model reviewing bundles.

**How it shows.** While a voucher or a text is missing, a fellow recipient who can publish columns marks some with its key. A light reader fetches each, oldest first, so her other alerts wait.
She is told `FETCHING`, and then `WAITING`, after which whole reads get everything.

**Cause.** The mark is made with a key that all recipients hold, so only a fetch tells his column from the organizer's.

**Tried.** In the phone's simulation, a record waited for its text while two forged marks came in each of 400 pages. Fetches that finished nothing were counted by the record's page.
Past 32 of them, its marks were skipped, or fetched only when nothing else was wanted. Each cell is one seeded run of light reads.

| | As it is | Skipped | Fetched last |
| --- | --- | --- | --- |
| Ten other alerts come meanwhile | None is shown. `WAITING` | Nine in 3 to 4 s, one in 42 s | The same, and `WAITING` |
| The true text comes after 40 pages | Shown | **Lost**, with no `WAITING` | Shown |
| After 100 | Shown. `WAITING` | **Lost**, with no `WAITING` | Shown |
| After 300 | `WAITING` | **Lost**, with no `WAITING` | `WAITING` |

Skipping turns a delay into a loss. Fetching last helps, but is no cure, and was not kept. An alert still took 42 s, since the limit must exceed the 20 and more fetches of an honest text.
By the code, though not by a run, it has two more faults. Honest texts whose records share a page would pass the limit too. And while a voucher is missing he can make a false bundle in each page, which has a count of its own.

**No cure within this format.** Let more columns bear the mark than she has fetches in 10 s. The digests look the same whichever of them is the true text.
So in any order of fetching the true one can come last, and be late, and under any limit it can be left out. Fetching faster would show the replicas that a record waits.
A cure needs a mark that only the organizer can make for each member, which is a new record format.

**Test.** `a_fellow_recipient_cannot_spend_a_light_readers_fetches_on_an_alert_that_never_ends` was expected to fail.

**Closed.** Reads by digests and fetches are gone, and the test with them.
