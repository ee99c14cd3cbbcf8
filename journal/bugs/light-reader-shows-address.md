# A first run shows a light reader's address to three replicas (open)

**Found by** a model testing the guards.

**How it showed.** With no fault, three of six replicas got a connection from her, where the docs say one.

**Cause.** A phone that does not trust its clock asks half of the replicas for the time.

**Open.** One front's word cannot replace that, or a lagging front could pass for current. The front would have to relay the others' signed times over a nonce of hers, which is a new message between replicas. Not attempted.

**Test.** `only_her_front_sees_her_address_in_a_first_run`, an expected failure.
