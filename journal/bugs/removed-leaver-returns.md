# Someone who opted out and was removed could return under a new id

**Found** by a model that tested imports. Rosa Quennell opted out, and was then removed. A later file had a new email address for her id, the same phone number, and a second surname. She was imported with no question, and could be invited.

**Cause.** Removal kept only a keyed hash of her id and one of her name. While she was on the roster, an import also compared her phone number, her address and the words of her name.

**Fix.** One type, `Likeness`, now gives those marks for both cases, and removal keeps a keyed hash of each.

**Cost.** The store keeps more about someone who was to be erased: whoever has its key can test a guess at her phone number or address, as was already so for her name and id. People who were removed by 0.8.0 or earlier left only the two hashes, and are recognized as they were.

**Test.** `nor_once_she_is_removed_and_her_name_is_written_otherwise`.
