# A laptop that was replaced answered `enrolled`

**Found by** a model reading the code.

**How it showed.** It took reply and leave codes, though only its successor's roster counts.

**Cause.** Codes were checked against the review, and not against the directory.

**Fix.** A device that has left the directory refuses both kinds, with `not_in_directory`. One that is still to be listed takes them.

**Test.** `a_laptop_that_was_replaced_takes_no_code`.
