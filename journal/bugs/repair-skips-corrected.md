# A repair never resent an alert that had any correction

**Found by** models testing the clients and the operator's tools.

**How it showed.** Someone outside a correction's group got neither text after a repair, and the agent said that it was saved for her.

**Cause.** Any link to a correction excused the whole alert.

**Fix.** Only those for whom a newer version of its [series](../series.md) stands are left out.

**Cost.** None.

**Test.** `after_a_repair_an_alert_goes_again_*` in `worker/tests/corrections.rs`.
