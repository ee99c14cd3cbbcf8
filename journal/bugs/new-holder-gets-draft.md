# A console draft could go to the new holder of an id

**Found by** a model testing the console, in two runs of two. The organizer was editing an alert to id 12. Its holder was renumbered, someone else was given 12, and a colleague gave the alert to him. The question did not say that the audience had changed, and "Yes, use mine" sent him her text.

**Cause.** The agent keeps uids, but some of its answers gave only that moment's ids, and the console held on to them. Reading the console's uses of ids found three more cases, and each was then shown on real processes.

| Where | After two people swapped ids | Fix |
| --- | --- | --- |
| An alert to a list of people | Another audience passed for the same | An alert has `to_hash`, by which audiences are compared, and `to_uids`, by which people are named |
| A mix | The same, for those taken in and those left out | The same. The form's choices come from `to_uids` |
| The second of two questions about a shared phone that was replaced | "Cut it off" named one person and cut off the other | `left_on_old_phone` has uids |
| The review of a restore | The invitation that she kept was withdrawn, and the other kept | Its `invitations` have uids |

Comparing `to_uids` alone would miss a change after the first 1,000 of a list. Giving every uid was set aside on paper: a draft holds its alert twice, and a tab's storage is small.

**Cost.** More fields in three answers, and none in the store. A draft that was begun before the upgrade has no hash, so a colleague's edit counts as a change of its audience.

**Tests.** `browser/holders.test.js`.
