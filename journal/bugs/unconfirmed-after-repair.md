# Open: after a repair that voids pages, every phone says `UNCONFIRMED`

**Found by** the work on [notices on void pages](../key-eras.md#notices-on-void-pages), of which it is a cost.

**How it shows.** Each enrolled phone of the shard says that alerts may not reach it, until its agent's notice or next alert comes. Alerts do reach it.

**Cause.** A void page may have told the phone of its removal, and the agent can repeat that for only a week. The phone cannot know what void pages held, or what time they showed.

**Why it is open.** Doubting only repairs that reach back a week would let a removed phone say that all is well: clocks that are a week ahead for one page make the agent forget too. The repair would have to state the latest round of any void page, which nobody knows if those were lost. That was weighed, and not built.

**Test.** `a_repair_of_the_last_few_pages_leaves_an_enrolment_confirmed` is expected to fail.

**Attempt.** [One patch](../../experiments/phone-rules/README.md) passes that test, and was not shown to be safe. So there is neither a failed attempt nor a proof.
