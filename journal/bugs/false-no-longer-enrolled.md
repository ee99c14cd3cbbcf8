# A phone that had enrolled again said NO LONGER ENROLLED once her name changed

**Closed in release 0.6.0,** with all that this file calls open, by [ids and serials](../person-ids.md).

**Found by** a model testing the clients.

**How it showed.** A member answered a second invitation on the same phone, and her name was then put right. Every command warned of the first enrolment, although she got all alerts. So it did if that one was replaced before it had heard her name.

**Cause.** An ended enrolment is passed over if a live one has the same name, and only the live one hears of a new name.

**Fix.** A new name also goes to her earlier enrolments that were replaced. A replaced one with no name is passed over if a later one is live.
A notice names nobody else, so the warning stays if the name changed between the two enrolments, or under an earlier release. `leave --enrolment` ends it.
Passing over every replaced enrolment that has a later one would hide, on a shared phone, that one person has moved.

**Test.** `an_enrolment_that_was_replaced_on_this_phone_follows_her_change_of_name`.
`so_does_one_whose_name_changed_before_she_enrolled_again` is expected to fail, as `renamed-between-enrolments`. That phone has heard just what it would if one person had left it and another had come.
That now holds only for enrolments without a [token](enrolments-joined-by-name.md).
