# A rule or a token lost its group without a question

**Found by** a model that tested the console, and by a review of passing on.

| How it showed | Cause |
| --- | --- |
| A rule and a token named "North Block". An import called it "Northside" and lacked one member. Nothing was asked, and the next warning reached only her | Only scheduled alerts told the import what they name |
| "South" was renamed, and a new group got that name. The token could then send to the new group, and Settings showed the old name meanwhile | A token kept its old names, and looked them up at each use |
| A column got an unlike name while most of its values changed, and a scheduled alert went by the old values | The new column was compared only with each person's own old value |

**Fix.** [All three hold names in one way](../names-in-rules-and-tokens.md). The upgrade gives tokens the new names that the store still knows. A script's draft is checked again when it is accepted, since it may have waited for an import.
A new column is also asked about if most of its values are ones that the old field has.

**Cost.** A change to the roster can get 409 with no alert scheduled, and that question's `alert` is null. A token that had already moved to a new group stays there, since nothing records the move.

**Tests.** `crates/agent/src/worker/tests/names.rs`, and `a_store_of_0_8_0_loses_its_invitations_and_its_token_gains_the_new_names`.
