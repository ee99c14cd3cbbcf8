# N24: a new household inherited the phone

**Found by** a model testing imports.

**How it showed.** "Garcia family" became "Okafor family" with no question.

**Cause.** A spare name was taken once and never compared.

**Fix.** Whatever names a row is compared, at every import. It cost nothing.

**Test.** `a_phone_is_never_inherited_unasked_whatever_the_headings`.
