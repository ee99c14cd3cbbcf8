# The known issues of 0.6.0

The list as that release gave it, with the figures behind each line. It left out every loss. [Today's list](../docs/known-issues.md) has those that are open now.

| Stalls | Bug |
| --- | --- |
| A lying leader stops its shard until a repair if it gets three followers of six, or one of four, to sign a page that the rest drop. Among three or five replicas, or as a shard's replicas change, telling them different pages is enough | `stopped-by-a-liar` |
| At the light pace, if all relays restart together, their returning phones can overload them and keep them so. In a test with 6,250 phones to a relay, many had no alerts for minutes. Restart relays [in waves](../docs/administrator.md#upgrade) | `restart-storm` |
| If two of a shard's three replicas reboot during a replacement, move or growth whose newcomer is down, the shard stops until that relay starts or is replaced | `reboots-await-successor` |
| Once a majority's clocks have been ahead together and are mended, the shard stops until `lantern fed repair`, or until the time that they showed. `lantern fed status` says so | `clocks-ahead-together` |
| A relay that is out of file descriptors refuses pages that are not in its memory | `old-pages-without-files` |
| If an agent's clock was fast, a restore before the time that it showed asks for a second review | `second-review` |
| An agent reads its whole store before it sends, so a start takes longer the more separate letters are queued. With hundreds of thousands it will not send within two pages | `slow-start-in-a-mailing` |

| Late alerts | Bug |
| --- | --- |
| At the whole pace only: when a crowd returns just as a page is published, a new page can take 3 s in place of 2.4. The link is busy getting that crowd its alerts within 10 s | `lead-ins-lag` |
| At the whole pace only: a returning crowd needs over 10 s for the pages that it missed. That backlog can take up to a third longer than its bytes need, or more beside a greedy client | `slow-backlog` |
| At the whole pace only: an alert that began over three pages before its phone returned in a crowd waits for that backlog. Any list or text whose run takes over four pages can, since its recipients need all of the run. Beside a greedy client, and in record format 3, up to 3 in 100 of a real crowd's new alerts were late, by up to 17 s | `scattered-alerts` |
| At the whole pace only: dozing phones that wake in a crowd, or just after all relays restart, are up to 30 s late | `dozing-in-a-crowd` |
| At the whole pace only: if nearly all phones share five addresses or fewer, dozing ones are late, and a full link makes all of them late | `few-addresses` |
| At the whole pace only: if half the phones poll and half or more share two addresses, a few streaming phones are late when a crowd returns. That pollers are then in time is shown only in the simulation | `streams-beside-pollers` |
| At the whole pace only: with all of a shard's followers down and two replicas too, up to one phone in twenty gets an alert late | `dead-replicas` |
| At either pace: a relay that lags on purpose just after the network was full delays its phones by about 30 s. They say `CUT OFF` meanwhile | `lagging-relay` |
| At the light pace only: a front that answers each fetch just in time slows a long backlog. Two hours of pages then take 25 s | `dawdling-front` |
| At the light pace only: if relays are restarted before those of the last wave are current, some phones are late | `hasty-waves` |
| At the light pace only: if two of six replicas fail or lie together, a page can be late. In a simulation of many such faults in a row, 3 phones in 100 had one, and it took up to 13 s | `two-faulty-partners` |
| At the light pace only: if many links between a shard's replicas are cut at once, a page can be late, since each front must wait for its silent partners. With half of them cut, 23 simulated phones in 200 had one, and a real one waited 22 s, until the links were mended. They say `CUT OFF` meanwhile | `many-cut-links` |
| A phone that read lightly under 0.5.0, and agrees to the light pace but never to the whole one, is sure to get only the alerts that are sent while it runs. It says so, and `agree whole-pace` brings the rest | `declined-backlog` |
| At the whole pace only: if all phones start within seconds after a reboot, their handshakes make pages take about 10 s, and lower the pace for a while | `all-phones-restart` |
