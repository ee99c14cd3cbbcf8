# A look with the new program damaged a phone that 0.4.0 was running

**Found** by a model testing the phone, before format 3 was released. The program was replaced while `member run` went on, and she ran `member status`. After the old run's next write the phone said `DAMAGED` for good.

**Cause.** Reading migrated both copies under the same generation. The old run saw no change, and wrote its own manifest over the new rows.

**Fix.** Reading migrates only in memory, as it already did on a full disk. The first write migrates the file and raises the generation, so an old run then ends with "unknown format".

**Test.** `reading_leaves_an_older_releases_file_as_it_is`.
