# A series of corrections is one thing

A series was rebuilt from five links on rows that can change, and three functions worked out its audience by different rules. Now it has a row (`outbox/series.rs`).

| Question | One answer |
| --- | --- |
| Which versions are there? | The row lists them in the order in which they were written. An edit makes its version the newest |
| Who may have one? | The union of the versions' own sets, each written ahead of its offers. An erased version leaves its set in the row |
| Whom is a correction for? | `Series::owed`: those of its *line* who may have any version, and those who were still due one. Preview, acceptance, listing and start all call it |
| What does it name on a phone? | `Series::thread`: what the last version that she may have named there, or nothing if she gets it in the place of her only one |
| Which is the last word? | Each start is stamped after all earlier ones, and a version that starts after a newer one leaves out those who have that |

A line is the versions that share an audience. Without it, correcting a correction that was for the north would go to the south too.

We did not keep one stored set for the whole series. Receipts narrow each version's set after it ends, and a single set could not tell whose doubt they had lifted.

For a correction that goes in the original's place we weighed a flag in the record, which older phones would not know, and sending it under the original's id, which a late original would shadow.
Giving each thread its own bytes needs nothing of phones. It costs a second text in each bucket that has both kinds, and cohorts that are split go by their members' own records.

`worker/tests/life/series.rs` plays random lives of one series, and judges the phones' inboxes.
