# A lying leader could hide a run that then counted as saved

**Fixed.** Found by [the review of streams](../streams.md#the-review).

**How it showed.** A leader puts fakes in an organizer's columns, in pages whose receipts her agent misses. One fake that `back` leads to hides the run that is half sent. So do 64 withheld first columns, if the run has a rest.
The agent had a receipt for each of the run's own columns, and so called it saved.

**Cause.** The sender took no news of a page for good news.

**Fix.** It now notes each gap in a shard's page numbers. That also covers the receipts that a busy worker's queue drops, which the links know nothing of.
A run that spans a gap is finished, so without a liar phones show it as soon as before. But it saves nobody. Its recipients count as those who may have it, and go again behind every other alert.
The links are unchanged, so no relay sees a difference. Nothing new is stored: a restart begins every unsaved run again, as it always did.

| Option | Outcome |
| --- | --- |
| Begin again at each gap | Tried earlier. An agent with a gap before each turn never finished a run |
| Fetch every missed receipt, in order | That is what [collapsed thin links](../thin-links.md): 36 of 41 alerts saved after an outage of 30 s, the slowest in 75 s. A relay keeps 12 receipts in memory, and works out older ones from whole pages |
| Fetch them in the background | On paper only. It needs a new frame, and every agent must do it after every outage, or it shows who is sending. A gap that cannot be filled would still need the repeat. It would make repeats rarer |
| Ignore gaps that hold none of her turns | On paper only. A receipt does not say where the rota stands, and at the light pace every page is her turn |
| **Finish, and then repeat** | Chosen |

**What the first sketch lacked,** found by reading:

- Repeats were to rank with a cohort's members' own records. Two that never fit between gaps would then have kept those from the writer for good. So they have a rank of their own.
- A repeat that went on through a gap would waste the clear pages after it, and a long one would block the others. So it stops at a gap, goes to the back, and is cut into shorter runs.
- The span from the first column to the last is too short for a run with a rest. A leader can publish a copy of her offer in an earlier page that he has held open, and push it out before her own page.
  The reader then takes the true column for a replay. So for such a run, the span begins at the offer.

**Cost.** After a gap, the runs that were half sent go twice, in room that only audience keys would have used, and are called saved that much later.
A text that never fits between two gaps is shown, but repeats until it expires or is cancelled, and is never called saved. If a liar did hide a run, its repeat waits behind her other alerts, even if it is urgent.

These are single runs on 4 cores of a crowded machine, with every answer right.

| Load | Before | After |
| --- | --- | --- |
| `lantern check skipped-receipts --seed 1`, with a gap every 19 rounds: median and p99 until saved | 13 s, 50 s | 8 s, 115 s, in a test build |
| The same with seed 2, at the light pace | Not run | 26 s, 178 s. One agent saved nothing for 27 s, where the check allows 45 |
| `SLICE=32 benches/targets.sh PROGRAM peak-silent`: p99 until shown | Its phones were not ready, and it was stopped | 11.6 s |

**Tests.** `tests/leaders.rs` in `notification` plays both attacks and the early copy, and sees each hide the run. It plants the result of the search of 2⁴⁰ hashes.
With a gap before every turn, two long texts are shown in the same turn as with none. The agent's `a_run_is_not_saved_across_a_page_with_fakes_or_with_no_receipt` covers the noticing of gaps.
