# An alert keeps one id, and a replaced device never returns

**The problem.** Two stores can send one alert: a backup and its original, or an old device and its successor. Each edit and correction had an unrelated id, and a phone joined
two only if the later named the earlier. So the agent had to infer what some other store might send. `Copied`, `Unnoted` and 300 lines of handover did that, and five bugs were where the inference failed.

**The rule now.** All versions share the last 48 bits of their ids, the *stem*. Each carries a revision, and a phone marks all but the highest. No store needs to know of another.

## What the revision is

The first four were weighed on paper. The fifth was built first, and the last replaced it.

| Option | Bytes | Why not |
| --- | --- | --- |
| A count | 1 | It tells a member of versions that she was never sent. Two stores give the same number to different texts |
| The time of sending, which is there already | 0 | An old text that a backup sends late is the highest |
| Zero for a first version, and otherwise the time of writing | 0 or 6 | Any other value says that there was an earlier version |
| A secret offset, plus the time since the first version | 8, always | It hides the time of writing too, but costs every alert 8 bytes of a 204-byte column |
| The time of writing, by the machine's clock | 0 if it is sent at once, else 7 | See below |
| **A secret base, plus the time of writing by receipts unless it is the first** | 7, always | A member with two versions learns their distance |

A revision is always above those that its store knows, and ties go by the time of sending.

The plain time of writing had three faults.

- It told a member when a scheduled text was written.
- A keyed draft that a script handed in again after a restore counted as written then, and outranked its correction (`keyed-again-after-restore`, now closed). A first version now has the base, whenever it is written.
- Before its first receipt an agent stamped by its own clock, and never mended the stamp. With a slow clock, a correction lost to a version that she had seen from another store. Seed 50 of the two-store life had shown this, and we
  took it for a fault of the test and gave every step a receipt. The life now has steps with no receipt and with wrong clocks. An unproved time is counted back from the next receipt by the uptime, and a queued alert is signed again.

Bases lie above every time that 0.5.0 sent, so phones and the format needed no change. Leaving the revision out of a first version that goes at once would save the 7 bytes, but a correction in an urgent alert's place would then stand out by having one.
So the coded text that fits beside a cohort's record fell from 133 bytes to 126. Two columns to one person hold 287 bytes that do not compress, down from 294, or 273 in a correction that expires, down from 280.

## Where the prediction was wrong

The plan was one whole id for all versions, and no aliases for edits. We kept an id for each version, 16 random bits above the stem.

- Apps are told to drop an event whose id they have seen, so they would have dropped every correction. The agent's API refuses a stale id, which is what stops a colleague acting on a version that she has not seen. So a row still lists its stale ids. They never reach a phone.
- The packers, the phone's record of what it has shown, and keyed drafts after a restore all go by the id, and needed no change.
- Messages from 0.5.0 read as they did: the revision is the time of sending. Their versions have different stems, so `corrects` stays, and with it `Threads`. It also lets a phone say that an original is missing.

A store never repeats a tag. Two stores pick the same one for two versions once in 65,536 pairs, and a phone that gets both drops the second. Two of one organizer's alerts on one phone share a stem with a chance of 2 in 10 million, if it holds 10,000.

## Handovers

`fed replace-organizer` takes effect in the next round, and cannot be planned or withdrawn. The successor's rule is then one comparison: a restored alert waits if its time is not after her first receipt.
`restore --new-device` notes which alerts are restored, so nothing is assumed from directories. The cost is that an alert also waits if she was merely switched off after the change.

- We first forgot that `revoke` takes ten seconds. A replacement straight after it comes first, and the planned revocation would then have removed the new device. A replacement now holds in every later plan.
- "Never returns" is not quite true. `fed recover --list-again` must undo a thief's replacement. A device that finds its entry was another's takes over like a successor.
- A handover that 0.5.0 planned keeps its time and can no longer be withdrawn. A run on real processes showed that `fed upgrade` then demanded its withdrawal, so that every alert would have waited for it. The upgrade now carries it over. `replace-organizer` with the same request brings it forward, and with another overrides it.

## A keyed correction that is handed in again

After a restore it counts as written then, so a phone that had only a later correction took it for the last word (`keyed-correction-after-restore`, now closed). The store cannot tell it from a new one, which must win. Only the forgotten store knew, so that must have told the phone.

| Option, on paper but for the last | Outcome |
| --- | --- |
| Give a keyed correction the revision after that of what it corrects | A new one then loses to a forgotten one |
| Refuse a keyed correction of an alert from before the backup | A script can hand in the whole thread again, first alert included. So it would have to refuse every keyed correction for ever |
| Name the direct predecessor as corrected | It covers one step. No field of fixed size covers any number of independent keys |
| List the tags of all earlier keyed corrections | It tells a member of corrections that went only to others |
| **List those that were for her** | Chosen. A first correction pays nothing, and a later one a byte and two more for each |

What remains is someone whom it was not for the first time. Her phone and the restored store hold the same bits whether the key is old or new, so [the caller must say when it was written](bugs/whole-thread-again.md).

## What is left

- If she writes offline and the machine restarts before any receipt, nothing but its clock knows when that was. The time is cut to the restart, and a restored store drops it. If relays show that another store has run, [the review asks her](bugs/offline-correction-wrong-clock.md). Otherwise, with a slow clock, such a version can still lose to another store's.
- Two versions on one phone show their distance. Stores that do not know of each other must put any two times in order, and an order-revealing cipher would need more than 48 bits.
- A correction that 0.5.0 sent in an original's place has another stem. If 0.5.0 could not note a backup, that backup's original is not marked, so cancel it at the review.

## `Stored`

It had 35 fields. Whom an alert is for, who reads which text and who may have it were forecasts while it was scheduled and facts afterwards. They are now a `Plan` or a `Delivery`, and the state follows from that and from whether it has ended.
