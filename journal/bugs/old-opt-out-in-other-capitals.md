# Open: an opt-out from release 0.3.0 is missed under other capitals

**Found by** a model that read the journal and the code of release 0.8.0.

**How it shows.** Someone opted out and was removed under release 0.3.0 or before, with an id such as `003xAbCdEfGhIj`. A later list has that id in small letters. She is not marked as opted out, and can be invited again.

**Cause.** Those releases kept only a hash of the id as it was spelled. The agent tries every mix of cases for up to eight letters, and only the usual ones beyond that, since each letter doubles the work.

**Untried cure.** While a store holds such hashes, warn the organizer before she invites someone new with a longer id. A search of all mixes would serve only up to about 20 letters, and only for a few people at a time.

**Test.** `an_old_opt_out_is_found_under_any_capitals_of_a_long_id`, which is expected to fail.
