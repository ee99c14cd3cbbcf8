# Open: a member of many organizers takes more data than she agreed to

**Found by** the model that [reviewed encrypted reads](../encrypted-reads-review.md#what-is-left).

**How it shows.** With nine organizers an encrypted answer has about 6.7 kB, which in a small federation can be nearly three times a whole page. In the test she takes 6,816 bytes a page, where her word covers 4,904, and she is not asked.

**Cause.** What her word covers, and whether whole pages take less, are both reckoned for a question of two slots.

**Untried cure.** Reckon both for her own number of slots. Her change to whole pages would show relays roughly how many organizers she has, as [her slots do already](front-counts-organizers.md).

**Test.** `a_member_of_nine_organizers_takes_no_more_data_than_her_word_covers`, which is expected to fail.
