# A repair begins a new chain of keys

**Problem.** Keys follow the date and are erased as it passes. A repair takes the date back, so after clocks had been ahead a device lacked keys that it needed.
If only the phone had erased them, alerts counted as saved and were never shown. [The first fix](bugs/clocks-ahead-erase-keys.md) doubted jumps in the log's time for a day. It left longer errors open, and erased keys late after every outage.

**The plan was an offset:** a repair names the latest void day, and key days go on from there. We set it aside on paper, and did not build it.
The administrator can name only the void pages that she saw. A replica that is down, a fork's other branch, or a fast replica that passes midnight while she signs, each leaves a phone beyond the offset.

| Option | Why not |
| --- | --- |
| An offset with a margin | Any margin can be passed. Days have 16 bits, so ten years allow twelve repairs |
| Days counted in pages | Keys would stay through outages, and under a budget pages are irregular |
| New keys from the pair's X25519 secret | That secret lasts, so a stolen phone would open all pages since the repair |
| New keys from the chain's value on day 65,535 | Nothing more to store, but 45,000 hashes for each pair at each repair |
| A separate seed, stepped at each repair | It works, but leave codes sign the chain of enrolment. Codes that were made before the upgrade would have stopped working |
| **The chain of enrolment as that seed** | Chosen |

**Design.** Each repair of a shard begins an era. Era `n` has a daily chain that starts from the `n`th value of the chain of enrolment, and that chain now steps only with the era. No date touches it, so no void page can use it up, seen or not.
The directory gains no field, since eras follow from the repairs that it has. A pair grows by about 36 bytes, and a stolen one opens no more than before.

**Upgrading.** Release 0.5.0 erased the chain of enrolment daily, so the two sides hold different values of it. They meet at a horizon, 366 days after the version that upgrades. That costs 366 hashes for each pair, once, and mends pairs that false clocks had moved by up to a year.
We first meant to meet on the day of the upgrade, but a version can be published days after its activation. A pair that was moved past the horizon stays broken: the agent holds its alerts and says so, and the phone says `UNREADABLE`.
Pairs keep their stored form until they enter an era, so the migrations touch only the record of jumps.

**A wrong guess.** We thought that the agent could go on erasing all pairs by any shard's receipts. But a shard whose clocks were right gets no repair, and so no new era. Each pair now follows its own shard.

**Audience keys** are dropped at a repair, on both sides. They only bring alerts sooner, and void pages may have delivered them.

**Before the upgrade** a repair begins no era, since an agent of 0.5.0 knows none. We first erased on time there too, which lost alerts that 0.5.0 had shown.

| Option for a phone in format 3 | Loses alerts if clocks are ahead |
| --- | --- |
| Keep each key a day longer | By over a day, which 0.5.0 bore for a day |
| Doubt jumps for a day, as 0.5.0 did | For over a day, or at a phone's first page |
| **Count only the time that pages cover** | Not in the tests: up to 20,000 days ahead, for two days, and at the first page |

The price is that erasing is late by all outages and missed rounds, and by the time from her invitation to her first page, until the upgrade. The first page in format 4 makes that up.
The count is one for the phone, and an invitation can be false too, so it starts again from a new enrolment's first day.

**Expiries.** False clocks on the agent and the relays also made alerts expire, and the repair left them so. It now opens again each one whose time has not come by the repair's.
So that none goes that the organizer has called off meanwhile, cancelling an expired alert now makes it `cancelled`.

**Tests.** `notification/src/tests/eras.rs` has the rule, and `phone/src/simulation/eras.rs` random lives with false clocks, repairs, upgrades and new phones. The agent's are in `worker/tests/eras.rs`, and its life has repairs too.

## Notices on void pages

We had argued that telling a removed phone needs keys which must be erased some day. That is no longer quite so: the reserve opens nothing, and could be kept. But it would tie a former member's phone to the laptop for ever, and nothing bounds how far back a repair goes. So the week stays, as a stated limit.

The phone cannot know what void pages held, or what time they showed. So any repair that voids saved pages makes its enrolments `unconfirmed`, and the agent confirms all who are enrolled in that shard, with one notice each.
Doubting only repairs that reach back a week would save those notices, but clocks that are a week ahead for one page make the agent forget too.
