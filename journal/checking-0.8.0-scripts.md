# The scripts of earlier bugs, on 0.8.0

A model that had written none of the release ran 116 of the 117 scripts that show earlier bugs on real processes. The other, `record-load`, belongs to another check.
It found one fault and fixed it, and then ran them again on the release programs of b9efffaa. **Those runs showed no loss, wrong answer or leak. Two scripts show late alerts.**

The scripts were written for 0.7.0's defaults, so each ran twice. In the first way, a small wrapper adds `--pace-for whole` where a script names no pace, and light reads where it names the light pace.

| Way | Scripts | Pass | Late alerts | Do not apply |
| --- | --- | --- | --- | --- |
| With 0.7.0's defaults | 116 | 115 | 1 | 0 |
| With 0.8.0's defaults, and without `core-streams-load` | 115 | 107 | 2 | 6 |

Ten ran at once on five cores of 32, and the two floods of a front ran as a pair. Other checks had the other cores, and the machine's load average was 45 to 168.
Their folders were in memory, so a sync took no time unless a script slowed it. Each ran once in each way, which does not show that a race is gone.

The ten scripts for 0.7.0's losses, wrong answers and misleading statuses pass unchanged in both ways. Nine of them fail on 0.7.0's programs. The tenth reads the nginx file of the checkout, which was the new one.

## The fault that it fixed

At the new defaults, `operator-replicas-gone-slow-return` failed three times in three. [A phone that read whole pages never found its shard](bugs/phone-moved-shard-late.md#a-phone-that-read-whole-pages-never-found-them) once all its replicas had retired.
The script passed with light reads, so adapting it alone would have hidden that. The alert now takes 6.1 s, or 4.9 s in a federation that is large enough for encrypted reads.
The same model wrote the fix and its test, which fails without it. Nobody else checked it for this record.

## Late alerts

**`crowd-restart-storm`** fails in both ways, and is [a known issue](bugs/restart-storm.md). Six relays share one core, and are killed and restarted under 18,000 phones. It ran alone on five cores, in the two ways alternately.

| Reads | Over 10 s, of about 24,400 notifications that were saved after the restart | The worst | Lost or doubled |
| --- | --- | --- | --- |
| Light | 203, 12 and 97 | 14, 11 and 13 s | None |
| Encrypted | 9,685, 10,803 and 10,033 | 57, 48 and 44 s | None |

In the first encrypted run, the relays' core was full for over 50 s, and it took them 45 s to hold all subscriptions again. Light readers were all back within 21 s. With no restart, encrypted reads took 0.4 s at most.

**`phone-backlog-delays-new-alerts`** fails with encrypted reads, and is now [among the known issues](../docs/known-issues.md#late-alerts-and-false-warnings). Two phones return after 47 minutes, on links of 64 and 128 kbit/s.

| Reads | The slowest new alert at 64 kbit/s | At 128 kbit/s |
| --- | --- | --- |
| Light, before the freeze | 2.9 s | 1.5 s |
| Encrypted, in three runs before the freeze | 17.3, 29.1 and 53.4 s | 13.1, 15.4 and 14.5 s |
| Encrypted, on b9efffaa | 26.9 s | 14.2 s |
| Encrypted with no backlog, before the freeze | 4.6 s | 5.8 s |

The questions have 56 and 111 kB, which is 7 s of each link. The phone leaves a front for having "no recent page" after about 4 s, and did so 6 to 12 times in a minute. In the worst run, all four relays ended up with each phone's question.
That comes from the phones' output and the relays' folders. No cure was tried.

## Scripts that do not apply at the new defaults

All six pass with 0.7.0's defaults.

| Script | Why |
| --- | --- |
| `operator-late-withdrawal`, `operator-fewer-colluders-unasked`, `phone-cache-stops-at-light-pace`, `phone-light-flag-stuck-after-crash` | Each must begin at the whole pace, so its set-up fails |
| `phone-undecided-shares-anyway` | It takes an encrypted question for a light reader's shares. An encrypted reader has agreed to no number of colluders |
| `guards-light-reader-shows-address` | Its federation is so small that the phone reads whole pages, and four replicas see her address in her first run. With a roster of 2,000 she reads encrypted, and one does |

## What was adapted

| Script | Change |
| --- | --- |
| `console-send-renamed-column-stale` | It demands a question or a warning. The warning may now be the import's `differing`, which must name the alert and one person |
| `phone-cache-stops-at-light-pace`, `operator-fewer-colluders-unasked`, `phone-light-flag-stuck-after-crash` | The set-up waits for a question or a notice, since a phone that can read on no longer asks |
| The seven `member-app-*` | They go to the Organizers screen for its buttons and list, and confirm a block |
| `member-app-block-loses-earlier` | The alert must be in the inbox or in Blocked alerts, and not both. It was in Blocked alerts. This demands less than before, as the changelog says |
| `member-app-unblock-brings-back` | An alert that is first read after the block must now be shown once. This is the opposite of before, as the changelog says |
| `member-app-leave-voids-new-invitation` | It looks for the waiting message on the inbox's screen |
| The helper of `record-*` | It makes the temporary folder again in its own mounts |

## Other runs

| Run | Result |
| --- | --- |
| `guards-greedy-fetches-starve-whole-readers` before the freeze, beside seven other scripts on four cores, at a load average of up to 170 | It failed, with alerts up to 23 s late. In three runs with fewer neighbours the slowest took 2.6 s. Short processor time is the likely cause, and that was not proved |
| `core-streams-load --pace light --rosters 2000,2000` on b9efffaa, with seeds 1 and 2 | Seed 1 passed. With seed 2, two texts of over 3,000 bytes had not ended 150 s after the load, and the agent was still saving columns. Nothing else was wrong |
| Seed 2 again, with each open alert's progress printed | It drew other alerts, and all ended within 45 s. So the failure was not traced. It fits a channel's [200 bytes every 4 s](../docs/known-issues.md#sending) |
| Twelve scripts of the light pace with `--whole-reads`, before the freeze | All passed |
| A corrected vote call, three postcodes of which one is empty, the two lists with rows below the members, a Spanish heading for ids, and other statuses and rounded codes, by the command line before the freeze | The correction kept its codes, the warning went, and the imports asked where they should. A column headed `Deceased` is only a field. `org import --preview` does not say that a scheduled alert keeps other values, although the import does |
