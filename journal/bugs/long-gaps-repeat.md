# An agent that was often away for minutes never called a long alert saved

**Found by** the model that fixed [missed receipts](missed-receipts.md), as what that fix left.

**How it showed.** In the links' tests, no page was checked after an outage of 140 pages. A text with such a gap in every try repeated until it expired.

**Cause.** A missed receipt was given up after the reader's look-back of 128 pages. But a run with a rest can span two days.

**Fix.** The links fetch what they missed for as long as any run can last. The last 128 pages go first, and are reported as a range of their own, so a new alert never waits behind a night's receipts.
A first try waits 128 pages for old receipts and is then repeated, which is quicker after one long outage. The repeat waits for as long as they take.

| Option, on paper | Why not |
| --- | --- |
| Ignore gaps once the proof is checked | A liar can still push a waiting run out of a phone with 64 withheld proofs. A restarted agent cannot count those that it gave him |
| One range, oldest first | Every short gap would wait for hours after a long one |

**Cost.** Every agent that is cut off or asleep, and not restarted, later fetches the receipts that it would have had meanwhile. A relay reads each one's pages from its archive.
An agent that is seldom awake [can fall behind](sleeper-falls-behind.md).

**Tests.** `pages_are_checked_after_an_outage_of_any_length`, `a_text_is_saved_although_every_try_spans_absences_of_more_than_the_look_back` and `one_long_absence_delays_a_save_by_a_repeat_at_most`.
