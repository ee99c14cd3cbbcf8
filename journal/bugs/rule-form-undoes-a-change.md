# The console's form for a rule could undo the last change

**Found by** reading, while we traced a browser test that failed in one whole run of three.

**Cause.** The form began from the rule on the desk's card. The console says that a rule is saved before it has drawn the card anew, so a quick click, or a colleague's change, gave the form an old rule.

**Fix.** The form asks the agent for the rule as it opens. That costs one request. It has no test of its own.

**Wrong guess.** We took that for the cause of the test's failure, but its page showed a rule that still asked for approval, and not an old rate.
The test had unchecked a box before the form opened. The last use of the form had left it unchecked, so the browser's driver did nothing, and the form then checked it. The test now waits for the form, and demands what it did before.
