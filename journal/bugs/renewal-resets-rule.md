# A second invitation in the console reset her rule

**Found** by a model that tested the console. She approved each of a desk's alerts. After she pasted a new invitation from it, all kinds went to everyone by themselves.

**Cause.** The form began from the default rule, and a renewal replaced the rule.

**Fix.** A renewal from the console keeps the rule, but for what she changed in the form, and says so. A request with no rule keeps it too.

**Cost.** None.

**Test.** The browser test "a second invitation from the desk keeps her rule".
