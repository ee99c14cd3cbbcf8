# The open list did not show who had joined

**Found** by a model testing the console of 0.6.0.

**How it showed.** A member joined while People was open. Her row still said Invited, even after a press on People.

**Cause.** The list was read only when the screen changed or a dialog closed.

**Fix.** When the polled status has another number of enrolled people, the totals and each row's phone are read again. Rows and buttons stay where they are, since she may be about to press one. A press on People reads the whole list again.

**Cost.** Four more requests at each such change. A join and a leave between two polls cancel out, and show only at her next action.

**Test.** "the open list shows who joins, and a press on People shows every other change" in `list.test.js`.
