# N77: one request hung the agent, or took it to 1.7 GiB

**Found by** a model testing the guards.

**How it showed.** A merged text of 4 MB, or a filter with 3,000 blanks, held the worker for half a minute or more. A batch of 1.39 million empty drafts took 1.7 GiB.

**Cause.** A text's length was checked after its merges were tried. Each blank walked all of a field's values. Lists had no limit on their items.

**Fix.** The length is checked first, and a slice of merges shrinks with the number of fields. An index knows who has any value. Values have a limit in bytes, and a status looks at a bounded number. Drafts are counted before they are read, and replies and repeated ids before any work.

**Cost.** New limits, which docs/agent-api.md lists. A batch is scanned three times.

**Test.** `an_oversized_template_is_tried_on_nobody` and `a_value_of_a_megabyte_is_refused` in `worker/tests/room.rs`. `regressions/queue` has the lists, and was written after the fix.
