# The upgrade could leave an automatic backup that was never renewed

**Found** by a model testing the fix for N16, before it was released. She made a backup by hand under 0.4.0, and the first start of 0.5.0 reached no relay. A second file appeared in the folder, and the first kept removed people for ever.

**Cause.** Until relays answer, an agent replaces only a backup that it knows for its own. A 0.4.0 store knows one time, that of its last backup of any kind.

**Fix.** A store with no list of its own takes any backup up to that time for its own. A lost later state can only have made later ones.

**Test.** `a_store_with_no_list_owns_a_backup_from_before_its_last_and_none_from_after`.
