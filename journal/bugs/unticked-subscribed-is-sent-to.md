# People whose box under Subscribed was not ticked went on getting alerts

**Found by** a model testing imports. It came with the fix that made "checked" a yes.

**How it showed.** Airtable writes "checked" or nothing. The import asked nothing, and took every blank for consent.

**Cause.** Each cell was read alone, and a blank says nothing.

**Fix.** In a column of opt-ins that has "checked" or "ticked", a blank is a no. Someone may only never have been asked, so the import stops until the organizer chooses that column.

**Test.** `a_box_that_is_not_ticked_under_subscribed_is_a_question`.

Since 0.8.0 a blank is [a status like any other](../import-rules.md), and the test is `a_blank_among_statuses_or_under_subscribed_is_a_question`.
