# Certified time

The worker's clock handed out four bare numbers, and each caller picked one. Now what cannot be undone takes a `Certified`, which only
the newest receipt makes (`worker/clock.rs`). There is none before the first receipt, after a suspension, or a minute after the last receipt.

| Question | Answer |
| --- | --- |
| Has this time come? | Only if both the wall clock and the receipt, with 20 s of slack, say so. One altered leader can get a far-off round certified |
| An alert for now, with no receipt yet | It is accepted, starts and is offered. A wait of nothing is over by any clock |
| An alert that has expired by the wall clock alone | It is kept from the sender, and not ended. Otherwise a laptop that was off would offer stale alerts in its first round |
| A wait that is given while no receipt bears the clock out | It is stored with that clock's setting against uptime, and moves when the clock is set (`outbox/waits.rs`) |

We weighed counting waits from the receipts' time. That does nothing before the first receipt, and a receipt that was held up across a suspension
would make an expiry hours early. Timetables are still booked without a receipt, since they already move with the clock.

## What is left

A wait that is given under a wrong clock with no receipt, and followed by a reboot before any, stays as that clock made it: nothing links the two clocks.
A clock whose uptime runs fast too can gain what it gains in the minute after the last receipt.
