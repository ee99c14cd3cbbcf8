# A renamed language changed which text other organizers' members got

**Found** by a model that tested desks. While a marked alert was scheduled, a roster token renamed the value Portuguese to English. Followers' English readers got the Portuguese text in place of the main one.

**Cause.** An alert had one list of names for each language, which served her own roster and her followers. A renaming added to it.

**Fix.** Once the two differ, the alert also keeps the names that she gave, and followers get only those. Clients start an edit or a correction from the alert's texts, which have the added names too. Those stay with her roster as long as the text still has one of her own.

**Cost.** Mending a misspelled language in the roster no longer mends a scheduled alert for followers. She edits the alert instead.

**Tests.** `a_renaming_gives_followers_readers_no_other_languages_text`. In the one world, a desk calls Spanish `en` for a moment whenever it has scheduled a marked alert.
