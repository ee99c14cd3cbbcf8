# Disk work on threads of its own, and a node in parts

**Problem.** One thread synced and sent heartbeats. With syncs of 1.7 s, [replicas that had every page were not current](bugs/slow-disks-not-current.md) for most of the time.
The node was also one struct of 33 fields that every file reached into, which hid what depended on the order of writing and speaking.

## Options

| Design | Result |
| --- | --- |
| Longer waits | Tried before. False alarms remained, and a replica that was cut off called itself current for 15 s |
| A second thread that only sends heartbeats | On paper. It would vouch for a leader whose protocol stands still |
| One disk thread, and every message waits for the writes before it | On paper. Reports would come in bursts 3.4 s apart, and they expire after 2.5 s |
| Three lanes (log, archive, reads), and only promises wait | Built |

A vote or acknowledgement is sealed with the starts known when it was made, and leaves when its write is done. Peers cannot tell that from an instant disk behind a slow link, so the old safety argument stands.
Reports leave at once and may overstate the disk, which only raises a floor. A page is now durable before anything counts it, which removed three cases in which the log was rewritten only to sync pages.

A few reads remain on the protocol's thread: pages that are both in the log and in the archive after a start, a snapshot's proof, and the turn after a repair.

## Results

Simulated, with all syncs at 1.7 s for two minutes. The earlier figures had rounds of 2 s, and these have 0.5 s, which is harder.

| | Before | Now |
| --- | --- | --- |
| Time current | 6 to 44% | 100%, among two to six, two seeds each |
| Last called current after a cut | Up to 6.9 s | Within 3.8 s, in twelve seeds |

## What went wrong

- Threads alone were not enough. With eight rounds in flight a replica was always more than two pages behind its own log, and could never catch a leader's log that kept growing. It now aims at the log as it first saw it, and counts rounds as late only after 9 s. With 3 s, three of ten runs still raised a false alarm.
- Reluctant replicas drew their rank at every tick, so they tended to stand together. One seed split a bare majority's vote four times in a row. Ranks are now distinct.
- A leader with a slow disk used to lose the lead by missing heartbeats. Now it kept it, and one seed of 250 made too few pages. Replicas now report their sync times, and a slow one among fast ones gives way.
- A changed schedule showed that retention kept one page too few after a change of pace in the middle of a period.
- A report could say that a replaced relay had left before that was on the disk, and such reports make it delete its folder. A tester found this by reading. The simulation now holds every promise against its sender's disk, which showed it in 5 of 128 schedules of four and six.

## The parts

`Group` holds what all read: Raft, the chain, the gate and the clock. Fifteen parts own the rest in private fields, and are handed only the parts that they need. Signing has one rule, in which an odd number gets a spare seat.
Dropping the witnesses would have removed the last difference between sizes, and made three replicas easier to fork.
