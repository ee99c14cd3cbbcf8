# `confirm` let a changed date through

**Found by** a model using the commands as an organizer. A colleague changed a hearing's date after the preview. The draft with `confirm` was accepted.

It is [agent-confirm-misses-merged-text](agent-confirm-misses-merged-text.md), which has the cause, the fix and the tests.
