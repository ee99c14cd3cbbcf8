# Replicas that lack a page hide the one that has it

**Open.**

**Found by** a model testing the light pace.

**How it shows.** Of three replicas, one missed a saved alert, and one returns with an older disk. The third has the alert, and is cut off from those two but not from phones. Light readers reach all three, say `CUT OFF`, and do not show it in 25 s. Whole readers show it.

**Likely cause.** A light reader turns to whole pages only if `lone_holders` finds no replica that offers a full team. The first two offer one, though it lacks the page.

A change there would not be enough. The replica with the old disk gives its word, so some phones never dial the third. The test does not cover that part.

Encrypted reads are no way out, since a replica that is alone has no partner. They have the same bug: the phone asks a majority whether a page exists, and here all of that majority say no. If a holder is among those asked, an encrypted reader does turn to whole pages.

**Test.** `a_team_that_lacks_the_pages_does_not_hide_the_replica_that_has_them`, which is expected to fail.

**Attempt.** [One patch](../../experiments/phone-rules/README.md) failed.
