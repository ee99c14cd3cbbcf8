# After a fast clock, a restore asked for two reviews (partly fixed)

**Found by** a model testing the phone, 3 times of 3, and in 0.4.0 too.

**How it showed.** An agent was restored on a laptop whose clock was three days fast. The clock was set, and later the backup was restored again.
The review said "Confirmed", and then the status said NOT SENDING, and gave the review's time as the backup's. A second review sent the queued alert. Nothing was lost.

**Cause.** A store's [marks](../copied-folders.md) only rise, so after a fast clock they stay ahead until that time comes.
A restored agent with no proxy dials only after its review, which writes off the marks up to the present. The relays' stamp then has a higher one.

**Tried.** Ignoring a stamp whose mark is over a minute ahead. That ends the second review, but also a needed one: if the old laptop changes its store after the review, say by a cut-off, its mark is only one higher.
`a_review_does_not_account_for_later_ones` failed, so we undid it.

**Fix.** A review that comes before the first dial now lasts until the relays have handed their stamps back, for 5 s at most. It writes those off, and only then says "Confirmed". It still dials nobody before her word.

**Cost.** Such a confirmation takes up to 5 s longer.

**Still open.** If no relay answers in that time, the second review comes as before.

**A proof for part of it,** by a second model. The old laptop, offline and between two reboots, cuts a phone off, and links after the review. It does so either before the review, by a fast clock, or after it, by one that is less fast and reads the same.
Both stores and every stamp are alike, and only the second needs another review. That leaves out a laptop that last linked before the review. A receipt's time in each stamp could show that, but relays' wrong clocks could then hide a needed review, so it was not built.

**Tests.** `a_review_accounts_for_marks_that_are_ahead_if_relays_tell_of_them_before_it_ends`. The old test has a restart between the review and the stamp, and is still expected to fail, as `a_review_with_no_relay_in_reach_accounts_for_earlier_changes_whose_marks_are_ahead`.
