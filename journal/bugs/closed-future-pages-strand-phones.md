# Closing a version cut phones off from pages of the future

**Found by** a model testing [going back](../going-back.md). No release had it.

**How it showed.** Clocks were an hour ahead for some seconds. Within that hour a relay was replaced, and `fed` closed the version that those pages name. Phones that had to read them were cut off for good, and lacked saved alerts.

**Cause.** Only a replica that had logged those rounds remembered them, and `fed` wanted the word of two. A phone also judged the step back without regard to a later repair.

**Fix.** A replica takes its latest round from the pages that it archives too. `fed` closes nothing unless each shard has a replica with every page, and one replica's word makes it wait. The phone judges the step as it judges the page.

**Cost.** A listed relay that lies can put off the closing until it is replaced. `rebalance` says when a version is left open.

**Test.** `it_does_although_only_a_replica_that_copied_them_is_left`.
