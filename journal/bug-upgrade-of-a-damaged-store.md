# The upgrade refuses a damaged store that 0.4.0 rebuilds (open)

**Found by** a model testing damaged stores.

**How it shows.** With one damaged leaf of people or alerts in a store of 0.4.0, the new agent says to restore a backup. That was so for 23 of about 70 random damages on which 0.4.0 starts.
With one leaf written over another it starts, and reports 20 alerts lost where 0.4.0 loses 4. Starting 0.4.0 once on the damage first avoids both.

**Cause.** A rebuild migrates the damaged file, and only then copies what can be reached. The migration's walk stops at a bad leaf, or jumps over sound ones, whose rows stay in the old format.

**Fix.** None has been tried. It should copy the reachable rows into a fresh file of the old format, and migrate that.

**Test.** `an_older_store_with_a_damaged_leaf_is_rebuilt_from_the_others` is expected to fail. It shows the refusal, and no test shows the second form.
