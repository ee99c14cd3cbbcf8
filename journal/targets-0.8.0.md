# Release 0.8.0 against its targets

A model that wrote none of the code compiled this from the linked entries, and ran nothing. Most figures are of single runs, on builds from before the release's last fixes. Each entry has its machine and method.
A target is **met**, **missed** or **not measured**. A miss has the cause that its entry gives, and says so if none was traced.

## The main job

The citywide alert is 600,000 notifications among 2,000,000 members. Waits are the p99.

| Measure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| On one machine, with 4,000 live phones | 10 s | [9.3 to 9.8 s, against 86 to 87 s for 0.7.0](figures-of-0.8.0.md#against-070), in three runs of each | Met |
| The same with the first version's load | 12 s | [11.3 to 12.1 s, against 95 to 96 s for that version](figures-of-0.8.0.md#against-the-first-working-version) | Met in two runs of three |
| On separate machines, with 300,000 | 12 s | [10.1 s](where-the-time-goes.md#with-the-cure) | Met |
| With all 2,000,000 live | 12 s | [62% and 80% came within 12 s](the-whole-city.md#the-answer), in two runs that ended before the rest had come | **Missed.** In the first, phones' retries choked the links that they shared. In the second, which was easier, one machine's agents sent slowly. [Why they did](bugs/thin-after-a-stall.md) is inferred |
| Against the hardware's limit | Within twice it, as an aim | [10.1 s against about 1.5 s](where-the-time-goes.md#with-the-cure) | **Missed.** Machines wait for the page clock, which a phone's data for a day sets |

## Encrypted reads

[The entry on the new default](the-new-default.md#against-the-targets) sets each of their targets against its figure and cause, and has [the gates](the-new-default.md#against-the-gates). In short:

| Verdict | Targets |
| --- | --- |
| Met | The city's lists, eight languages, a lone alert of one column, a dozing phone's data, a relay's memory, one phone's night, the browser's times, and a country on a slice |
| At the edge | A live phone's data, which falls on both sides of 55 MB. The arithmetic with AVX2, which only the kernel alone meets |
| **Missed** | A lone alert of two columns, the time from a page to its check, the arithmetic with AVX-512, and a night in a morning's crowd |
| **Missed, with no traced cause** | One sender's list, and columns of twice the width |

The gate that one liar delays no alert past 10 s [does not hold beside a long queue](bugs/liar-beside-a-long-queue.md). Encrypted reads are the default [all the same](the-new-default.md#against-the-gates).
The arithmetic was [timed beside `spiral-rs`](encrypted-read-tuning.md#rivals), and [the pages' three settings are plotted](../docs/performance.md#choosing-the-pages).

## Overload

Each target was set for both encrypted and light reads. **The figures are of light reads unless a row says otherwise, and the other kind was not measured.**

| Measure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| Pages published with 85%, 68% and 50% of the processor | 75%, 60% and 40% | [99%; 100%; 42, 72 and 46%](slow-leaders.md#alerts-that-were-shown-late) | Met |
| Needless elections then; the full pace after relief | None; 10 s | None; 2 s, in the same runs | Met. A lone starved relay's runs [counted 5 and 7 new leaders](slow-leaders.md#who-should-hand-over), which were not traced |
| Twice as many phones as relays can serve | Those admitted keep the 10 s, and the rest are refused | [With 1.5 times as many, encrypted](a-fronts-time.md#too-many-phones): up to 19.1 s in the first 36 s, and 3.6 s once settled. The rest were given a time to return | **Missed at 1.5 times, and not measured at twice.** Some newcomers were neither answered nor refused. That is mended, but the run was not repeated |
| A returning phone's time on the relays | A third of 0.7.0's | [0.84](returning-crowds.md#results) | **Missed.** The profile is flat, and [a third needs every stage at its floor](returning-crowds.md#the-profile-and-the-roofline) |
| Her connections | 1.5 | [1.23, and 2.90 in a restart](returning-crowds.md#results). With one queue, [1.06 handshakes](where-the-time-goes.md#a-restart-of-every-relay) in a restart, encrypted | Met for handshakes. **Missed if every dial counts:** a later defence against a liar makes that [1.5 to 2.0, in simulation](crowds-at-the-door.md#a-liar-that-shows-a-crowd) |
| A phone's page | Two thirds of 0.7.0's | [0.82](returning-crowds.md#results), and [0.83](a-fronts-time.md#less-work-for-each-page) in the fronts' benchmark. Encrypted, [173 µs](a-fronts-time.md#encrypted-reads) against about 51 | **Missed.** Her task and its TLS state are cold at every page, and sums are copied to the front |
| A relay with no phones | Half of 0.7.0's | [Seven eighths](slow-leaders.md#a-relay-with-no-phones) | **Missed.** It has five exchanges with each agent for each page, and fewer would make her slower to notice a silent relay |
| All relays down for 10 s, with 16,000 phones on each of six | All current in 15 s, and nothing late | [18.7 s, and 6,937 of 75,050 late](returning-crowds.md#results), before the one queue. An encrypted run gave no result | **Missed.** Returns cost too much, and the simulated phones filled the machine |
| The same on 48 relays, with 300,000 encrypted readers | All current in 15 s, and nothing late | [13.6 s as a rule and 80 s at most, and 27% late](where-the-time-goes.md#a-restart-of-every-relay). Nothing was lost | **Missed.** Relays slowed from 320 newcomers a second to 100, which was not traced |
| The same with all 2,000,000 | All come back, with nothing lost | [The median took 32 s, and 167,645 notifications were not shown by the end](the-whole-city.md#the-first-run-phones-choke-a-link-that-they-share) | **Missed.** Phones' retries kept their own links full. All were saved, but we cannot show that those would have come |
| A third return from a minute away: those who stayed | 10 s | [At most 6.3 s](returning-crowds.md#results) | Met |
| Those who return | 1.5 times what their bytes need | 6.8 s for 30,575 phones, in the same run | **Not measured** as a ratio, since their bytes' time was not recorded. Nor was a full share of 41,667 |
| Five of 48 relays silent at the peak | 13.5 s, and nothing late | The [published 13.5 s](../docs/performance.md#failing-at-the-peak) is of 0.6.0 | **Not measured** |
| A simulated phone | Cheap enough for the whole city | [1.47 ms to return, against 2.62](returning-crowds.md#results) | Met: 2,000,000 ran on 80 machines |
| The storm of 18,000 phones on one core of relays | Nothing late, three times running | [12 to 203 of about 24,400 late, and 9,685 to 10,803 with encrypted reads](checking-0.8.0-scripts.md), in three runs of each. None was lost | **Missed.** [That core needs over 15 s for their returns](bugs/restart-storm.md#the-third-attempt) |
| The expected failures for starved relays and the storm | Both pass, with their old limits | [The first passes](bugs/starved-relays-stop.md) | **Missed for the storm.** [The test's handshakes alone take 24 s](bugs/restart-storm.md#the-fourth-attempt) |

A test on real processes starves relays. With its load and pauses, 0.7.0 saved none of the 40 alerts in the time that it allows, and this release saved all, in one run of each.
Many changes were timed only together, so their own gains are not known.

## Passing an alert on

One press is to reach all 3,000,000 enrolments through 300 agents. The slice is a thirty-second of the city, with light reads.

| Load | Target | Measured | Verdict |
| --- | --- | --- | --- |
| 140 bytes | 10 s | [14.5 s](figures-of-0.8.0.md#passing-an-alert-on-and-a-country), and 16.3 s in an earlier run | **Missed.** The median is 5.2 s, so the slowest came two pages later. Both hosts were busy, and we suspect agents that missed pages there, but did not trace it |
| 280 bytes | 18 s | [15.4 s](figures-of-0.8.0.md#passing-an-alert-on-and-a-country) | Met |
| Eight languages | To report | [45.2 s on a slice](marked-alerts.md#against-the-target) | A channel carries one column in a page |
| Five relays silent | To report | [25.1 s, and none late](figures-of-0.8.0.md#passing-an-alert-on-and-a-country) | An earlier slice on a crowded machine had [6 of 5,661 late](marked-alerts.md#against-the-target), for no known cause |
| A tenth of the agents killed | To report | [13.7 s, and none late](figures-of-0.8.0.md#passing-an-alert-on-and-a-country) | An earlier slice on a crowded machine had [half late](marked-alerts.md#against-the-target), for no known cause |
| Twin clusters, against silence | No difference | [The same sizes, and 7 right guesses of 24](marked-alerts.md#against-the-target) | Met |

## Monitoring

| Target | Measured | Verdict |
| --- | --- | --- |
| A real Prometheus fires a rule when a shard stops | [After 48, 60 and 60 s](monitoring.md#with-a-real-prometheus), and [51 s in an outside trial](trying-wake-ups-and-monitoring.md#monitoring) | Met |
| The organizer's package runs the demo | [It did](trying-wake-ups-and-monitoring.md#the-readme) | Met. Its systemd unit was not started |

## The app and wake-ups

No real handset or public push service was tried.

| Measure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| A verified alert in Firefox, with every tab closed | One period and 10 s | [At most 5.1 s with a period of 3 s, and 56.6 s with one of 60 s](wake-ups.md#in-firefox-153) | Met. No alert was sent at the default of 300 s |
| Silent pushes without losing the subscription | 100 | [100](wake-ups.md#in-firefox-153), with a period of 3 s | Met |
| A newcomer joins from an exported link, closes the app, is rung and finds the urgent alert | Without the manual | [Three runs of three](trying-wake-ups-and-monitoring.md#wake-ups), by a model's script that followed the screens' words. In one, 3 of 10 later alerts rang twice | Met, though that model had read the code. The second rings were not traced |
| The clock for 200,000 subscriptions | On two cores | [No interval over its period, on 0.08 to 0.29 core](wake-ups.md#the-host) | Met |
| ntfy as the carrier | To try | [80 of 80 once the host was exempt from its limit, and 70 of 79 before](wake-ups.md#the-host) | Tried with `curl` as the subscriber, and with no browser |
| A day's data at periods of 1, 5 and 15 minutes | To report | [577, 335 and 285 MB at the light pace](../crates/app/README.md#wake-ups) | The first two are scaled from two wake-ups each against the demo, and the last is estimated. A city's was **not measured** |
| Invitations for 600,000 in one export | Bounded memory | [50 s, in which the agent's peak rose from 96 MiB to 132](mail-merge.md#figures) | Met |

## Losses and wrong answers

| Measure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| A snapshot's cost, for a merged alert to 600,000 | To report | [About 2 s, 15 MiB of memory and 25 MiB of disk](merged-snapshots.md#what-it-costs) | Three runs against 0.7.0 |
| Dead relays that joining survives | Five | [Five, on real processes](bugs/three-silent-relays-stop-joins.md) | Met |
| The citywide alert after the fixes, at both paces | Every answer right | [18 replays of a slice](cost-of-snapshots-and-receipts.md) | Met. The whole city has since run only at the light pace |
| The five changes that remove causes | Each deletes more than it adds | [The import's rules grew](import-rules.md#size) | **Missed** for imports, whose questions take more lines than their guesses did. **Not measured** for snapshots, blocks, audiences and joining |

## Finding one's way in the code

| Measure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| The largest circle of files | Three | Three in [the agent](untying-the-agent.md#the-steps) and in [the phone](untying-the-phone.md#what-changed), from 95 and 13 | Met, and CI checks it |
| Lines of product code | Fewer | 541 fewer: 725 from [old code](deleting-old-code.md#what-went) and 135 from the agent, less 78 added to the phone and 241 for [the one world](one-world.md#the-other-worlds) | Met |
| Seeds of the one world | 1,000 | [1,000, over three builds](one-world.md#seeds). Three failed, each by a mistake in the test's ledger | Met |
| Planted bugs in the agent, the relay and the phone | Each is caught | [Four of four, by seed 18](one-world.md#planted-bugs) | Met. CI's seven seeds would miss the agent's two |
| Worlds that it makes needless | Folded in | [None](one-world.md#the-other-worlds) | Each demands something that it does not |
| The README | About 1,000 words | About 1,100, and [a model that was new to it](a-newcomers-reading.md) could say how an alert travels and whom to trust | Met |
