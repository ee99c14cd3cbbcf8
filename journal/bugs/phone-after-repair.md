# New: a repair left a phone past the log's end, or on a dead branch

**Found by** models testing the clients and the operator's tools.

**How it showed.** The whole read after `WAITING` started beyond a repaired log. A phone whose fork lay before the repair's page said `FORK` for good, and one on any fork took up to two minutes to look for a repair.

**Cause.** A repair took back the cursor alone, and only a cursor at or past its page.

**Fix.** It takes back the page to read again too. A phone that meets a fork before the last repair's page starts again on the first day of its keys, since nothing says where the branches parted. On a fork it looks for a directory every 4 to 8 s.

**Cost.** A day of pages for such a phone. The script that made the fork no longer can, since replicas now prevent it, so that part was shown in simulation only.

**Test.** The two tests `a_repair_…` in `simulation::scenarios`.
