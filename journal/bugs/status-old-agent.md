# `fed status` said that agents of 0.4.0 could send nothing, while their alerts arrived

**Found by** two models, one by reading and one on real processes, once the programs called themselves 0.5.0.

**Cause.** Any agent of an older series than a relay counted as shut out. That was true only of 0.3.0 against 0.4.0.

**Fix.** An agent is too old if it is from before today's links, or cannot read the directory in force.

**Test.** `an_older_agent_is_a_problem_only_if_it_cannot_work_with_the_relays`, which failed before the fix.
