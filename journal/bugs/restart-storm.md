# After all relays restart, phones' tries can keep them overloaded

Open, as `restart-storm`. The storm now ends by itself, but a crowd that needs over 15 s of its relays' processors is still late.

**Found by** the row `machines-restart` on [separate machines](../separate-machines.md). All relays are down for 10 s in a surge, with 6,250 subscribers each.
The target is that phones are current 15 s after a majority is. With 500 phones to a relay it had been met.

| Phones | Where | Result |
| --- | --- | --- |
| As released | 48 relays | One half of the relays, which shares no shard with the other, was calm after about 40 s. The other was not after three minutes, when we stopped |
| With at most three dials at once | The same machines | The same after one minute, with the halves swapped |
| Waiting 4 to 64 s once three replicas have said that they are full | 48 relays, on machines of which some were older | No relay was calm after one minute. Of one process's phones, 93% were current after five |
| As released | 8 relays, and phones with half their cores idle | After two minutes, about 96% were behind |
| Waiting | The same, side by side | The three processes that still waited had about 40% behind, and the rest had finished or given up. A relay's handshakes and refusals were within 6% of those beside it |

None of these runs was judged, so they say nothing about losses.

**Cause.** A phone whose page is late dials up to six replicas, asks four for their newest page, and shares afresh every few seconds. That is what keeps the 10 s when two replicas fail.
In the storm each phone dialled about once a second. A relay made 1,500 handshakes and turned away 5,000 connections each second, and held two or three sharings for each of its phones.
Those packets filled its network, whose one thread was at 90 to 100%, although the uplink had room. Partners' answers then came late, fronts named them as silent, and phones shared afresh again.

A real network card carries far more packets than those tunnels. But a real relay has seven times the phones, so we do not know that it would escape.

**What failed.** Both changes are in experiments/crowded-relays.

- We first blamed the phones' machines, which were full in the first three runs. The storm stayed when they were not.
- Three dials at once changed nothing that we could see. A full relay hangs up quickly, so the limit seldom holds a phone back.
- The wait needs replicas that say they are full. On 8 relays they had room again after half a minute, and were only slow. It can also hold a phone for a minute, so we took it out.

## The second attempt

Relays now queue, and phones keep their place: see [deadlines and queues](../deadlines-and-queues.md). A relay also accepts all that its kernel holds, and partners pass the phones.

Six relays shared one core of a busy machine, and were down for 10 s. Runs of the same code differ widely.

| Phones | Before | After |
| --- | --- | --- |
| 6,000 | Every relay filled up. The worst wait was 9.9 s | Calm within 10 s, with nobody turned away. The worst was 7.1 s |
| 9,000 | Not calm after 49 s. The worst was 31 s, and a third of the notifications were not yet saved | In three runs 0, 437 and 70 of about 12,200 were late. The worst were 9.5, 19 and 12 s |
| 18,000 | Not calm after 146 s. 53% were late, the worst by 141 s. This run shared its cores with other work | One run was calm after about 45 s, with 31% late, the worst 38 s, and nothing lost or doubled. Another was not calm after 79 s, with 51% late and 97 still to come when we stopped |

These runs came before the fix of [dead-queues-block-dials](dead-queues-block-dials.md).

**What was left.**

- That core took about 7 s to bring back 6,000 phones. Unless handshakes and unsealing get cheaper, 18,000 need about 20 s in any order. Unsealing is a quarter of the work, in a slower X25519 than the handshake's.
- The rest is still self-inflicted. When starved relays fall behind together, no front has a majority's words, so every phone that is already served dials three more replicas. Fronts could pass on the signed word of replicas that are out of touch too.

**Wrong guesses.** Partners' links stayed down in three runs, and we blamed the machine's ports. The name by which a partner passes the queue was never sent. Simulated phones were also slow, since they ranked every team in sets at every step. We did not measure the faster accepting alone.

## The third attempt

We profiled each thread of six relays that share one core, with 18,000 phones.

| Cause | Fix |
| --- | --- |
| The threads for subscriptions were started from a serving thread, and inherited its low priority. So handshakes made pages late for phones already served, and each of those dialled three more replicas | They start from a thread of normal priority, and a handshake waits behind the front's work |
| Partners' dials waited behind phones' handshakes, or were dropped by a full kernel. Some links stayed down for over two minutes | Callers are received on a thread that makes no phone's handshake |
| Every caller's first message was parsed and kept, though most callers never get a handshake | It stays in the kernel until her turn |
| A phone with a place in one queue dialled full replicas every second or two | Those count among the three that make her wait, and she dials every 5.5 s |
| When all replicas lagged, none gave its word, so every phone asked them herself | At the light pace a replica gives its word even when it is out of touch |
| A phone whose keys came after a long wait at once dialled another relay for the directory | She first gives that front 4.5 s |
| The key agreement for one share took 50 µs | It takes 25, with the public key kept and vector instructions |

