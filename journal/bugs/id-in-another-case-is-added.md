# An id typed in another case adds a second person

**Found** by a model testing the commands of 0.6.0.

**How it showed.** `org add m-102` adds someone beside `M-102`, and says "Added". She has no phone, so no alert goes astray. An import asks in such a case.

**Cause.** Ids are exact, since some programs' ids differ only in case. The roster has no index of ids by their looser keys, and `POST /people` has no question for this.

**Fix.** Adding someone with `"version": "none"`, as the commands and the console do, is refused if another id differs only in case, spaces or leading zeros. `"renamed": "new"` adds her anyway. Other requests still take ids exactly.

**Cost.** One pass over the ids in memory for each such request, in place of an index.

**Test.** `an_id_that_is_typed_in_another_case_adds_nobody_unasked`.
