# A long alert never arrives from an agent that keeps being paused (open)

**Found by** a model testing the fix for [missed receipts](missed-receipts.md). 0.6.0 has it too.

**How it shows.** The agent is paused for 18 s after every six pages, as a dozing laptop might be. A text of 3,900 letters was not shown in 240 s.

**Cause.** A jump of the clock may be a resumed snapshot, whose other life has offered the next columns. So `Sender::read` begins every run again.

**No fix has been tried.** The recalled receipts could show that no other life published anything, but not that it offered nothing.

**Test.** `a_long_text_arrives_although_the_agent_is_paused_after_each_turn`, expected to fail.
