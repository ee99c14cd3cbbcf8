# Checking the rota

`lantern check --selection rota` used to run four scenarios on a committee without saying so, and its garbage offers answered no rota's invite. Each now runs on the selection that is asked for.
`altered` is left to the committee, and `collusion` takes its place.

## Runs

All were on 20 cores that other programs filled, at load averages of 150 to 600. They came before turns were spread evenly and before shards had six replicas.

| Scenarios | Build and disk | Seed | Result |
| --- | --- | --- | --- |
| All | Release; a shared disk | 1001 | **Failed.** 73 of 5,576 were late, [two were announced twice](bugs/torn-note-repeats-alerts.md), and [a starved agent's stayed pending](bugs/shown-never-saved.md). The twins did not finish. Nothing saved was lost |
| `faults`, `overload`, `skipped-receipts`, `forgery`, `backlog` and two controls | Dev, with the phone mended; in memory | 1001 | Held. None of 12,188 was late |
| `impostors` | Dev; in memory | 2 | Held, 12 of 12 |
| `collusion` | The same | 2; 3 | An agent did not answer in 5 s; held, with 32 of 54 and 46 of 74 guessed |
| `control-collusion` | The same | 2 | Caught twice: 35 of 37 by the organizer, 35 of 39 with the relays |
| `privacy-keys`, `privacy-hindered` | The same | 4 | Held: 26 of 49, and 10, 5 and 12 of 24 |

The two runs with seed 1001 differ in more than the fix, so they do not prove that the late alerts came from the disk. `control-leaky` was mostly missed at these loads, so a leak of 2 ms could have passed.

`privacy` with light reads held later, on seed 7: 7 to 17 of 24 in its eight comparisons, with the control missed. One reason is that offers arrive about 3 ms before their tick ended, so the
control's delay wrapped round: it showed in 16 trials of 39, and in 29 once unwrapped. Ticks now begin a quarter earlier. The one run of the control since then did not finish.

### With turns spread evenly

One run, on seed 1002 with five replicas, **failed**. Promise 1 held, and so did `impostors` and `skipped-receipts`.

| Scenario | Failure |
| --- | --- |
| `faults` | After `half-down`, a replica that had been dead for 13 s answered as current with 59 pages, where 66 had been announced. It had 67 at the next request, 0.2 s later. One case in 120 on that cluster. [Since fixed](bugs/stale-head.md) |
| `overload` | At a load average of 330, two buckets had no page for 12 s, and two lone alerts of 40 took up to 13.6 s |
| `collusion` | An agent did not answer in 5 s |

## K32: the 20 in 24 for light reads was luck

We ran that comparison alone, merged texts against silence with light reads on a committee, for 300 fresh trials. The checker was patched to choose the pairing and to wait longer for an agent's answer.
The classifier guessed 153 of 299. The old rate would give 249, and anything over 57% is ruled out at 95%. No size differed, and none of 5,712 features leaned.
`control-leaky` was missed beside it, but over 6,719 pairs an agent's datagrams were later with the texts in 49.2%, by a median of −0.04 ms.

## Leads

| Lead | Outcome |
| --- | --- |
| A leader times its invites against her disk | [Fixed](bugs/rota-invite-timing.md) |
| A leader drops her columns unreported | [Fixed](bugs/rota-dropped-columns.md), with three relatives |
| After a change to a committee, what waited has old timetables | True by reading, and left as a case of [K20](bugs/slow-after-outage.md). To start them afresh would let a leader pile up alerts for the moment of the change. The alert shows as slowed, and renewing it helps |
| A change of leader gives a false stall | [Fixed](bugs/rota-false-stall.md) |
| Under a budget the raised pace ends before her turn | Not tried |
| Corrections, long texts and faults with turns far apart | Now in the seeded tests, which found nothing |
