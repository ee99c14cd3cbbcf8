# Open: a repair takes back alerts that it did not touch

**Found** by a model that tested the relays. An alert was saved and shown, and expired soon after. A relay died 20 s later, and the repair kept every page. The agent then called the alert expired and saved for nobody. One that has not expired is sent again, which phones ignore.

**Cause.** An alert keeps the time at which it ended by the agent's own clock, and not the round of its receipt. So the agent takes back all that ended up to a minute before the last page that stands.

**The untried cure** is to store that round with each alert, which changes the store's format.

**Test.** `a_repair_that_keeps_an_alerts_pages_leaves_it_saved`, which is expected to fail.
