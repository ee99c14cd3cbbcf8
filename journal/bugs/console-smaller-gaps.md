# Open: smaller faults of the console

**Found by** models that tested the console, and for the last by [the review of passing on](../passing-on-review.md).

| Bug | How it shows | Cause | The cure, which is untried |
| --- | --- | --- | --- |
| `desk-lacks-language` | A desk cannot write a text in a language that none of its own people has, although its followers' members may | Send offers only the values on her roster | Let her type a language for an alert that is marked to be passed on |
| `waiting-alert-is-silent` | Nothing rings when a desk's alert waits for her approval | Only the console and the agent's status say so | Have an open console raise a notification |

**Tests.** `marking.test.js` and `following.test.js`, in `crates/console/browser`, each expect one.
