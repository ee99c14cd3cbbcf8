# N45: repeated headings in another order put values in the wrong fields

**Found by** a model testing imports.

**How it showed.** Di's rent was sent as her arrears.

**Cause.** Only the id's cell was compared.

**Fix.** All cells are. Headings that differ stop the import whatever the options, so she must mend the file.

**Test.** `headings_that_come_again_must_be_the_same`.
