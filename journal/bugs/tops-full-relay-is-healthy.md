# A relay that had no connections left said that it was healthy

**Found by** a model testing the operator's tools.

**How it showed.** A relay gave 503 to a quarter of one network's clients, while `relay status` and `fed status` exited with 0.

**Cause.** Both looked only at the room for subscriptions.

**Fix.** A relay that has refused a connection in the last 30 s says so in its status, as `lacks_connections` and as a problem. `fed status` also counted a large network for only a thirty-second of a link, in its fill and its spare relays, and now counts all that is asked.

**Test.** `both_statuses_say_that_a_relay_has_run_out_of_connections`.
