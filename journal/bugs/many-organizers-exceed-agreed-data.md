# A member of many organizers took more data than she agreed to

**Found by** the model that [reviewed encrypted reads](../encrypted-reads-review.md#what-is-left).

**How it shows.** With nine organizers an encrypted answer has about 6.7 kB, which in a small federation can be nearly three times a whole page. In the test she takes 6,816 bytes a page, where her word covers 4,904, and she is not asked.

**Cause.** What her word covers, and whether whole pages take less, are both reckoned for a question of two slots.

**Fix.** Both are reckoned for her own organizers, whose data she is shown at each join. So she reads whole pages wherever those are no larger than her answers.

**Cost.** Relays can tell from her whole reads that she has more than a few organizers, as [her slots showed already](front-counts-organizers.md).

**What it broke.** The phones of `lantern check` follow up to five organizers, and its pages were sized for two. It now adds channels for the others.

**Test.** `a_member_of_nine_organizers_takes_no_more_data_than_her_word_covers`.
