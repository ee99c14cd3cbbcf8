# A store that could be mended was told to restore a backup

**Found by** a model testing the operator's tools, on real processes. Following the advice would lose all since the backup.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A flipped bit in the header, and a mistyped passphrase or no room for the rebuild | Whatever stopped a rebuild was reported as the damage | A wrong passphrase and a full disk are named |
| A leaf written over one copy's root, and one bad page in the other | The tree of one leaf is sound, so it alone was copied, and it had no keys | If that is refused and the other copy is broken, the store is rebuilt from all that can be reached in both. It is not called whole |

Always copying from both was set aside on paper: a broken tree can hold rows that have since been deleted.

**Cost.** None, but for a second try at a rebuild that has failed.

**Tests.** `a_wrong_passphrase_is_named_*` in `interface/setup.rs`, and `so_it_does_if_the_other_has_lost_a_leaf` in `store/salvage.rs`. The full disk was shown only on real processes.

`lantern org backup` on a stopped agent does not rebuild, so the organizer's guide gives the steps. It also [needed a disk that it could write](backup-needs-room.md).
