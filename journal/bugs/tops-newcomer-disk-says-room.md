# A newcomer's disk of any size passed its preflight

**Found by** a model testing the operator's tools.

**How it showed.** A relay with 20 MB, two minutes before its first shard, was told that "the disk has room for all that retention keeps".

**Cause.** The disk was judged only by the version in force, in which it has no shard. A planned change to larger pages was missed in the same way.

**Fix.** It is judged by the worst of that version and all planned ones.

**Cost.** The days are counted as if the plan were in force already, so the warning can come early.

**Test.** `a_newcomers_disk_is_judged_by_the_shards_that_it_is_to_have`.
