# K24, on real processes: light readers and polling phones that returned in a crowd were late

**Found by** a model testing the phone. With a third returning, 22 of 816 new alerts took over 10 s, and beside `--greedy 300` 168 of 3,027 in all. The city's simulation had none late.

**Cause.** Splitting the late alerts by way of reading showed it at once: 19 of 21 were light readers', and the others polling phones'. The city had no light readers. Neither the machine nor the judge was at fault.
Lead-ins had been built for feeds alone, and a phone that asks for one thing after another got nothing like them.

- A light reader reads in order, so its new alerts wait for the digests that it missed. A reply over 4 KiB was backlog, behind the whole crowd's. The phone gave up after 1.5 s and began again at another replica, for up to a minute.
- Its small replies, and a polling phone's lead-in, each waited out the link's lag, since feeds' pages count as queued since their publication and answers did not.
- A polling phone's older pages waited behind those of every feed that had just begun.

**Fix.** `dispatcher/answer.rs`. Small answers pass new pages. In a connection's first 30 s, recent digests, their sums and a poll's lead-in go as a feed's lead-in does, on the network's credit, and pulled backlog is level with feeds'.
The city now has light readers. It counts a page as read once three fetches have covered it, which is the worst case for an ordinary alert.

| The city: a third return, one relay of 12 is silent | Light readers' late pages, of 8,900; the longest | Polling phones' longest |
| --- | --- | --- |
| Before | 1,471; 45 s | 9.8 s |
| Replies up to 16 KiB wait as new pages | 964; 35 s | 9.7 s |
| That, and all answers pass new pages | 302; 21 s | 4.9 s |
| Recent replies go on credit | 65; 13 s | 10.9 s |
| A poll's lead-in too | 66; 14 s | 4.8 s |
| The same, once the city's handshakes no longer held up light readers' threads, as real ones never did | 13; 11.9 s | 4.6 s |
| That, with every relay up | None; 8.3 s | 3.9 s |

**What went wrong on the way.** Without a limit for the whole relay, light readers that had missed 292 pages made 11 pages of returning feeds late. Such answers now stop passing once the link has lent 1.5 s.
Without the 30 s, a greedy client's pulls went on credit, and 6 rounds were skipped. Counting a network's pulls as phones gained nothing.

**Two older faults came out beside a client that pulls the newest pages.** While the link lagged it was served little, so it seemed to ask for little, and its 500 waiting answers were then let through at once. Only feeds are now forgiven.
And if it just fitted, it kept the link full, so a queue in the link never drained: 3,358 light readers' pages were late in a crowd, though none in a city ten times the size. The link now idles for what it pulls, and none is. Idling only for runs of several pages did not do it, since runs shrink as others wait.

On real processes, with 8 relays and 3,000 mixed phones on a rota, a third of which return from 40 s away. Late alerts, of about 830 that were saved after the return to those phones, and of their 150 from before it:

| Relays | No greedy client | `--greedy 300` |
| --- | --- | --- |
| Before | 18, all light readers'; 18 | 84, of which 72 light readers'; 56 |
| The first version of this fix | None; 0 | 1; 20 |
| As it is, two runs | None; 0. None; 6, by 0.2 s at most | 14; 75. 27; 67 |

No phone that stayed had a late alert after the fix, nor did any light reader. With all relays killed for 5 s as the surge began, none of 3,027 was late.

**Beside the greedy client, returning streams are still late**, and perhaps more often: 12 and 14 of their new alerts were before, and light readers now take some of the spare room. We infer that those alerts [began long before](scattered-alerts.md), since they
come as late as the backlog does. The replay does not record an alert's pages, so that is not shown.

**Cost.** In the crowd, feeds that stayed wait up to 1.6 s where they waited 0.8. With a silent relay and a greedy client as well, 4 of 190 rounds are skipped, where none was.

**Tests:** `testbed/city/tests/mixed.rs`, and the dispatcher's last two.

## What stays open

| Bug | Shows as | Why |
| --- | --- | --- |
| `light-backlog` | A third return with no digests of the last 144 pages: 34 light readers' pages of 8,000 are late. With 292 pages to read, 341 | A digest is 530 bytes, so those are as much as 17 and 34 whole pages. Sending them all made feeds late, as above. A phone whose run went on while it was away needs only those that it missed |
| `light-margin` | A replica falls silent as the crowd returns: 13 of 8,900, by up to 1.9 s. All relays restart: 22 to 49 | Three fetches take 7.2 s, and a change of replica takes 1.5 s and two handshakes, which then queue. Passing 8 s of new pages in place of 4 changed nothing |
| `dozing-in-a-crowd` | A dozing phone that wakes in the crowd's first half minute is up to 28 s late, and after all relays restart up to 9 s | It needs 30 pages, as each of the crowd does, and a relay cannot tell them apart. All of those take [over 100 s](slow-backlog.md) |

`light-backlog` and `light-margin` were closed when the reads by digest were retired.
