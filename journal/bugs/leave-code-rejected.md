# N50: a leave code was rejected beside its reply code, or after a cut-off

**Found** by a model using the console. The member stayed enrolled, or could be invited again, and the message suggested that the code had been taken before.

**Cause.** A leave code was checked only against pairs that were on disk before the request. A cut-off erased the pair.

**Fix.** Enrolments of the same request count, and a rejected leave code is tried again after all the others. A cut-off keeps the pair, moved on by 60 days so that it
opens nothing that was sent, until she has another phone or is removed. A leave code signs the chain of a day 1,000 ahead, so it can still be checked.
Phones that an earlier release cut off have no such pair, and the rejection now names every possible cause.

**Test.** "a leave code is taken beside its reply code, in either order, and after a cut-off" in `crates/console/browser/phones.test.js`.
