# Open: a repair does not resend a phone's notice

**Found by** models testing the clients and the operator's tools.

**How it shows.** A phone that was away when it was cut off, on a page that a repair then voids, says "enrolled" for good. One that was enrolled there says that it is not yet, until its first alert.

**Cause.** A former phone's keys are erased as soon as its notice is saved, and the notice's row with them. A record can only be made with those keys.

**Why it is open.** The one fix that we see is to keep a removed member's keys for as long as a repair may come, which has no bound. Keeping them for a day would cover some repairs, and weaken
erasure for every removal. We weighed that on paper and did not build it.

**Test.** `a_phone_that_was_cut_off_on_a_void_page_is_told_again` in `worker/tests/corrections.rs`, which is expected to fail.
