# Open: a relay that is short of time makes a morning's backlogs lose whole turns

**Found by** the model that measured [the new default](../the-new-default.md).

**How it shows.** A fifth of a city's phones open within an hour after a night. A relay with four cores gives each its backlog in up to three and a half minutes, and one with two in seven.
On a busy host, four cores took 479 s as a rule, and 241 of 601 phones were still behind after 600 s. [The scan was then mended](../encrypted-backlogs.md), but that host was not tried again.

**Cause.** A scan slows in proportion only until it is 55 s behind its timetable. Fetches are then put off, and their phones wait for the next turn of 192 s.

**Untried cure.** Let fetches wait longer, which did better in a model. A phone must still be able to leave a pair that withholds her pages, so it would need a sign of progress that she can check.

**Test.** `a_scan_at_half_the_speed_of_its_timetable_makes_no_phone_lose_her_turn`, which is expected to fail. It shows the lost turns, and not the minutes that a sound scan takes.
