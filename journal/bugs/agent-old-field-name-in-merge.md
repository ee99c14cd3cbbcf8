# A field's old name worked in a filter, and not in a text

**Found by** a model testing the agent.

**How it showed.** After `Flat` was renamed, a script's draft with `{{Flat}}` was refused.

**Cause.** Only a draft's audience and its choice of texts followed renamings.

**Fix.** Its merged texts do too, as a scheduled alert's did.

**Cost.** None.

**Tests.** `a_scheduled_alert_follows_its_merged_fields_new_name_and_still_keeps_what_it_kept`, and the seeded life, whose drafts use any name that the field has had.
