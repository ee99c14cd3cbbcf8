# Pages of a pace that was withdrawn late could not be read

**Found by** a model testing the operator's tools.

**How it showed.** A change of pace was withdrawn a few pages after it began. Members who had not answered never got those pages, were asked nothing, and called honest relays liars.

**Cause.** The reader took any word that a page names a void version for a lie, and the keeper asked only about versions that the plan still had.

**Fix.** The reader fetches such a page, and its certified header decides. The keeper stores that version and asks about it. See [the design](../pages-are-the-truth.md).
The same goes for new pages, if the phone has the withdrawal before the relays. A front's word about new pages no longer counts as a lie, since an honest one may lag.

**Cost.** A few whole pages. A lying front can make a phone fetch one.

**Tests.** `pages_of_a_pace_that_was_withdrawn_late_are_asked_about_and_then_read`, `a_phone_that_has_a_withdrawal_before_the_relays_asks_about_the_pages_that_they_make`, and `no_relay_can_hold_up_a_backlog_by_naming_a_pace_that_was_withdrawn_in_time`.
