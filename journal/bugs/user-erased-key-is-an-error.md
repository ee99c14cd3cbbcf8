# A repeated key got 409 after an erasure

**Found by** a model using the commands as an organizer.

**How it showed.** A script ran again after its alert was erased, and did not get its first answer.

**Cause.** Only the key's place in the index was left, so the same draft could not be told from another.

**Fix.** An erased alert leaves its id, its count of recipients and the keyed hash of its draft. A key whose alert 0.6.0 erased still gets 409.

**Cost.** A small row for each erased alert that had a key. Whoever can open the store can test a guess of the whole draft and key against it.

**Tests.** `a_key_gets_its_first_answer_after_its_alert_is_erased`.
