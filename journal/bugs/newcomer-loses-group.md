# N55: "Someone new" dropped a group that she had just typed

**Found** by a model using the console. It happened when the last tenant had been in that group too.

**Cause.** The form guessed that whatever matched the last tenant's details had merely been left in its box.

**Fix.** The guess only raises a question. If anything would be left out, the form is shown again as the newcomer's, names what was cleared, and saves exactly what it then holds.

**Test.** "someone new is in a group that is typed for her, though the last tenant was too" in `crates/console/browser/phones.test.js`. The older test of
"Someone new" presses Save once more, and checks the same result.
