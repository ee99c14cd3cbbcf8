# A device that had its place back sent to phones that its successor had cut off

**Found by** reading the code for [a related bug](returned-device-tells-nobody.md).

**How it showed.** A successor took over from a backup, and replaced a member's lost phone. `fed recover --list-again` then listed the old device. Its next alert to all went to the lost phone.

**Cause.** The old device's roster is as stale as a backup's, but only a restore asked for a review.

**Fix.** A return asks for the same review, which replaces its own way of telling phones. An overdue alert that she cancels there still counts as one that the other device may have sent, so it can be corrected.

**Cost.** Nothing goes until she has confirmed, even if the other device never sent. This one cannot know that, since a withdrawal may have been published late.

**Tests.** `a_device_that_has_its_place_back_sends_nothing_to_a_phone_that_its_successor_cut_off`. The other stories of a return now have the review in them.
