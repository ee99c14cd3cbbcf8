# Typing on after Send hid that the alert had gone

**Found by** a model testing the console.

**How it showed.** She pressed Send and went on typing while the agent was slow. "It went as it was" showed for 180 ms. The form looked unsent, and Send gave the member a second alert. Pressing Clear on the expiry at that moment was dropped with no word.

**Cause.** The notice was shown as an error, which the next input clears. Clear announced its change as a search's answer does.

**Fix.** The notice stays until she sends again or leaves the draft. Clear counts as her input.

**Test.** `mishaps.test.js` looks for the notice after another input. Clear has no test of its own.
