# An id typed in another case adds a second person (open)

**Found** by a model testing the commands of 0.6.0.

**How it shows.** `org add m-102` adds someone beside `M-102`, and says "Added". She has no phone, so no alert goes astray. An import asks in such a case.

**Cause.** Ids are exact, since some programs' ids differ only in case. The roster has no index of ids by their looser keys, and `POST /people` has no question for this.

**Not attempted.** A fix needs both, and there was no time to weigh the index's memory for a million people.

**Test.** `an_id_that_is_typed_in_another_case_adds_nobody_unasked` is expected to fail.
