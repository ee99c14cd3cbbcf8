# Someone who was removed before a repair counted as saved (closed)

**Found by** a model testing repairs: the agent said 29, and 28 phones had the alert.

**Cause.** A repair chose whom to send to again by their present buckets. Someone who had been removed, cut off or opted out had none. Someone with a new phone had another, and never got the alert.

**Fix.** The store keeps the bucket of each lost phone for a week, under the person's number. Those with no phone then count as dropped, and the others are sent the alert again.
Without the record, everyone who had been removed would have to count as dropped, in sound shards too. That is still done once the record is gone.

**Not changed.** An alert that was cancelled, replaced or expired before the repair keeps its counts.

**Tests.** `whoever_loses_her_phone_between_a_void_page_and_its_repair_does_not_count_as_saved` and `what_was_void_for_her_old_phone_goes_to_her_new_one_in_any_shard`.
