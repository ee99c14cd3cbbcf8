# An import blanked a scheduled alert's field

**Found by** a model using the commands as an organizer. All looked well until the alert fell due, and then one member did not get it.

It is [agent-merge-field-taken-unasked](agent-merge-field-taken-unasked.md), which has the cause, the fix and the tests.
