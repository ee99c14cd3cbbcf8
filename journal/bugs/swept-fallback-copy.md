# A backup from an unwritable disk failed if another was saved in the same folder

**Found by** a model testing backups.

**How it showed.** Of several such backups to one folder at once, one failed with "unable to open database file".

**Cause.** Such a backup [works on a copy](backup-needs-room.md) in the folder that it goes to. Saving a file there deletes every partial file that is not locked,
and SQLite's files [cannot be locked everywhere](swept-backup.md).

**Fix.** The backup locks an empty partial file, and names its copies after it. A sweep leaves them for as long as that file is there, as it already did for a journal.

**Set aside on paper.** A lock on the folder would wait for ever under `flock FOLDER lantern org backup`.

**Test.** `work_on_a_copy_in_a_shared_folder_is_swept_only_after_a_crash`, which fails with the same words without the fix.
On real processes, six stores were each backed up twelve times to one folder at once: 22 of 72 were saved before the fix, and all after it.
