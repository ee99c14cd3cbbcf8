# Three small faults in operators' files

**Found by** models testing release 0.7.0.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| Backups, exports and `fed init` failed on a FAT stick mounted through FUSE | Three places named a new file by `RENAME_NOREPLACE` or a hard link, and it has neither | `files::name_new` falls back on taking the name with an empty file, and renaming over that | `a_plain_rename_takes_only_a_free_name` |
| An empty directory file stopped a relay, which named no file and suggested a newer release | Only errors of reading carried the path | The error names the file, and a blank one is called empty | `a_bad_file_is_named` |
| nginx gave TLS 1.3 tickets | With tickets off, OpenSSL gives another kind | `NumTickets 0` and no session ids, for all sites | "nginx gives her nothing to show at her next visit" |

Looking for the name and then renaming could overwrite a key, and a lock on the folder would meet the one that a relay holds on its own. The empty file's cost is that a crash between two calls leaves it under the final name.
The relay does not start from the version before a bad file, since it would then forget a revocation that it had confirmed.
