# N23: under "Name" and "Surname" a new tenant inherited the phone

**Found by** a model testing imports.

**How it showed.** Maria Garcia became Maria Lopez with no question.

**Cause.** The surname was a mere field beside "Name".

**Fix.** The two are joined, unless the name has the surname already, and a change to any part of a name is asked about. Only asking was tried first; it left an opt-out passing from one Maria to the next. A surname that joins the name unchanged is no question.

**Test.** `a_phone_is_never_inherited_unasked_whatever_the_headings`, `a_surname_that_was_a_field_joins_the_name_unasked`.
