# Agents refused every invite once all replicas had been replaced

**Found by** a model testing the core.

**How it showed.** Both relays of two are replaced, one version after the other. Nothing was saved until the newcomers had copied the archive.

**Cause.** The old replicas lead until then. The agent took their invites only if the list just before the one in force had no relay in common with it, and two steps of one relay each never give that.

**Fix.** She looks back to the newest open version whose replicas have all gone. Their invites count until a relay that is listed now has invited her.

**Cost.** None. An invite only draws an offer, which is ciphertext or cover, and she links only to relays that the directory lists.

**Test.** `old_replicas_can_invite_until_a_new_one_does_though_they_were_replaced_one_by_one`.
