# A first run showed a light reader's address to three replicas

**Found by** a model testing the guards.

**How it showed.** With no fault, three of six replicas got a connection from her, where the docs say one.

**Cause.** A phone that did not trust its clock asked half of the replicas for the time. One front's word cannot replace that, or a lagging front could pass for current.

**Fix.** She sends her front a nonce. The front hashes all waiting nonces into a tree, has each replica sign the root with its time, and gives her the signatures and her path. It can forge none, and an old one fits no new nonce.
She asks the replicas herself only if too few agree within 2 s, or no front answers. A front could always make her dial others by failing.

**Cost.** About 500 bytes, in place of three handshakes. A replica signs at most 20 times a second for each front, however large the crowd. A front that holds the stamps back can make a wrong clock's correction 2.5 s too early.
On a path with a round trip of over 2 s she still asks each replica. A relay of 0.6.0 hangs up at the new frame, so relays upgrade first.

**Tests.** `only_her_front_sees_her_address_in_a_first_run`, `nor_do_others_if_her_clock_is_wrong_and_so_are_two_of_theirs` and `a_front_that_lags_cannot_pass_for_current_by_giving_old_stamps`.
