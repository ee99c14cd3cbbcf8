# Getting a lone alert through

## The problem

One eviction alert should reach a phone within 5 s in any surge. Version 0.1.0 missed that on a starved machine, among
personal texts, and with long texts. We had blamed the first on the low priority of real work, which
[keeps a surge out of an offer's timing](offer-timing.md), and took it for a trade between speed and privacy. It was not.

All figures are measured on a shared 32-core EPYC whose load average ran from 50 to 800, one run each unless stated.
A slice is 250,000 members, 32 buckets, 8 relays and all 300 organizers, with 200 lone alerts and every answer checked.

## A starved machine

`lantern check overload`, pinned to 4 cores with 36 busy loops, failed with lone alerts of 10.3 and 12.4 s. But every
slow one was among the first, all four agents recovered together, and later ones took under 2.4 s. The agents had not been
running: they came up 10 to 13 s into the load. Argon2 was stretching the passphrase on a low-priority thread with a
thirtieth of a core.

The passphrase and the roster take the same time whatever is sent, so they now run at the wire's priority. The outbox is
read after the wire starts. Before, a restarted agent came back later when it had more to send.

| Build | Load average | Median of 40 | Slowest |
| --- | --- | --- | --- |
| 0.1.0 | 58 | 1.9 s | 12.4 s |
| Now, but with a thread for each desk | 262 | 1.8 s | 2.6 s |
| Now | 270 | 2.2 s | 4.7 s |
| Now | 836 | 2.0 s | 5.3 s |
| Now | 480 to 700 | 2.9 s | **10.4 s**, which fails the check |

In the last run the relays lost five rounds too, and the checker's own sends slipped by 3 s.

An express alert needs an estimated millisecond of CPU, which even a starved thread soon gets. What it cannot afford is
to queue behind other work at that priority. So real work keeps its low priority, and the queues went instead:

| It waited for | Now |
| --- | --- |
| Up to 256 jobs of 4,000 rows each, in one step | Small calls have their own queue, and a pass does one long job |
| A slice of 4,000 drafts | Slices are sized to take 200 ms, from 250 drafts up |
| Room for its request's body, behind uploads | Bodies of up to 32 KiB do not wait |
| In a replay, one of 64 threads, all blocked on the shared signers | A desk waits for its turn at the signers without a thread, and signs express work meanwhile |

It still waits for a whole backup, and for the outbox to be read again when someone with unsent alerts is removed or
gets a new phone. Handing in 600,000 personal alerts now takes 50 s instead of 35. With 18 busy loops on its 2 cores and
40,000 such alerts, one agent showed no clear gain: the slowest lone alert took 3.2 s against 4.0, and the hand-in 98 s against 19.

We set aside, on paper, an express path at the wire's priority that signs a dummy in every round. The alert must be synced
to disk first, so the dummy would need a sync too, and the store's one writer would still be behind the bulk work.

### A thread for each desk, which lost

We expected a thread of its own to be the shortest path, and for one agent it did well. But the wire tells the desk of
every offer and receipt, cover included, and each of those then woke a thread. With 300 agents in a starved process the wire
fell 2 to 5 s behind, while the desks were prompt. These are citywide slices, each pair side by side on 6 cores:

| Design | Busy loops | Lone p99, against 0.1.0 beside it | Surge p99, against 0.1.0 |
| --- | --- | --- | --- |
| [A thread for each desk](../experiments/desk-threads) | 8 | 88 s, 5.0 s | 127 s, 70 s |
| The same | 8 | 215 s, 10.1 s | 246 s, 185 s |
| Shared threads, up to 512 | 8 | 2.4 s, 3.7 s | 69 s, 70 s |
| **Shared threads, 16 more than the turns** | 12 | 3.6 s, 4.4 s | 69 s, 70 s |

The first form also had one turn for each signer, and a surge p99 of 104 s. We think that signers stood idle while desks woke
to feed them, and eight pieces may now queue for each. We did not reproduce the 14 and 26 s of the whole city on a
[starved host](separate-machines-0.2.0.md#lone-alerts-on-a-starved-machine). Once the wire itself is short of CPU, offers come
late whatever the desk does.

## Among personal texts

Every small alert could go express, up to 15 at once and then one a second. With 300 organizers that is 4,500 parcels for
a slice's 416 places a round, and an urgent alert drew lots with all of them.

| Option | Verdict |
| --- | --- |
| A class above express for urgent alerts | On paper. It changes the ticket, and a lone eviction alert that is not marked urgent would still drown |
| Only urgent alerts go express | On paper. The same alert would wait out the whole surge |
| Eviction and safety alerts always do | On paper. Half of the workload's personal texts are safety alerts |
| **Keep mailings out** | What sets a lone alert apart is that it comes alone. Each kind gets [a short run](../docs/agent-api.md#express), and refused tries count, so a mailing gets nothing more until it pauses |

| Lone p99 on a slice | 0.1.0 | Now |
| --- | --- | --- |
| `personal` | 15.2 s | 2.1 s; 4.9 s at a load of 700, with 61 rounds lost |
| The same, with lone eviction alerts that are not urgent | not run | 3.2 s; 5.4 s at that load |
| `personal --over 60` | 69.5 s | 4.2 s; 6.2 s at a load of 400 |
| `trickle` | 2.1 s, from an earlier run | 2.1 and 2.2 s; 5.2 s at a load of 400 |

The spread-out load was the worse one, and nobody had measured it: the allowance refilled as fast as it was spent. It is
still the slowest, since a mailing that comes one alert at a time gets its first three of each kind through. Mailings that
are marked urgent crowd the class as before, up to the allowance.

## Long texts

An organizer with one lane puts one column a round into a bucket. In silence, with 300 lone alerts of 60 to 3,000 bytes:

| Text, bytes | Up to 600 | 1,000 | 1,500 | 2,000 | 3,000 |
| --- | --- | --- | --- | --- | --- |
| Median wait with one lane, s | 1.1 | 1.5 | 2.8 | 3.9 | 4.9 |
| Slowest, s | 2.2 | 4.1 | 5.9 | 5.8 | 8.6 |

The p99 is 6.6 s. The ten alerts from the longest rosters, which have more lanes, all took under 2.4 s. We found nothing
short of more lanes that helps. These were weighed on paper:

| Option | Why not |
| --- | --- |
| Borrow the lanes of other buckets | The count of parcels for each batch is visible, and would name the bucket |
| Put parts in other buckets | A phone reads only its own |
| Send the first sentences ahead as an alert of their own | The member sees two alerts, and the first can mislead. An organizer can choose that herself, and the docs suggest it |
| Four lanes for everyone | It would work, at four times the slots. Tickets grow with the slots, so an agent's upload grows more than fourfold |
