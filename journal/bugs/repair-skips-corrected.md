# A repair never resent an alert that had any correction

**Found by** models testing the clients and the operator's tools.

**How it showed.** Someone outside a correction's group got neither text after a repair, and the agent said that it was saved for her.

**Cause.** Any link to a correction excused the whole alert.

**Fix.** Only those for whom a newer version of its [series](../series.md) stands are left out.

**Cost.** None.

**Test.** `after_a_repair_an_alert_goes_again_*` in `worker/tests/corrections.rs`.

## Those who were left out still counted as saved

Fixed. This was `saved-though-void`. One set of people decided both who is sent the alert again and who stops counting. Now all in the shard stop counting, and then:

| The correction is for | The original | Why not the other way |
| --- | --- | --- |
| All its recipients | Becomes `replaced`, as if it had been stopped before those pages | With them taken out it could read "saved for 0 of 0" |
| Some | Stays, and they leave its recipients for `may_have` | A replaced alert cannot be corrected for the rest of its audience |

Three relatives went with it: an erased correction still counted in `corrected_by` and `uncorrected`; a receipt that was heard before the repair could be counted after it; and `first_saved_ms` kept a void page's time.

**Cost.** An erased version keeps no time of saving, so a repair takes back all of it in that shard, and `uncorrected` errs high.

**Test.** `worker/tests/life/repairs.rs`: lives with repairs, in which `saved` never exceeds the phones that have the alert by a page that stands.
