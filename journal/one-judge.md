# One judge

## The problem

`lantern replay` and `lantern check` each judged a run, and they disagreed on the same files:

| Case | The replay's judge | The check's judge |
| --- | --- | --- |
| Pending at the end | right | broken |
| Shown 20 s after it was saved | right | broken |
| Shown with another kind | wrong | not looked at |
| A phone's alarm | wrong | not looked at |
| Not shown, light reads overflowed | excused | broken |
| Not shown, no majority answered at the end | excused | broken |
| Not shown, the phone offline from before the save to the end | excused | broken |
| An empty result | | passed |

The replay's judge also linked the product's types, and the check's had a second parser of workloads, which
refused negative ids, fractional times and rosters without a header.

## What was chosen

One crate that links nothing of the product's, with the stricter verdict in each row but two. A replay writes
its files and then has the judge read them back, so the files that other programs get are the ones judged.

The two exceptions are one rule. Promise 1 is owed to a phone that pulls while a majority is reachable. So a
saved notification may go unshown only if the workload's own faults never again gave that phone an unbroken 10 s with a
majority. The replay's old excuse was looser: it looked only at the end of the run, and took the relays' silence for a fault.

A rule with no cases used to be dropped from the report, which is how an empty result passed. Each scenario now declares
its rules. A declared rule that sees no case fails the check.

## What was weighed

The replay's exit code could follow the verdict. It does not: scripts that time overloaded or light-reading runs
rely on 0, as the docs promised. Late and pending notifications are printed as `BROKEN`, listed in summary.json, and fail
`lantern check --replay`.

The workload's reader is shared between the player and the judge. A second reader would be more independent of the player,
but the thing under test is the product, and the two readers had already drifted apart.

## The phone's simulation keeps its own network

The simulations of replicas, rounds, the budget and the city share `testbed/fake-network`. It moves whole messages between many
parties, and fixes each one's arrival when it is sent. `crates/phone/src/simulation/network.rs` has another job: one phone's
downlink, under the reader's `Connection` trait.

| The phone's tests need | The shared network |
| --- | --- |
| Answers in segments of 1,448 bytes, since the reader tells a slow relay from a dead one by the bytes that still come | Delivers a message whole |
| One rate for all connections, and the unsent time given back when the reader hangs up, so that a needless dial has its true cost | Has no rate, and takes nothing back |
| The time of the next news on just the connections that the reader waits on | Has one queue for everyone |

Only `Flights`, the sorted queue, could serve, in place of one `VecDeque` for each connection. That queue is already in order, and its
front is sent a segment at a time, which `Flights` would have to learn. No line would be saved, so the move was not built. The real reader does meet the
shared network's delays and losses in `testbed/city`.
