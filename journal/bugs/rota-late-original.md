# K1's rest: on a rota, an alert that its leader published late could not be corrected

**Found by** the model that fixed [K1](full-disk-correction.md). Five seeds of the organizer's life (67, 71, 112, 140 and 173) failed for its other side.

**How it showed.** A leader kept an offer, and published it after the alert was cancelled. The correction was refused as needless. In those seeds a correction reached someone whom the model had ruled out.

**Cause.** A column that its own round's page lacked was *withheld*, a third fate that made nobody unsure, although the leader has it in the clear. But the packer did doubt some people on its account,
in the same bucket as columns that were published. In the three seeds that we traced, that is where the doubt came from. The model never counted a withheld column, so it and the product were both wrong.
Our first guess, that `Stored::start` doubts up to 16 people, was not the cause.

**Fix.** The third fate is gone: whatever a relay has had may be published. So is the separate list of those whose offers a leader had had.

**Cost.** If an offer came late, and the alert is cancelled before her next turn, those in it get the correction although they lack the original. The model first doubted a whole bucket in which a column was left out, which a checking model found too loose. Now copies of the phones read the whole offer, and only those whom it shows a text, or half of one, may get a correction. None of those whom it shows one may get that as a plain alert.
Two tests made "never sent" by having the leader drop columns. They now give her fewer turns, and assert the same.

**Tests.** `a_cancelled_alert_that_a_rotas_leader_publishes_late_can_be_corrected`, and the five seeds in `worker/tests/life/mod.rs`.
