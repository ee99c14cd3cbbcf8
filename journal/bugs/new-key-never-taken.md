# An agent did not take its new key if there was a revocation before or after

**Found by** a model testing the operators' tools, in three forms. After a restart the agent refused alerts, or accepted them and blamed the relays.

**Causes.** Relays told a former key only of the version after its last listing. And the agent looked for its new key only in the newest version, which might be a planned revocation.

**Fix.** A former key gets every version; they are public. The agent takes the key of the newest version that lists any of its own.

**Cost.** None.

**Test.** `an_agent_takes_a_new_key_that_was_listed_between_two_revocations`.
