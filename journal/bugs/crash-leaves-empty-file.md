# Open: a crash can leave an empty backup or key on a FAT stick

**Found by** a model that read what [an earlier fix](operators-files.md) leaves.

**How it shows.** The computer stops between two calls while a backup, an export or a key is written to a FAT stick that is mounted through FUSE. An empty file then has the final name. It looks like a backup in a listing, and a second try under that name is refused.

**Cause.** Such a file system has no hard links, and no rename that refuses to replace. So `name_by_plain_rename` takes the name with an empty file, and then renames the whole file over it.

**Untried cure.** Hold the name with a lock on the folder or a second file, and not with the final name itself.

**Test.** None yet. Nothing lets a test stop the function between its two calls.
