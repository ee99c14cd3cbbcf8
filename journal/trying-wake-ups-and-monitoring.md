# Trying wake-ups and monitoring

A language model that wrote none of release 0.8.0 read its last changes, from f11203c1 to b9efffaa, and the fixes that followed. It then tried them as a user, on real processes and three shared cores.

## What reading found

| Change | Finding | Outcome |
| --- | --- | --- |
| The service worker | A second push waited for the first one's ringing. Its sender could so learn from the next dial whether the first had rung. The leak was not measured | Fixed in d9a3c7f5. Work that takes over 5 s can still show |
| The app | It went on saying that wake-ups were on when the host had lost them. A trial showed this too | Fixed in d9a3c7f5, and tried again |
| `lantern host` | One 503, on a path that a stranger chose, could hold a whole service for a day. A subscription that always failed kept its place for ever | Fixed in f241f894, which was read but not tried |
| A replica keeps its branch | It takes two valid certificates that conflict, so neither one liar's word nor an accident stops it. But `Proof::compare` counts a page as compared before verifying it. So any peer can send junk, and the replica then does not ask for the page that would prove a fork | **Open.** The replica then behaves as in 0.7.0 |
| The second replica in a crowd, the circular scan, and the agent's metrics | None | |

It found no way for an endpoint to reach a host that is not listed, and no push that depends on an alert.

## Are the checks as strict?

| Check | Against 0.7.0 | Against f11203c1 |
| --- | --- | --- |
| [The promises](../docs/promises.md) | Yes, and two scenarios are added | Stricter, since the exceptions for crowds are gone |
| `forgery` | Yes. Whole and light readers get the same lies, and a lie without an alarm still fails | Stricter: an encrypted reader's whole pages are altered too, and earlier alarms do not count |
| The rest of the check | Yes. Its default is now encrypted reads, so the whole pace and light reads need runs of their own | Unchanged |
| The judge | Yes. A row that names an organizer must name the right one | Unchanged |
| The last assertion of the fork's repair, in dc8ea2a2 | **No.** The liar could keep its place if two replicas had ever logged a retreat, and nothing then required the outsider to get one | The same |
| That assertion, since 84934ad4 | It always requires the outsider in and the liar out, and now also that the liar retires. It is looser in one way: a rebalance may do that if two replicas were recovering during the repair, which is the product's rule | The same |

Promise 5 says that a phone that is turned away gets `Retry-After`. A subscriber that is turned away before her handshake gets [a notice that stands for it](../docs/subscriptions.md#in-a-crowd).

## Wake-ups

These ran in Firefox with encrypted reads, with the real host and the loopback push service of `benches/wake-firefox.sh`. The first run had the app of b9efffaa, and the others that of d9a3c7f5.
A script followed the screens' own words: it opened a link from the mail-merge export, joined, turned wake-ups on and closed every tab.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Period | 60 s | 60 s | 20 s |
| An urgent alert rang, after it was saved | 39 s | 32 s | 10 s |
| A click on a notification opened the inbox, with that alert first | Yes | Yes | Yes |
| Alerts sent with a push, while a tab opened and closed | 10 | 10 | 20 |
| Of those, lost | 0 | 0 | 0 |
| Of those, rung twice | 0 | **3** | 0 |
| An alert sent while Firefox was off and the host killed rang, after both started | 27 s | 19 s | 8 s |
| The app warned, three periods after the host had lost its store | **No** | Yes | Yes, and turning them on again worked |

In the first two runs each tab closed within 3 s of loading. In the third it stayed until 3 s after it showed the alert.
So the likely cause of the second rings is a tab that closed after notifying and before storing that fact, which makes the next keeper notify again by design. That was not traced. The inbox had each alert once.

In run 3 Firefox refused one push of 40. It was probably for the subscription that had just been replaced, since this push service never answers 410.

## Monitoring

Prometheus 2.42 ran with the shipped files unchanged, against four relays and one agent.

| Event | Alert | Fired after | Cleared after |
| --- | --- | --- | --- |
| The agent started locked | `AgentLocked` | 149 s | 31 s |
| Two relays were stopped | `ShardStopped` | 51 s | 30 s |
| The agent and the monitor were stopped | `AgentSilent` and `MonitorDown` | 149 s | Not tried |

No other rule fired. In two runs, 200 scrapes of the agent were the same before and during 30 long alerts, once their lines were sorted. The order of a gauge's labels changes at random.

## Bad input

The three routes for wake-ups, the host's files and both monitors' ports got malformed and oversized bodies, wrong methods, paths with `..`, and random bytes. Bad options went to `lantern host` and `fed status --serve`.
No process crashed, and the host's store could not be fetched. A second mock service, which was not listed, got no request: not by a user name in the endpoint, a backslash, a line break or a redirect.

## The README

| Way | Result |
| --- | --- |
| `cargo install --locked --git URL lantern` | It built b9efffaa without a warning. That took 24 minutes and 26 of processor time, at low priority on two or three shared cores. `lantern demo --once` then passed, and so did a federation founded by the guides |
| Both Debian packages | They installed together in a private mount namespace. A federation founded by the guides delivered an alert, and the demo passed. Removing the organizer's package gave `lantern` back to the relay's, and removing that kept the relay's key |

The packages were made from release programs, and not with the `dist` profile. There was no systemd, so no unit was started: `lantern org install` wrote its unit and then failed. The README's `cargo test` and the build of the app were not run here.
