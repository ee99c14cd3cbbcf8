# A standing alert was refused after a renaming

**Found by** a model using the commands as an organizer. `--only Flat=1A` worked, and `{{Flat}}` did not.

It is [agent-old-field-name-in-merge](agent-old-field-name-in-merge.md), which has the cause, the fix and the tests.
