# At a budget's floor, an agent saves nothing for over 45 s (partly fixed)

**Found by** [a run of `lantern check`](check-stops-waiting.md), whose limit was then made longer. It is 45 s again, under a budget too.

**How it showed.** An agent that had long letters queued when a budget began saved nothing for over 45 s.

**Cause.** Nothing was claimed for that backlog, so it got only her part of the floor.

**Fix.** Each new version of the directory runs at the full pace for two minutes, which is what the federation's peak takes. That also serves what a repair or a new device sends again. It follows from the directory, so it costs no privacy. It costs each phone two minutes of whole pages for each version.

**Still open.** A longer backlog, and any long text that is too small a load to lift the pace. `lantern check` can fail promise 5 on those.

**Why no claim can end it.** The guarantee has δ = 0, so any run of page sizes that silence can give must be possible with a backlog too. Silence mostly gives the floor.
That carries 30 columns in 45 s, for all organizers together, and the longest text takes 22. So of two organizers with one each, one saves nothing in that time. Only a higher floor can promise more.
A second model checked this. No order of her letters helps either: a third of the floor is 10 columns, and giving her an idle organizer's would show relays who is sending. So it is a proof for this floor, and no higher one was built.

| Option, on paper | Why not |
| --- | --- |
| Claim for what is still queued | One notification can keep a large alert queued, so it would move the sums by more than 2 units |
| A floor that carries it | Three organizers need four columns in every round, which is most of the check's full pace. Among a city's 300, the full pace is too little |
| Runs that end within 45 s | Each repeats the text, so the list ends later, and a long text alone does not fit |

It does not share the cause of [shown-lists-saved-late](shown-lists-saved-late.md). Its test uses no cohort, so no text goes twice. The floor simply has too few columns.

**Tests.** `an_agent_with_a_backlog_saves_something_every_45_s_after_a_budget_begins` passes, since its backlog now goes before the pace falls. `so_does_one_whose_letters_do_not_lift_a_standing_budget` sends the same letters three minutes later with no claim, and is expected to fail.
