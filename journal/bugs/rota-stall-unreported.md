# N83: on a rota the status passed for minutes while a shard was dead

**Found** by a model testing the rota. With 60 organizers listed and four of six relays killed, `org status` exited 0 for 64 s, and for 192 s under a budget.

**Cause.** One limit, a whole cycle of the rota, was applied to offers and to receipts, though receipts come in every round.

**Fix.** Receipts have a limit of their own, which also decides slow shards, pages that left her out, and how long she counts as starting
while a shard has no pages.

**Tests.** `rota::turns::a_dead_shard_is_reported_long_before_her_next_turn_is_overdue`, and one in `crates/sending/src/traffic.rs`.
