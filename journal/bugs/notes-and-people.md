# N54 and K7: notes became people, and a person was taken for a note

**Found by** a model testing the console.

**How it showed.** "2027, Rents go up in April" was added, and "Siti binti Ali" was skipped.

**Cause.** Rows were judged by the other rows, and both outcomes went ahead.

**Fix.** See [import-asks.md](../import-asks.md). A note of two cells that looks like a person in every way is still read as one.

**Test.** `a_note_of_two_cells_is_no_person_and_a_person_is_no_note`, and `importing.test.js`, which reads the phones.
