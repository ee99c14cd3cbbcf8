# Damage to the first copy's root gave "no directory yet", and no rebuild

**Found by** a model testing damaged stores.

**Cause.** A scan of the damaged tree found no directory, and a start rebuilds only after an error that says damage.

**Fix.** Before it says that there is none, it checks the file's structure.

**Test.** `a_damaged_root_of_the_first_copy_is_damage_and_no_lack_of_a_directory`, which failed before the fix.
