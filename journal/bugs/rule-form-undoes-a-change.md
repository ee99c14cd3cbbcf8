# The console's form for a rule could undo the last change

**Found by** a browser test that failed in one whole run of three. It set a desk's rate to 20, opened "Change the rule" at once, and saved. The rate was then 10 again.

**Cause.** The form began from the rule on the desk's card. The console says that a rule is saved before it has drawn the card anew, so a quick click, or a colleague's change, gave the form an old rule.

**Fix.** The form asks the agent for the rule as it opens. That costs one request.

**Test.** "she lets alerts go by themselves, and then ends the rule", in `following.test.js`, is unchanged. It meets the race only by chance.
