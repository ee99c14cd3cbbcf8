# After a fast clock, a restore asks for two reviews (open)

**Found by** a model testing the phone, 3 times of 3, and in 0.4.0 too.

**How it showed.** An agent was restored on a laptop whose clock was three days fast. The clock was set, and later the backup was restored again.
The review said "Confirmed", and then the status said NOT SENDING, and gave the review's time as the backup's. A second review sent the queued alert. Nothing was lost.

**Cause.** A store's [marks](../copied-folders.md) only rise, so after a fast clock they stay ahead until that time comes.
A restored agent with no proxy dials only after its review, which writes off the marks up to the present. The relays' stamp then has a higher one.

**Tried.** Ignoring a stamp whose mark is over a minute ahead. That ends the second review, but also a needed one: if the old laptop changes its store after the review, say by a cut-off, its mark is only one higher.
`a_review_does_not_account_for_later_ones` failed, so we undid it.

**Not tried.** Dialling before the review, which would give away the address of an organizer whose backup is older than her proxy.

**Test.** `a_review_accounts_for_earlier_changes_whose_marks_are_ahead` is expected to fail, as `second-review`.
