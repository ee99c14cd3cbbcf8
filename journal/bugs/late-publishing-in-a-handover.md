# More faults when a handover's versions are published late

**Found by** a model testing [the fix of handovers](handover-plans-change.md), which found the first two rows. The model that fixed them found the rest.

| How it showed | Cause |
| --- | --- |
| The successor took the signed folder by hand, and it was published after its time. She sent what the old device had cancelled in between | `in_time` took her having a version for the relays' having it |
| A withdrawal was published just after the takeover, and the old device sent a kept alert. After the real handover she could not correct it | The first receipt settled the inherited alerts for good. The earlier fix had removed the step that gave doubts back |
| The first row, with a slow clock in place of the folder | "Before its time" went by her clock alone |
| The second row, when a later version gave the entry back, or after `add-organizer` had listed her by mistake | Her takeover was the first version that listed her at all |
| The old device's return was withdrawn late, and she sent a kept alert unasked | The same |

**Fix.** A plan is in time only if a relay sent it, or a later version, while it was to come by both her clock and a receipt.
Her takeover is the first version that gives her the entry after the last that gives it to another device, void or not.
Alerts stay marked as inherited, and the review's row names the takeover that settled them. Under any other they are unsettled, and the same chore settles them again.
If a receipt of an earlier version settled them, that holds only until receipts name another. Random order 946 showed the need: she had the withdrawal of the old device's return by hand.
Settling again only once receipts named the takeover's version was not enough, since she started the alert before that.

**Not taken.** Putting the removed step back: it sees only open alerts, so it would miss one that she had cancelled, and a second takeover that is late too.

**Cost.** If she has the plan by hand and is off at its time, what falls due before her first receipt waits for her word.
If she plans to hand on, and hears only after its time that this was withdrawn, inherited alerts that she cancelled, and whose time has passed, have people in `may_have`.
The review's row, which no release has, gains a field.

**Test.** `worker/tests/late_versions.rs` has each row, and 100 random orders of signing, carrying, publishing and running. The first two rows also failed on real processes before the fix, and passed after it.

**Still open: `edit-before-old-device-returns`.** She edits a kept alert after the takeover, and the old device then gets its place back and sends the old text.
The edit has a new id, so neither it nor its correction marks that text. An edit would have to keep the version that it replaces.
We tried taking an edit of an inherited alert for a correction in its place, which does keep that. An edit that changed the audience was then refused, and so was a repeated request, so we undid it.
It did show [a relative](correction-before-old-device-returns.md), which is fixed. The aliases will not do either: nothing says which of them the backup had, or with what time and audience.
`a_correction_marks_the_text_that_the_old_device_sent_*` is expected to fail.
