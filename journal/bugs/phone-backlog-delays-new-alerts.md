# On a thin link a light reader's new alerts waited behind her backlog

**Found by** a model testing the phone.

**How it showed.** With three or five organizers on 64 or 128 kbit/s, new alerts took up to 72 s after an absence of 47 minutes.

**Cause.** Each subscription asked for up to 928 pages at once, on the connection that carries new ones. What a front has sent cannot be overtaken.

**Fix.** She asks for 32 pages at first, and then for what her link carries in 2 s. We had thought that she could not tell a thin link from a scan that queues. But a front writes all of a fetch at once, so the time from its first byte to its last is the link's alone.

**Test.** `on_a_thin_link_a_light_readers_new_alerts_pass_her_backlog`.

**Cost.** One more round trip before a long backlog. A browser sees only whole WebSocket messages, so it can overrate its link.

## With encrypted reads

**How it showed.** After the same absence, new alerts were up to 15 s late on 128 kbit/s, and 53 s on 64.

**Cause.** Her first fetch of 32 pages took 11 s on such a link, and new pages waited behind it. That made her front look late. She left it, asked the next for the same pages, and often uploaded her question again.
A fetch also brings its oldest page first, so an alert that was saved during her upload came last.

**Fix.** A slow upload sets the size of her first fetch, which can be two pages. The newest pages get fetches of their own, which go first.

**Test.** `new_pages_do_not_wait_behind_a_backlog_on_a_thin_link`. It now counts the pages that are saved while she uploads, too.
