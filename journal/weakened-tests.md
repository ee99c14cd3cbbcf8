# Five tests that were weakened

A review of release 0.3.0 named commits that had changed a test to make it pass. Each was looked at again apart from the change that it came with.

## The twins' huge alert (e213d0d): restored

"A huge alert against silence" compares an agent that signs without pause with one that is idle. When audience keys came, the long roster's keys took minutes
to deliver, so its agent was signing in "silence" too, and the alert was moved to that very agent. A leak through her load could no longer show in that pairing.

Waiting for 50,000 keys would have added minutes to every check, and more with 600,000. So that agent now makes none (`org run --key-delay never`), and the
twins begin only when all three agents say that no key is waiting. Alerts that use keys are still compared, from the other two agents, in the surge.
A huge alert with keys is not.

## Eight buckets under a budget (c330a9f): restored, and the page corrected

The test said that a federation of 8 buckets at ε = 1 is always at its full pace, as docs/budget.md did. Shorter columns raised the full pace, the test failed,
and 8 was changed to 4. The page was left, and was wrong.

The least pace is what drains a load of the noise's size in four periods, 125 / εB columns, and the width of a column has no part in it. So 8 buckets rest
at 16 columns, and only 6 or fewer at all of 20. The page also said that the floor is left below 256 buckets, and it is left below 94. The test now has each of the page's figures.

## A light reader's backlog (ca7f21a): justified, and made stricter

The bound went from an eighth of the whole pages' bytes to a sixth. An eighth cannot be met with short records, whose digests are a larger share of a column:

| | A page | Its digests | The bound | Room beside the digests |
| --- | --- | --- | --- | --- |
| Long records, an eighth | 5,485 B | 416 B | 686 B | 270 B |
| Short records, a sixth | 4,675 B | 520 B | 779 B | 259 B |

So the reader's own overhead was held as tightly as before. But a share of the page hides that, and the reader uses only 111 bytes beside the digests. The test now
bounds that part by itself, at 125.

## Half the pace on short uplinks: replaced

Short uplinks used to shrink pages, to no less than half the pace. They now skip rounds, so the same promise reads differently: every page has its full size,
between an eighth and a half of the rounds are skipped, and all 600 notifications arrive.

## Exports that are not the project's: no longer silent

The check of real exports passed when their folder, which is outside the repository, was missing. It is now listed as ignored, and fails when it is asked for without them. The same
checks always run on the project's own fixtures.

## Changes made for release 0.4.0

A model that wrote none of them compared each with what it replaced.

| Test | What changed | Verdict |
| --- | --- | --- |
| An invite for a round far from the agent's clock (ecd2d46) | One helper's word used to give `Untimely`, which blames her clock. It now gives `Misdated`, and a second helper's gives `Untimely` | Stricter: both invites must still be refused, and the blame is checked too |
| The feed's dispatcher (639eb8b) | The link was 24 kbit/s a phone, for pages of 20 columns. It is now sized so that the default pages fill 82.7% of it | As strict. Left alone, format 3's narrower columns would have made the link a tenth roomier. No assertion changed |
| The city's bytes (da0bf0a) | A window of 11 bytes a second became one of 31, and the page lost its 45 bytes of context | Looser, and restored: the test now has the exact figure, 2,330 |
| An upgrade's bytes (0869a18) | "No more bytes" became "half a percent more", at every pace | The administrator's guide says so, but only paces 11 to 16 use it. The others are held to no more again |
| The budget on real processes (da0bf0a) | It was pinned to format 2, so no test ran a budget on real processes with the default records | Weaker, and restored. It passes on format 3 with every figure unchanged |
| Light reads under faults (6bf342a, 7b208ec) | It moved to `light_faults.rs`, with four times the schedules and two harder cases. The simulated source's wait for its partner fell from 1.6 to 1.2 s, with the real one's | Stricter: the same 10 s and the same first seeds |
| The city, when all relays restart or are starved | The first allowed late pages for a hundredth of the phones, and the second a page in a thousand | Both were loose, and a8a7ef6 and 6f53f2a had already put them back to none. They run 12 relays. At 48, [a few pages are late](city-simulation.md#not-solved), and no test sees that |

## Changes made for returning phones and starved relays

Another model that wrote none of them compared these.

| Test | What changed | Verdict |
| --- | --- | --- |
| The dispatcher's `phones_that_return_*` (719b08b) | Every new page had 2.4 s. For their first ten pages, phones that returned now have 5 s | Looser for those, and rightly: it is the price of lead-ins. Those who stayed keep 2.4 s, and the lead-in must now come in time |
| The dispatcher's `large_networks_*` (719b08b) | 3 s became 4 s for the first ten pages | Looser, and these phones never left. It is the same price, and 4 s is where a phone changes relay, so it can go no further |
| The city's `STARTS_WITHIN_MS` (719b08b) | Phones start within 5 s, not 10 | **It hides a cost.** With 10 s, 16 of the 17 tests pass, but on uneven uplinks a page takes 3.3 s against a limit of 2. So 10 s after all phones have started, some still lag. None is late or over 4 s. Not restored, since the lag is by design. The same commit made every case stricter: a page counts only with the three before it |
| A light reader's alert in a bundle, under faults (f6e5fe3) | She was last of 151, and is now in the middle of 81 | Rightly replaced. The old alert takes two fetches (4.9 s), so it never tested a bundle. It still passes under every fault |
| Starved relays (cc827c8) | The least share of rounds rose from 40 and 12% to 60 and 22% | Stricter |
| Their control, `Unthrottled` (cc827c8) | It now also turns off the extra half round and the leader's wait | It still shows that the test sees a collapse, but no longer that the throttle by itself is needed. No control has just one of the three off |
| A passed-over replica's return (7e28dbc) | It may cost 4 rounds of 60. The test's first draft, which never landed, allowed 2 | New, so nothing was weakened. It costs 3 rounds of 500 ms, for an election that the cure needs |
