# Retiring the committee

## The problem

A committee gave a page to whoever was sending, so an alert need not wait for a turn. For that, any organizer could tell a citywide alert, and two relays together could name a round's senders.
It also shaped the agent, the packer and the phone, since it shuffled columns and left some out. The light pace promised the same speed with neither leak. We confirmed that before deleting anything.

## Side by side

One program (commit ea80f73f) played a 32nd of the city on 8 cores: 8 relays, 8 buckets with their full load, 300 agents and 62 live phones. The two alternated, and every answer was right.

```sh
SLICE=32 benches/targets.sh lantern lists silence -- --selection committee    # or --pace-for light
```

| | Committee | Light pace |
| --- | --- | --- |
| Lists from all, p99, in three runs | 50.1, 50.3, 50.6 s | **8.1, 8.6, 8.6 s** |
| A lone alert in that surge, the slowest of about 63 | **2.1, 2.3, 4.0 s** | 4.1, 4.1, 4.2 s |
| 300 lone alerts in silence, in one run: median, p99, slowest | **1.1, 2.1, 2.1 s** | 2.0, 4.1, 5.3 s |
| A phone's day, in the three runs | 195 to 199 MB | **10.2 to 11.7 MB** |
| A relay's uplink, scaled to the city | 794 to 807 Mbit/s | **245 to 259 Mbit/s** |
| A relay's disk in this slice | **1.2 GB a day** | 11.4 to 11.8 GB a day |

In silence the light pace's figure was 10.6 MB, but the mean over that run's live phones was 19.0 MB.

## What a committee does win

- **A lone alert takes 2 s**, against 4 s at the light pace.
- **Under a budget it takes 6 s**, where a rota's can take 14 minutes, and the light pace allows no budget. Those two figures are from earlier work, and the second is calculated. So a budget now suits only federations with few organizers.
- Its phones trust nobody with whom they follow, and its relays need a tenth of the disk.

## What went

| Part | Lines removed, less those added |
| --- | --- |
| Relays, `fed` and sizing | 1,356 |
| `crates/committee`, and its types in `round` and `protocol` | 2,133 |
| The agent: timetables, classes, shares and leases | 1,753 |
| **Under `crates/*/src`**, without folders of tests | **5,242** |
| Tests, the simulation, fuzz targets and benchmarks | 3,380 |

Digest reads and `lantern check`'s scenarios are not counted here. Relays now exchange no message about a round but Raft's.

`protocol/src/committee.rs` stays, to check an attestation. A relay may be upgraded while its log ends in a committee's rounds that a peer lacks. Taking those unchecked would let one leader
write any page under that version, and refusing them could lose a saved one. For the same reason replicas can still sign such a round's receipt, though no agent believes one.

That check and the command below [went in 0.8.0](deleting-old-code.md).

## Leaving a committee

| Option | Verdict |
| --- | --- |
| New relays run a rota under the old version | No command is needed, but a signed version would change its meaning, and a roster of 300,000 would have six lanes |
| **No pages until `fed set --selection rota`** | Chosen. Relays, `fed status` and `fed show` name the command. It may come before or after `fed upgrade`, and no plan or recovery goes back |

Such a directory lists no rosters, so lanes are estimated from the old ones and the members' total. The cap hid all differences among the largest organizers, who get equal shares until they are resized.

On real processes, replicas at first passed over one leader after another while they waited, for publishing nothing. They now keep theirs.

## What moving the tests showed

Of the simulation's 69 tests after the move, 62 passed at once.

| The others | Why |
| --- | --- |
| An agent that was paused for 8 s answered all seven stale invites | A real fault of the rota, which the committee's default had hidden. It is fixed |
| Two expected `left_out` from an agent that gets no invites | On a rota that is `stalled` |
| One waited for a forecast after an outage | The alert was saved already |
| A correction reached two members who were never shown the alert | Right: a leader may keep an offer that it calls late, where a committee's never saw it |
| One planted flaw, and one pair of chosen seeds | They meant something only with a committee |
