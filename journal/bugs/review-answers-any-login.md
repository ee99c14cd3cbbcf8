# `GET /review` answered any login

**Found by** a model reading the routes.

**How it showed.** A login whose session was open when the agent began to need a review could read that review.

**Cause.** `Agent::confirm` checked for the owner, and `Agent::review` did not.

**Fix.** Both do.

**Test.** `only_the_owner_sees_the_review`.

**Cost.** A login gets 403, and can still read `needs_review` in the status.
