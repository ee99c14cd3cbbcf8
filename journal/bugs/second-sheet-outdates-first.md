# The second of two sheets of new codes made the first one's count as old

**Found** by a model that tested [the fix for ballots with old codes](ballot-with-last-votes-code.md), which brought it. A vote's codes came in two sheets, for three people and then for the other four. The ballot was refused for the three, whose new codes were called old.

**Cause.** A sheet that renews half of a field's values outdates the rest, and the agent did not know that those had been renewed too.

**Fix.** The agent remembers to whom the sheets of one renewal have given values, and who has been added since. A later sheet outdates none of those.

Our first idea was to forget them only when an alert merges the field. But codes that are issued twice before a ballot would then hide someone whom the second issue lacks. So a renewal also ends when a list changes any of its values again, and when an alert that merges the field and was waiting at the import has gone. [More ways to end it](mended-code-goes-in-next-vote.md) came later.

**Cost.** One bitmap for each field. If a renewed value is neither merged nor changed, the next vote's sheet that lacks only such people counts as its second sheet.

**Test.** `codes_that_come_in_two_sheets_are_all_new_until_they_are_used_or_replaced`.
