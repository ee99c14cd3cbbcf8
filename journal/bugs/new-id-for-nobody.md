# A new id for nobody added someone

**Found** by a model testing the clients.

**How it showed.** With a slip in the old id, `org add M-77 --new-id M-78` added a nameless M-78 and succeeded. The person who was meant kept her old id.

**Cause.** `add` makes whoever is not on the roster, and then applied the new id to her.

**Fix.** With `--new-id`, the person must be there.

**Test.** `a_new_id_for_nobody_adds_nobody`.
