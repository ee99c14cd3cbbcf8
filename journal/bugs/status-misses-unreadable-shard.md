# Open: every check passes while no encrypted read can be answered

**Found** by a model that tested the administrator's tools. A firewall kept relays from each other's public ports. Pages were made, no front had a partner, and `fed status`, each relay's health and the metrics were all green. No check opens a WebSocket either.

**Cause.** Each status is worked out from its own list of causes, and none has partners on it.

**The untried cure** is to ask each shard an encrypted question, as a phone would, by TLS and by WebSocket.

**Test.** `a_shard_whose_replicas_cannot_answer_a_question_together_is_not_well`, which is expected to fail.
