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
