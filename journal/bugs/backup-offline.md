# N16: an agent that started with no network made no backups

**Found by** a model testing the operator's tools.

**How it showed.** Five members who were enrolled in a hall were in no backup, and nothing warned of it.

**Cause.** Backups waited for the relays to say that the folder was no old copy, lest it overwrite a newer backup.

**Fix.** The store remembers the times of its own backups. Until relays have answered it replaces only one of those, and takes a new name if it finds
any other. Apart from that, a minute with no current backup is a warning, whatever holds it up.

**Cost.** One more small write for each backup.

**Tests.** `backups_follow_the_roster_with_no_network_and_an_old_copy_replaces_no_newer_one`, `an_automatic_backup_that_is_overdue_is_a_warning`.
