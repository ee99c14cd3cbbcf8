# An edit of a renamed language left followers the old text

**Found** by a model that tested [the fix for renamed languages](renamed-language-misleads-followers.md).

**How it showed.** A desk scheduled a marked alert, renamed Spanish to Español, and edited the text for Español. Followers' Spanish readers got the text from before the edit.

**Cause.** After the renaming the text has both names, and followers get only the first. An edit under one name split it into two texts.

**Fix.** If an edit or a correction gives a renamed language a new text under one name, and leaves the old text under another, the agent moves that name to the new text.

**Test.** `a_renamed_language_takes_an_edit_under_either_of_its_names`.
