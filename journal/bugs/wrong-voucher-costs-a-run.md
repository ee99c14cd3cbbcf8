# Open: one wrong answer costs a phone up to 32 whole pages

**Found by** the model that [reviewed encrypted reads](../encrypted-reads-review.md#what-is-left).

**How it shows.** A front lies about a run of old pages. The phone drops it for a day, and fetches the whole run to learn whether the partner lied too. That is up to 3.6 MB in a city, and it counts against no allowance.

**Cause.** A voucher is for a whole run, so she cannot tell which part of the answer is false.

**Untried cure.** Charge those pages to her spare data, and drop both relays unchecked if it does not cover them. Or compare one part at a time, and stop at the first that is false.

**Test.** `a_wrong_answer_for_a_backlog_costs_no_more_whole_pages_than_an_audit`, which is expected to fail.
