# Paging someone when the federation fails

**The problem.** Nothing paged anyone in 0.7.0. Each relay had metrics, but on its volunteer's machine, and no one relay knows a shard's margin or whether the app is cut off. Only `lantern fed status` knew, when somebody ran it.

## Options

Only the last was built. The others were judged on paper.

| Option | Verdict |
| --- | --- |
| Scrape every relay, and compute margins in rules | It needs a port opened by every volunteer, and a second copy of `shard_health` in PromQL |
| Survey at each scrape | A silent relay costs 4 s and a silent site 5 s, against Prometheus's 10 s. The monitor would look dead just when it has news |
| Prometheus's blackbox exporter for the sites | Its list of addresses would have to follow the directory by hand, and it cannot judge a majority or a copy's age |
| Survey on its own clock, and serve the last result | Chosen. Old results could pass for good ones, so the survey's time is a metric, and has a rule |

- **No option names the app's site.** One was planned, but the directory already has the address.
- **A copy of the directories is stale only if it leads to no relay.** Any new organizer makes the copy old, and the app then asks relays for the rest. To page on age alone would page after every change.
- **A margin of 0 is not enough to page.** A shard of two replicas never has more, so the rule also needs a missing replica.
- **The visits missed two failures.** They sent no `Origin`, so a web server that dropped or doubled the CORS header passed. And they read only version 1 of the site's copy, which usually lists no web address.
- **CI unpacks Debian's `prometheus` package** for `promtool`, since installing it would start a server.

## With a real Prometheus

Debian's Prometheus 2.42 ran the shipped configuration, with a mock in Alertmanager's place. Two relays, an agent and the monitor were debug builds on two shared cores, over loopback.

| Fault | Result |
| --- | --- |
| One relay of two killed, three times | `LanternShardStopped` fired after 48, 60 and 60 s, and ended 30 s after each restart |
| The monitor stopped | `LanternMonitorDown` fired after 135 s |
| The agent stopped | `LanternAgentSilent` fired. No alert was pending while it ran |
| The site's copy left at version 1 | `app_copy_stale` was 1 at the next survey |
| A mock front with no CORS header, two, or another site's | The status said that the app was cut off. `*` and the app's own origin passed |
| The folder taken away | The survey's time stood still, and surveys went on once it was back |

The certificates' expiry matched OpenSSL's, and a name with quotes, a backslash and braces reached Prometheus unchanged.
The other rules have fired only in `promtool`. A trial of `LanternAgentLocked` was set up wrongly: with no passphrase and no terminal, a plain `org run` exits instead of waiting locked.
A visit still tries no WebSocket, and does not check the app's other files.
