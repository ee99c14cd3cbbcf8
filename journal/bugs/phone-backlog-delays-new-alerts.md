# On a thin link a light reader's new alerts waited behind her backlog

**Found by** a model testing the phone.

**How it showed.** With three or five organizers on 64 or 128 kbit/s, new alerts took up to 72 s after an absence of 47 minutes.

**Cause.** Each subscription asked for up to 928 pages at once, on the connection that carries new ones. What a front has sent cannot be overtaken.

**Fix.** She asks for 32 pages at first, and then for what her link carries in 2 s. We had thought that she could not tell a thin link from a scan that queues. But a front writes all of a fetch at once, so the time from its first byte to its last is the link's alone.

**Test.** `on_a_thin_link_a_light_readers_new_alerts_pass_her_backlog`.

**Cost.** One more round trip before a long backlog. A browser sees only whole WebSocket messages, so it can overrate its link.

## With encrypted reads (open)

**How it shows.** After the same absence, new alerts were up to 15 s late on 128 kbit/s, and 53 s on 64.

**Cause.** Pages that wait in her own link make her front look late. She leaves it, asks the next for the same pages, and often uploads her question again. In the simulation she asked 23 times in four minutes, and twice with no backlog.

**Why it is open.** It needs the same new design as [the choked link](crowd-shared-link-chokes.md).

**Test.** `new_pages_do_not_wait_behind_a_backlog_on_a_thin_link`, an expected failure. A new page waits 46 s, against 1.7 s with no backlog.
