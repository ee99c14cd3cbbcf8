# A running agent makes no backup while its disk is full or read-only

**Closed in 0.6.0.** A store no longer has to note its backups. If its own disk takes no copy, the checked copy is made in `/dev/shm`, or else in the folder for temporary files.
Automatic backups still wait for room, since they follow changes, which a full disk refuses. What follows is as of 0.5.0.

**Found by** a model testing the operator's tools. `lantern org backup` failed when the store's disk could not be written, though the backup was to go to another.

**Cause.** The checked copy was made in the agent's own folder. Opening a store may write there too, to undo a commit or to migrate.

**Fixed for a stopped agent.** If that disk fails, the database and its journal are copied to the backup's folder, and the work is done there. On a real file system that was full, and then read-only, the command failed before, and now gives a backup that restores.
Moving only the checked copy was set aside on paper: a disk that turns read-only in a commit leaves a journal that cannot be undone there.

**Cost.** The backup's disk then needs room for the store twice, and 3 to 4 times if that is from 0.4.0 and must be migrated. A tester found that the error then blamed "this machine's disk", and could leave a journal. It now names the folder and the room (`a_backup_names_its_own_disk_*`).
The store [may not learn of the backup](unnoted-backup.md). After a crash, copies stay there as `*.lantern-partial` until the next backup to that folder.

**Still open** for a running agent, which refuses with the disk's error. She must stop it first. No fix was tried. The agent does not know where the backup is going, so it has no other folder to work in.
It also goes on sending, so it must first [record which alerts a backup has](handover-old-text.md), and that is a write.

**Tests.** `a_stopped_agents_backup_needs_no_write_to_its_disk` in `worker/tests/faults.rs`. `a_running_agents_backup_needs_no_write_to_its_disk` is expected to fail.
