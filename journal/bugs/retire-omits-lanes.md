# Retiring relays could change to a rota without the reminder about lanes

**Found by** a model testing the operator's tools. Lanes stayed at 2 where a rota had given 40, so alerts to many people were slow, and nothing said why.

**Cause.** Only `set` gave the reminder, although `retire-relay` also changes to a rota when no committee can sit.

**Fix.** Any change from a committee to a rota gives it. The same tester saw `fed repair 0` on a running shard ask for the shard's number. It now says that the shard has not stopped.

**Tests.** `two_of_five_relays_that_are_gone_are_retired_and_alerts_go_out_again`, and `fork_and_repair` in the repair's process tests.
