# A bad sector in one copy of an older phone's store read as a full disk

**Found by** fuzzing `phone_store`. A store by 0.4.0 did not open, although its second copy was sound.

**Cause.** An older store is converted in memory. With the bad sector, SQLite's copy passed its limit there, which it reports as a full disk. A full disk is no reason to give a copy up.

**Fix.** In that step it counts as damage, so the other copy is used.

**Test.** `an_older_phone_opens_whole_although_a_bad_sector_makes_one_copy_seem_huge`.