| Machine | Code | Late, of about 24,400 | Worst | Not shown when the run ended |
| --- | --- | --- | --- | --- |
| Idle | Before, three runs | 8,069, 7,587, 9,705 | 34, 34, 51 s | None |
| Idle | After, three runs | 1,063, 1,596, 3,132 | 22, 26, 24 s | None |
| Busy | Before | 20,855 | Not calm after 147 s | 15,199 |
| Busy | With the third, fourth, fifth and last fix | 14,485 | Not calm after 88 s | 1,216 |
| Busy | With the first two as well | 11,176 | 68 s | None |
| Busy | With all, two runs | 10,556, 5,112 | 52, 37 s | None |
| Busy | With all, and only the phones return together | 1,613 of 18,629 | 21 s | None |
| Busy | With all, and 6,000 phones | None of 7,719 | 4.8 s | None |

Nothing was shown twice or wrongly in any run. The busy machine's load varied, so its rows show only whether the storm ends. We measured no fix alone but the last.

**The floor.** On the idle machine, the mesh and 18,000 subscriptions take about 0.42 of the core with no fault. The last phone is back after about 28 s, of which we reckon 9 for that steady work. So a return takes about 1 ms: a handshake, four shares and the pages that she missed.
The first alerts are saved about 5 s after the restart, so all must be back within 15 s. That allows under 0.6 ms each, or about 10,000 phones to a core.

To check, we let each phone wait in only one queue (experiments/crowded-relays/one-queue.patch). Nobody was turned away, and a phone took 1.04 handshakes, against 1.2 without. The worst wait on the busy machine was still 25 s.
So no order of admission meets the limit, and a return must get cheaper. The patch is not used, since one hung replica would then hold a phone for 30 s.

**Wrong guess.** We expected the cheaper callers and shares to end the storm. They only moved it later, to when most phones were served and all of those were late.

**Tests.** 240 phones against relays that can fill up are all current within 15 s of a restart, a majority's return, a pause or a common start.
See also `relays_that_fall_behind_together_are_not_dialled_past_their_room`, `a_phone_that_has_a_place_in_a_queue_seldom_dials_the_replicas_that_are_full`, `a_crowd_adds_little_to_the_work_of_relays_that_are_short_of_processor_time` and `the_threads_that_serve_subscribers_go_before_those_that_shake_hands`.
`it_is_current_within_15_s_of_their_restart_too` is the expected failure.

## The fourth attempt

[Returns got cheaper](../returning-crowds.md), but not by enough. The expected failure fixes a handshake's cost, so it needs 24 s whatever phones and relays decide. It can pass only once a measured return justifies a lower cost in it.

## The fifth attempt

Phones now [keep to one queue](../crowds-at-the-door.md) on a majority's signed word. In the expected failure's crowd they make under 1.5 connections each, which is now a test.
That failure stays. Its relays shake hands with 40 phones each, at 600 ms a time, so no order of service can be done in 15 s.

In [one run on separate machines](../where-the-time-goes.md#a-restart-of-every-relay), all 48 relays restarted in a surge under 300,000 encrypted readers. Nothing was lost and nothing collapsed, but the p99 was 71 s, and 27% of the live notifications missed the 10 s. Phones were current after 14 s as a rule, and 80 s at most.

## With encrypted reads

The default reads make the storm far worse, since each returning phone's question must be opened at two relays. With 18,000 phones on six relays that shared a core, [about 40% of the notifications were late](../checking-0.8.0-scripts.md),
the worst by 57 s. With light reads under 1% were. That was before phones [went back to the pair that holds their question](../going-back-to-her-pair.md), and it has not been measured since.

`a_crowd_that_reads_encrypted_is_current_within_15_s_of_starved_relays_restarting` is expected to fail. It charges relays only for handshakes, so it shows that the storm has these phones too, and not that it is worse.

## The sixth attempt

[A return now costs about half](../a-steady-page.md#a-return), and [the door keeps up](../a-door-that-keeps-up.md). The same 18,000 phones are back in 9 to 21 s, by how busy the host is, where 13 would do.
The two expected failures stay, since they fix a handshake's cost at a figure that no order of service can meet.
On [separate machines](../an-eighth-of-the-city.md), the last of 250,000 phones was current after 15.2 s, and nothing was late.
