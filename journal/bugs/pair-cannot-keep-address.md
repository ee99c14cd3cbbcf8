# Open: one of two replicas cannot be replaced at its own address

**Found** by a model that tested the administrator's tools. A relay lost its key, and its volunteer began again at the same address. `fed replace-relay` refused that, and the shards stayed stopped. Other ports worked.

**Cause.** With two replicas the old relay stays listed while it retires, and no address may be listed twice.

**The untried cure** is to let a successor share the address of the relay that it replaces.

**Test.** `one_of_two_relays_is_replaced_at_its_own_address`, which is expected to fail.
