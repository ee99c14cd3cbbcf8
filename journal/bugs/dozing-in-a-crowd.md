# Dozing phones were late in a crowd, and after all relays restarted

**Found by** the city, while [pulling phones](pulling-phones-late.md) were being mended. On seed 1, 161 pages were late in a crowd and 30 after a restart.

**Neither was the links' bytes.** A dozing phone takes no more than one that streams, and the pace allows for that.

**In a crowd,** a relay could not tell its 30 pages from those of a phone that had been away, so it waited with them. Its request now says `dozes=1`, and only other dozing phones count against it. A relay saw that already, since the phone hangs up once it is level. Anyone may say it, and gets no more than its network's credit.

**After a restart,** a follower has only the newest pages. The phone pulled the rest from a replica in up to 14 requests, each of which waited its turn. It now asks a replica for a feed, once in each waking. Doing so only after the follower had sent what it had left 5 late. A feed that is to take over now holds pulls up only until it counts as silent, and not for 10 s.

**Cost.** After a restart, dozing phones' feeds gather at the replicas for a few seconds. The longest wait is then 9.1 to 9.5 s beyond the sleep on three seeds, which is little margin.

**Limit.** A crowd of dozing phones that were all away is [a backlog](slow-backlog.md) like any other.

**Test.** `dozing_phones_are_never_late_in_a_crowd`.
