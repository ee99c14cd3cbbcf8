# Someone who was named beside a group was dropped uncounted

**Found by** a model testing the clients.

**How it showed.** An alert was scheduled for a group and one named person, whose phone was then cut off. It ended "saved for 2 of 2", with nobody dropped.

**Cause.** A start counted the named who had lost their phones only for a plain list.

**Fix.** It counts them in a mix too. Up to 0.7.0, someone who was removed from the roster was still not counted there, since her uid led to nobody.
Now the scheduled row keeps the numbers of those whom it names and would reach, as a plain list does, so one whom a filter or an exception left out is not counted.

**Test.** `someone_who_is_named_beside_a_group_and_loses_her_phone_counts_as_dropped`, and `whoever_is_named_beside_a_group_and_removed_before_the_start_counts_as_dropped`.
