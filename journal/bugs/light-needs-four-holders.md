# A light reader needs a majority that each hold the page (open)

**Found by** a model checking a record of requests under faults.

**How it showed.** Two of six replicas were off, and a third lacked a saved page. The phone reached four and never showed the alert.

**Cause.** Every holder of a share must answer from its own copy of the page.

**Open.** A replica would have to fetch the page from a peer on demand. If it is cut off, the phone needs to read that page whole, which her word does not cover. Not attempted.

**Test.** `a_majority_in_reach_is_enough_though_one_of_them_lacks_the_page`, an expected failure. It uses the simulated front, so a fix in the relay must be modelled there.
