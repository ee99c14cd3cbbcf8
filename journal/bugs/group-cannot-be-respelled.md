# A group cannot be renamed to another spelling of its name (open)

**Found** by a model testing the commands of 0.6.0.

**How it shows.** `org rename group north North` is refused. So is `BlockA` to `Block A`, now that [spaces do not count](user-values-keep-spaces-and-zeros.md). Renaming it twice, by way of another name, works.

**Cause.** A renaming leads from one key to another, and these two have the same key.

**Not attempted.** Questions about scheduled alerts and the record of old names both assume that the keys differ, and there was no time to go through them.

**Test.** `a_group_can_be_renamed_to_another_spelling` is expected to fail.
