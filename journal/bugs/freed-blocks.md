# K34: erased secrets stay in the disk's free blocks

**A stated limit since 0.6.0:** see [the check of its argument](../store-limits.md). What follows is as of 0.5.0.

**Found by** a model in [the second review](../second-review.md).

**How it shows.** Whoever has the disk and the passphrase can find erased rows, with old pair secrets, in blocks that the agent has freed.

**Cause.** SQLite copies a page to its journal before it changes it, and frees the journal without overwriting it. Compaction and backups free whole copies.

**Why no cure was built.** These were weighed on paper, and none was tried.

- Overwriting before freeing reaches the old block only where both the file system and the device write in place. Flash and copy-on-write file systems do not,
  and those are most laptops. The journal can also be blanked only after its commit, which takes two more syncs or a journal that keeps its length.
- A key that changes daily moves the question to the old key. To start from the passphrase alone, the agent must keep on the disk all that opens today's rows. So a disk
  that keeps old blocks keeps all that opened yesterday's, under the same passphrase. Only a place that truly forgets, such as a TPM, or a new passphrase breaks that.

So there is no cure in software on such disks. On one that writes in place, overwriting would help, and is not done.

**What has changed.** A [new passphrase](old-passphrase.md) now gives a new key, so it opens nothing that was freed before.

**Test.** `an_erased_row_is_overwritten_before_its_blocks_are_freed` is expected to fail.
