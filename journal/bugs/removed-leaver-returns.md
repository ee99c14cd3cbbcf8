# Open: someone who opted out and was removed can return under a new id

Rosa Quennell opts out, and is then removed. A later file has a new email address for her id, the same phone number, and the name Rosa Quennell Gil. She is imported with no question, and can be invited. Under her exact name she is a question, and so she is under her old id with any name.

**Cause.** Removal keeps only a keyed hash of her id and one of her name. While she is on the roster, an import also compares her phone number, her address and the words of her name.

**An untried cure** is to keep hashes of those too. It changes the store's format, and keeps more about someone who was to be erased. Until then, leave those who opted out on the roster, as `--remove-missing` does.

The expected failure is `nor_once_she_is_removed_and_her_name_is_written_otherwise`.
