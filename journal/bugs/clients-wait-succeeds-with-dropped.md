# `send --wait` succeeded although someone was dropped

**Found by** a model testing the clients.

**How it showed.** One of two named people was cut off before the alert went, and the command exited with 0.

**Cause.** It looked only at the state, and `saved` leaves out those who were dropped.

**Fix.** It fails if anyone was.

**Cost.** A large alert's wait fails if someone leaves while it goes.

**Test.** `waiting_fails_if_someone_was_dropped`.
