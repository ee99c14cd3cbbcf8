# Open: after a crash, a phone's `Page` events skip pages

**Found by** the model that mended [`record-slow-stop-skips-page-events`](record-slow-stop-skips-page-events.md), as what that fix leaves.

**How it shows.** After a kill, a power cut, or a stop that waits over 10 s for the disk, the next run may report none of the pages that came meanwhile. A program that follows the cursor sees a gap, against the second promise. The alerts of those pages are shown.

**Cause.** The run cannot know which pages the last one reported, and it must report none twice. So it leaves out all from before it began.

**Untried cure.** Sync the number of each page before it is reported, at the cost of a write to flash for every page. Or report the stretch that is in doubt as one event.
A note that was written with no sync was tried, and reported pages twice after a power cut.

**Test.** `after_a_crash_the_app_hears_of_the_pages_that_came_meanwhile`, which is expected to fail. The test before it, which forbids repeats, expects today's silence and must change with the cure.
