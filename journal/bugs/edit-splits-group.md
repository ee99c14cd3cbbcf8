# Saving a person took her out of a group whose name has quotes

**Found by** a model testing the console.

**How it showed.** After a change to her floor, a member of `"The Elms" block` was in `The Elms` and `block`, and missed her group's next alert. Release 0.4.0 does the same.

**Cause.** The form quoted only names with a comma, and took any leading quotes for a whole name, so it did not read back what it wrote.

**Fix.** It quotes names that have quotes too, and doubles those, as an import expects. A quoted name must end at a comma or at the end.

**Test.** "saving a person keeps her in groups whose names have quotes" in the console's `colleagues.test.js`.
