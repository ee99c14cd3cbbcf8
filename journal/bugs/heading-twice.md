# N46: a heading that came twice was misread

**Found by** a model testing imports.

**How it showed.** A second "Subscribed" opted out all who said yes, and lists side by side shared their groups.

**Cause.** The column was renamed, and then judged by its new name.

**Fix.** It is undecided until she gives it a role, and its sense comes from the heading as written. It costs one answer, which is remembered.

**Test.** `a_heading_that_comes_twice_is_a_question_and_keeps_its_sense`.
