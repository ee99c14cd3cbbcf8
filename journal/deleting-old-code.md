# Deleting what only old programs needed

## The problem

Release 0.7.0 could take a federation from any earlier release to format 4, leave a committee, verify a committee's rounds, and shorten its answers for older peers. Each of those states met every
other feature: plans, recovery, rebalancing, repairs and the agent's status each had a case for a committee. We decided that all programs upgrade together, and that only what users stored must still open.

## What went

Lines of Rust, Python and shell. A file's own test module counts as tests, and code that moved to a new file counts on both sides.

| Step | Commit | Product removed | added | Tests removed | added |
| --- | --- | --- | --- | --- | --- |
| The committee, `fed upgrade`, checks of releases in `fed`; old heads and receipts moved to `protocol/src/old` | 75b988f2 | 975 | 284 | 879 | 184 |
| Old record formats: their vectors and Python modules moved, and the text coder takes no format | bae2a649 | 20 | 23 | 17 | 19 |
| Fallbacks for older relays, agents and phones | 67f76909 | 66 | 29 | 27 | 5 |
| **All** | | **1,061** | **336** | **923** | **208** |

Old code in replies, leaves and the phone's keeper went with the changes to those parts, and is not counted here.

**Two wrong guesses.** We expected a writer of formats 1 to 3, but 0.6.0 had deleted it, and its tests already read recorded columns. We also expected old messages on the links. A search for variants
that nothing sends, and of the commits that mention an older peer, found none: earlier releases had changed frames outright. What remained were two optional fields of a pong, whole files for a peer of
another release, and a default format for phones that named none.

## The move to format 4

| Option | Verdict |
| --- | --- |
| Keep `fed upgrade` whole | It needs the estimate of rosters from lanes (173 lines), every old format's costs, and cases in plans and recovery |
| Keep it, with lanes in proportion | Short, but a committee gave a roster of 300,000 six lanes, so her alerts would be slow and nothing would say why |
| **Leave it to release 0.7.0** | Chosen. Signing needs no network, so it also works for someone who has upgraded everything first |

Until then relays serve the old pages and make empty ones, agents hold their alerts, and `fed` signs no version in an old format. All of them print one sentence, which names the step.
A recovery to a version from before the move is refused too, and names 0.7.0.

The tests of archived stores sign the settings and lanes that the real 0.7.0 gave each old archive, which are in `crates/cli/tests/stores/format-4.json`. They check all that they did before.

## A committee is now read as a rota

[Retiring the committee](retiring-the-committee.md) kept the check of attestations, lest one leader write any page under a committee's version. But a rota's leader can already fill any organizer's
column, phones verify each alert, and no agent offers under an old format. So the check protected nothing, and without it a committee needs no state of its own.
No release made a page under format 4 with a committee, so reading such a version as a rota changes no page. `selection` stays in the directory only because it is signed.

## What was kept

| Kept | Why |
| --- | --- |
| `notification/src/old`, `protocol/src/old`, `reader/lantern_reader/old` | A phone that was away reads old pages, and a replica must sign an old log's last rounds as its peers did |
| The stores' migrations, old invitations, and keys from before the eras | Users stored or printed them |
| Whole signatures in certificates of format 1 | It is one line, and the replica's simulation covers that form through it |
| Shards of one and of five | A federation may still have them under 0.7.0, and it needs them running to rebalance |
| The agent's hold under an old format | It is the refusal, and it loses nothing |
| 426, `TOO OLD`, and the refusal of `lantern org` to command an agent of another release | They serve the next release |
| `fed waves` and `check --upgrade-from` | They serve a release with no new format |
| Ignoring `LANTERN_PROXY=none` in a locked agent | A unit that 0.4.0 installed would otherwise turn her proxy off |
| Defaults for flags in a relay's status, as `fed` reads it | The tests' stand-ins would grow by more lines than the defaults take |
| `member run --reads whole` | It is one alias |

## Checked

`crates/cli/tests/stores/upgrade` now upgrades all programs of a running 0.7.0 federation together, with alerts half sent. All 441 notifications were shown, once each.
It failed twice at first, by asking for settled audience keys seconds after the restart. The keys were all there, so it now waits for that.
