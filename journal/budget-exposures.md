# How often one claim is exposed

The stated ε has to cover 1,000 notifications under any crashes and retries. With Laplace noise that comes
down to one number: by how many units, added over all sums ever opened, can one notification move them?
The noise scale is 1,000 times that number over ε, and noise is what a quiet day pays for. The figures
here are from the model in `experiments/pace-controllers` (see [the controller](pace-controller.md)), not from relays.

## The cap is a second exposure

The first design had one exposure: a unit goes into one share and is never claimed again. Writing out the
proof showed that to be wrong. An organizer who reaches her cap claims the same total in both workloads,
so a unit added in week one is a unit withheld in week four, and the sums differ in both places. No hard
cap avoids this, and neither does a tapering one. `added_notifications_move_the_sums_by_no_more_than_the_noise_allows`
finds workloads that reach the factor of two.

| Exposures in the noise | Quiet day, MB | Worst middle-sized load, p99 |
| --- | --- | --- |
| 1.1: a blurred cap | 20.7 | 130 s |
| **2: a hard cap** | 26.0 | 200 s |
| 4: a hard cap and one retry | 38.0 | 277 s |

A **blurred cap** gives each ledger a secret limit, the cap plus Laplace noise of ten times the scale, as
in the sparse vector technique. Neighbours are then coupled by shifting the limit, which costs a tenth.
It is the better mechanism by the numbers. It lost because the ledger would pass its cap half of the time, by tens of
ε; a margin that prevents this brings a δ and rules out small caps. The factor of two also buys something:
below the cap, it covers moving 1,000 notifications to another time or organizer, which is what a reader
will take "any 1,000" to mean. If data matters more than that, the blurred cap is the first thing to build.

## Lost sums: instalments, not retries

A sum that dies with a relay takes its claims along, and a citywide alert with no claim takes the
"always the floor" row of the controller's table.

| Option | Verdict |
| --- | --- |
| Claim again when no sum is announced | An altered relay can open a sum and say that it failed, so a retry is always an exposure. With the cap that makes four |
| Treat a missing sum as a citywide alert | Free in ε, but five dead relays of 48 are on duty in a fifth of the turns. Not modelled |
| Send only when both relays have just spoken to each other | **Kept.** A relay that is down, paused or cut off costs no claim. Only a failure inside one round does |
| Stand-in turns within a period | **Kept.** A dead pair costs 4 s rather than 16 |
| Claim in instalments | **Kept.** Splitting a claim over sums does not change its total, so it is free in ε |

| Kept back from each sum | 300 rosters of 1,000, first sum lost | 60 alerts to 300 | 20,000 personal texts |
| --- | --- | --- | --- |
| Nothing | 830 s | 30 s | 48 s |
| A quarter | 60 s | 46 s | 64 s |
| **Half** | 60 s | 76 s | 126 s |

Keeping half back slows some middle-sized loads, since their claim takes longer to clear the noise. A quarter
looks better here, but only because these texts compress: with columns counted for texts that do not, an earlier run
of the model gave 480 s for a quarter and 96 s for half in the first column. Half, at two columns a unit, is also
exactly what personal texts need after a lost sum.

Pending units are in memory only. Making them durable would need a sync between taking an instalment and
sending it, on the path whose timing relays watch, and a restored disk would send them twice. The price
is that an agent which restarts within a period or two of a large send drains it slowly.

## Small alerts

"Small alerts claim nothing" was first read as a threshold for each alert. Two things are wrong with that.
A step at the threshold lets 1,000 notifications, one on each of 1,000 alerts, move the sums by 1,000 steps.
And with a ramp instead of a step, personal texts sent one by one claim nothing at all: the row "allowance
for each alert". Tying it to the express class fails too, since one more express alert can push ten
recipients out of that class. So the allowance belongs to the organizer: 32 units in ten minutes, which
for 300 organizers is a quarter of the floor's capacity.

A text's length may lower a claim but never raise it above one unit for each notification. Weighing by
bytes would have sized the noise for 4,096-byte texts, ten times what it is.

## One altered relay

- **Subsets.** The first worry was a partner that asks for sums over chosen organizers. It turned out to cost
  no ε: each share is in one sum, which has the honest relay's whole noise whoever is in it. What a subset does
  give is the sender of a surge, which noise never hid. So a part is given only over half of all organizers or more. Half of
  those *heard from* would not do, because the altered relay decides who is invited.
- **Cancelling.** Announcements repeat recent sums so that restarted relays catch up. Passing on the
  controller's state would have let one relay zero it. Sums merge by maximum instead.
- **Stopping the count.** Stand-in turns are skipped once a period has a sum, so a relay could have stopped all
  counting by announcing sums early. The first turn therefore always runs.

## The audit

The results are in [docs/budget.md](../docs/budget.md#the-audit). The product's bound, 0.47, is well under 1, and that
is weakness as much as margin. Instalments spread a difference over several sums, so the full loss shows only when all
of their noises fall one way, which 9,000 trials in a world seldom see. A quarter of the noise (a true ε of 4) bounds at
2.26. So the audit would miss a mistake of a factor of two, such as the cap's; the seeded test of the sums' distance
is what guards that.

Only the pairs that move an alert or reach the cap use the whole budget. An audit of "one alert or none" alone gave
0.15, and with 1,000 hours would have passed the control with a quarter of the noise (0.62).

The first control for repeats claimed again once in each period. It was barely caught in 1,000 hours (1.40) and not at
all in 100, so it now repeats in every round, as a count of the backlog would.

## The exact rules, as of 0.6.0

[The guide](../docs/budget.md) has the outline and the argument. Here B is the number of buckets, b = 2,000 / ε is the noise's scale, and a **period** is the `sum_rounds` rounds that have one sum.

| Part | Rule |
| --- | --- |
| Weight | Columns are estimated from the number of members and the text's length alone, so weight is concave in that number. A merged text to n members weighs as n alerts to one |
| Ledger | A claim waits for certified time, and only certified time opens the next 30-day window |
| An instalment's limit | `lanes` × B × `sum_rounds` / 2. If her lanes are three tenths of a page or more, it is eight times that of `pace` lanes |
| Attempts | A period has one in every two rounds, each with its own pair of relays. The first always runs, and the others only while the period has no sum. Agents send shares half a round in, if both relays have said that they are ready. A share is bound to its attempt |
| Sum | It covers the shares that both relays hold and whose proofs verify, and is not opened over fewer than half of the organizers. Noise is drawn ahead on another thread, and never stored |
| Pace | Sums add to a credit that cannot fall below zero, and what is published is deducted. The pace would use up the credit above 4b columns in two periods. It is never too low to carry 2b columns in four periods. No page has fewer than four columns |
| Faults | If a relay fails after the shares were sent, that instalment is lost. The rest of a claim is enough for a shared text. Relays save recent sums, repeat them to each other, and list them at `/v1/status` |

A relay that spoils its own sum loses one instalment of every claim, and up to 30b columns of credit. Any relay can make up the sum of a period whose first pair failed.
Unless an organizer reaches her cap, ε also covers moving 1,000 notifications to other times or organizers.
