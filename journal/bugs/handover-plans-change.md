# A successor acted on a takeover that had not come, or whose time then changed

**Found by** models testing the handover's fixes and the operator's tools.

| How it showed | Cause | Test in `worker/tests/restore.rs` |
| --- | --- | --- |
| A correction that she wrote before the takeover missed someone who had joined the group, or sent next week's text now | It starts at once, and who may have the original is settled only at the takeover | `an_inherited_alert_is_corrected_only_once_*` |
| The plan was withdrawn while she was off, and a waiting alert then had nobody in `may_have` | Her first start believed the stale plan, and cleared the doubts | `an_alert_that_waits_for_her_has_its_doubts_*` |
| `put-off-then-cancelled`: she could not correct such an alert once she had cancelled it | The same | `so_has_one_that_she_cancels_*` |
| `renewed-keeps-old-plan`: a renewed alert waited for the time of a plan that was brought forward | Renewing stored that plan's time as the alert's | `a_renewed_alert_goes_at_a_takeover_*` |
| `put-off-after-correction`: a correction in a kept alert's place went unasked after the takeover was put off past it | It has a new number, and so passed for this device's own | `nothing_takes_an_inherited_alerts_place_*` |
| A correction that a script sent at the instant of the takeover went to people who never had the alert | The refusal went by the clock, and a step takes drafts before it settles doubts | `a_correction_at_the_instant_*` |
| After a handover that was published late, she sent an alert that the old device had cancelled | The old device sends until the version arrives, and she went by the time that it names | `PublishLate` in `handover.rs` |

All have one root: the successor worked out from a plan's time what the old device did.

**Fix.** The review marks the open alerts as inherited, and the mark stays until a receipt names a directory that lists this device. Until then no
inherited alert starts or loses its doubts, nothing in its series is edited or corrected, and renewing only notes her wish. One chore then settles them all.
It takes the plan's time for the takeover if this device had that very version beforehand, and otherwise the receipt's round.

**Tried.**

| Option | Outcome |
| --- | --- |
| Give an alert its doubts again as it comes to wait for her | Mended the second row alone, and is gone |
| Let the mark pass to a correction in the alert's place | Not built. The old device still has the old text, so such a correction would have to turn into an ordinary one whenever the plan slips |
| Settle at the first receipt, by the plan's time | Passed all orders until late publishing was among the events |
| Always settle by the receipt's round | Not built. An alert that is scheduled for the minute of the takeover would wait for her word |

**Cost.** She cannot edit a kept alert before the takeover, even one that is due long after. If she was off from before the plan was published until after its time,
what fell due before her first receipt waits for her word, though the old device may not have sent it.

**Test.** `worker/tests/handover.rs` plays every order of three of twelve events, and 100 random orders of about 25. Every order of four, and 600 more random ones, passed once. It skips time, and sleeps through none.
On real processes: `a_successor_corrects_an_inherited_alert_only_once_she_has_taken_over`.
