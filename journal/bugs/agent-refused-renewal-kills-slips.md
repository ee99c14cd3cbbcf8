# A refused renewal had withdrawn 200 slips

**Found by** a model testing the agent.

**How it showed.** `POST /invitations` with `renew` for 250 people got 422, because the last had opted out. The first 200 printed slips were dead.

**Cause.** Each slice of 200 was checked and committed by itself.

**Fix.** The whole list is checked first. If a later slice fails all the same, the error says how many were invited, and how to get their invitations. Someone who is named twice is renewed once: the answer used to hold a dead slip for her. See [one-commit.md](../one-commit.md).

**Test.** `a_renewal_withdraws_no_slip_without_giving_one_that_works`.

**Cost.** Each person's row is read once more.
