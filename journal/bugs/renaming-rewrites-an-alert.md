# A roster token could rewrite a scheduled alert

**Found by** a model that tested the agent.

**How it showed.** The token renamed a merged field to a text with `}}` and `{{` in it. Phones showed its words as the organizer's, without their ballot codes.

**Cause.** The new name was put between braces unchecked. Reading that code showed a second way: empty another merged field, and rename the first to it.

**Fix.** A name is written into a text only if it parses as that one field. A renaming that a scheduled alert cannot take, for either reason, gets 409.

**Cost.** A draft with the old name of such a field is refused for having no value.

**Test.** `no_renaming_changes_what_a_scheduled_alert_says`.
