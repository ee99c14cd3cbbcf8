# N26: respelt ids paired the wrong two people

**Found by** a model testing imports.

**How it showed.** `1/12` was paired with `11-2`, and Ana's phone showed Bo's arrears.

**Cause.** Both had one key, the last won, and names were not compared.

**Fix.** All like ids are paired together, by name first, and only one to one. A tie stops the import. Where the id and the name both change, "the same person" for all does not count, which costs an answer.

**Test.** `respelt_ids_are_paired_by_their_names`.
