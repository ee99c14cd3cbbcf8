# A new tenant with the same first name kept the old tenant's phone

**Found** by a model using 0.6.0 as an organizer would.

**How it showed.** A list had `Nombre`, `Primer apellido` and `Segundo apellido`. Both surnames changed with no question, and the earlier tenant's phone got the new one's hearing.

**Cause.** Once a row's name matched, only columns whose headings spoke of a name were compared.

**Fix.** `import/likeness.rs` goes by the values. Where over a quarter of the names in a file's first 40 rows have one word, any change of a few words is a question. In any file, so is a change to two things that tell people apart: an email, a phone number, or words with capitals in a column whose values few share. Headings such as `Language` only spare questions.

**Rejected.** Asking at every changed word would stop each monthly import in which someone's role changes.

**Cost.** A member who changes both her email and her number is asked about once. A list of bare first names gets more questions.

**Not covered.** One changed column, under an unknown heading, beside an unchanged name of several words. An edit of one person's fields, by `add` or `POST /people`, is not judged this way.

**Tests.** `a_row_that_no_longer_looks_like_its_person_is_a_question_under_any_headings`, and `one_new_detail_beside_her_whole_name_is_no_question` for the other side.
