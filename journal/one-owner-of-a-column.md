# One owner of a column's fate

**Problem.** A column's state was kept by the packer's groups, by its table of copies, and again by the agent's `Table` and `Column`. Each change had to keep four files in step.

**Decision.** A channel's `Writer` holds its sealed columns and all that becomes of them. `crates/sending` feeds it (`backlog`, `queue`), copies its ready columns to the handoff (`shard`) and reports offers and receipts back.
Spares and standby copies went with the table.

| Question | Tried | Chosen |
| --- | --- | --- |
| When is a receipt overdue? | 0.7 of a page. At the light pace a lost page is made up in the next round, so a lone alert missed it, and a simulation failed | 0.7 of a round |
| The links may take a column while the writer replaces it | On paper: empty the handoff first, which loses a turn that falls in the gap | A replaced column may still be reported as offered until the next fill |
| How long will an alert take? | The sum of the runs' bytes said 195 pages for 218, behind twelve notices. Two guesses at the notices' size changed nothing | A run's start and proof are never split, so each seam counts 15 bytes |
| And across an announced layout? | On paper: work out each member's new channel, which reads the whole roster | The fullest channel is taken as four standard deviations above the mean, and what is ahead counts as undivided |

**Found on the way.** A jump of the clock discarded ready columns before the sender had learnt that they were taken, so phones got a repeat. It now collects the offer first.

**A cost.** A run shows nothing until its proof is out, so a channel's members get a list together at its end, where some used to get it early.
