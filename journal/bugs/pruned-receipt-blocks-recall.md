# A pruned receipt held up later ones

**Found by** a model testing the clients, by reading.

**How it showed.** In a simulation with a retention of under two days, an agent slept for longer than that. After any later absence of over 128 pages, its pages stayed unchecked, so a long text that spanned them was not saved.

**Cause.** Old receipts are fetched oldest first, for two days. No relay answers for a page that it has pruned.

**Fix.** A receipt is given up at the retention, if that is sooner. It costs nothing, since none could be had.

**Test.** `a_receipt_that_relays_have_pruned_holds_up_no_later_one`.
