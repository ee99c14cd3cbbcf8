# Open: on a thin link a light reader's new alerts wait behind her backlog

**Found by** a model testing the phone.

**How it showed.** With three or five organizers on 64 or 128 kbit/s, new alerts took up to 72 s after an absence of 47 minutes.

**Cause.** Each subscription asks for up to 928 pages at once, on the connection that carries new ones. What a front has sent cannot be overtaken.

**Not tried.** The phone could ask only for what its link has lately carried in two seconds. But it cannot tell a thin link from a scan that waits up to 8 s at a busy front, so a crowd's backlogs would slow down. That needs measuring under load first.

**Test.** `on_a_thin_link_a_light_readers_new_alerts_pass_her_backlog`, an expected failure.
