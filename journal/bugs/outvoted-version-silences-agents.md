# Open: a version of the directory that was outvoted silences the agents that took it

**Found** by a model that tested the administrator's tools. During an outage, one copy of her folder published a version to the only relay that was up, which gave it to every agent. Another copy then published a rival to the rest, and that one relay was mended. At the next change those agents stopped saving for good. They blamed the relays, and `fed status` called them up.

**Cause.** Relays feed an agent versions by number alone, and an agent only ever adds one that follows its last. Phones take a rival that most relays serve, and agents have no such rule. `fed publish` also counts one relay as a success.

**The untried cure** is to give agents the phones' rule. Until then, stop the agent and run `lantern org join` with the true folder.

**Test.** `an_agent_that_took_an_outvoted_version_goes_on_after_the_next_change`, which is expected to fail.
