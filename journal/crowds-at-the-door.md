# Crowds at the door

**Problem.** [300,000 new encrypted phones](where-the-time-goes.md#at-the-limit-300000-phones) collapsed the service of 48 relays, and it did not recover. Overload must make the number who are served level off, and never fall.

## The loop

We read that run's metrics for three relays, every 2 s. They agree.

| Seconds from the first phone | Connections | Subscriptions | Handshakes a second | Dials turned away a second |
| --- | --- | --- | --- | --- |
| 2 | 2,200 to 2,900 | 300 to 500 | 100 to 300 | 0 |
| 6 | About 10,000 | 850 to 1,100 | 50 to 150 | 0 |
| 12 | 14,475, the limit for large networks | 900 to 1,400 | 30 to 190 | 600 to 1,300 |
| From 40 on | The same | 300 to 2,500, in waves | Mostly under 60 | Mostly 1,000 to 3,000 |

Each relay had 6,250 phones. Its two cores were full, and only 0.6 of a core was Lantern's.

1. Uploads and their forwarding took the processor, in the kernel and the tunnels. Handshakes came last, and slowed to a fifth of the arrivals.
2. A phone that waited could not tell a queue from a hung machine, so she joined three. That filled every relay's connections.
3. From then on dials were refused at once, and made again. At about seven packets each, that was most of a relay's packets.
4. Pages came late. Fronts named partners as silent, which brought stand-ins and more forwarding, and shed subscriptions. Those phones joined the dialling.

**Our first guess was half right.** Uploads start the loop, but dials keep it going. Asking by hash first would have changed neither 2 nor 3.

## The rig

Six relays of the development build share two cores with [a tunnel](../experiments/crowded-relays/tunnel.c). It adds 60 ms and 1% loss, has 1,500-byte packets, and spends 30 µs on each packet of a phone or a partner.
It carries 13,000 to 19,000 packets a second, and drops the rest. 6,000 new phones with questions for 500 channels are switched on within 8 s, and a relay has 2.3 connections for each of its own.

We reckon that this is 2.5 packets a second for each phone, where the cluster had 4. So it is harsher, and partners' links break in it, which they did not there.

## What we built, step by step

Each row adds to the one above, and is one run on a busy machine. Subscriptions include those that are late, so they flatter the rows that have many silences.

| Step | Most subscriptions, of 6,000 | What then happened |
| --- | --- | --- |
| Before | 1,020 | Fell to 490. Each phone made 19 connections in 100 s |
| A window of 256 that widens unless relays are slow, and notices | 790 | No better. Lost handshakes gave no sign of slowness, so the window grew |
| A newcomer keeps her place until her first answer, and only her success widens the window, from 128 | 860 after 65 s | The first window alone filled the tunnel, links broke, and no notice had a majority |
| A window of 32; words that last longer; later places given up; no handshake for those turned away | 1,600 and 2,750 | One connection for each phone. Then those who were let in dialled outside the queue, and it collapsed again |
| No dials for the time or the directory after a crowd; a backlog's time stretched; slower widening after slowness | 3,890 | Stand-ins fed on themselves: 800 silences a second, each of which can forward a question |
| No stand-ins for late fetches or stuck links, and no second question to a late front | 3,990 after 165 s | The tunnel had only 8,000 to 13,000 packets a second this time. Links broke for the first 50 s, and then it rose steadily and levelled off near 3,700. Under 70 silences a second, and 0.7 handshakes for each phone, but 8.4 connections |

**No run served all 6,000,** and in those that we played to the end the agents saved nothing, since the mesh shares the tunnel. So the rig shows the loop and its damping, and says nothing of delivery.
Two later changes were not measured: notices go from the door's thread, since the threads for handshakes starve first, and a front sheds only at 10 s while callers wait.

In simulation, with real fronts and 8 ms of every relay's time for each of 2,000 newcomers, all are in within 24 s where 16 is the least. No page waits over 4 s, and nobody is refused or called silent (`testbed/fronts/tests/fronts/entrance.rs`).

The rule that came out of it: **in a crowd, nothing that is late may cause more work.** Each failed row is one more place where it did.

## The design

| Part | Rule | Why |
| --- | --- | --- |
| One queue | A phone that names `queue.invalid` waits before her handshake | She then costs one file and no arithmetic |
| The window | It counts her from her turn to her first answer. Success widens it, and relays' slowness narrows it | Whatever is short, fewer come in. A stranger who stalls holds places for 4 s, but only a sixteenth of them count against other networks |
| Notices | A majority's signed word, passed on before TLS | One relay's word could be a lie, and a handshake is what the crowd waits for |
| A slow front | It gives heard partners 12 s, and calls a late fetch Full | The phone's own deadlines still get her away from a liar |
| Uploads | After one refusal, fronts get the hash. One that calls for the bytes a third time is left | |
| Stored questions | The group of networks with the most bytes makes way | It needs no word between relays about whose a question is |

## On 48 relays

With this design, nearly all of 300,000 new phones were subscribed 70 to 85 s after the start, on one connection each. A relay let in about 130 a second, from a queue of about 6,000 that came from 60 addresses.
That is one run, from before the changes in the next section.

## What one address could do

We had written that only a flood could make a majority sign. A reading of the code showed that this was wrong.

| Fault | Cause | Rule now |
| --- | --- | --- |
| About 40 stalled connections a relay, from one address, let one liar hold a phone for 60 to 80 s | A relay signed whenever anybody had queued for half a second | The queue must hold 16 networks, or the relay must be taking nobody in |
| Two liars could hold her without end. One showed her the words, and the other was her front | The words set aside every deadline of a sharing | They do so for a minute |
| One address could narrow the window to 4 and hold all of it | Its callers waited behind its own handshakes, which counted as the relay's slowness, and such places never expire | Those waits count once for each network. What a network holds beyond a sixteenth keeps out only others that have theirs |

Sixteen is well under the 60 addresses of our crowd, in which a network holds about a sixtieth of the window. So that crowd should meet none of these rules, but we have shown that only in simulation.

We set two simpler rules aside. A fixed cap for each network would slow a crowd behind one carrier on an idle relay. Places that expire before their handshake would let more phones into a relay that is starved.

## A liar that shows a crowd

A reading of the code found that one liar could pass on a majority's true words and never let her in. That held her for about 80 s, though an honest replica would have let her in at once.
Strangers could make a majority sign, with about 50 stalled connections at each from 16 networks, or with three quarters of each one's connections. It failed a gate of [the new default](the-new-default.md#against-the-gates).

| Option, on paper | Why it fails alone |
| --- | --- |
| A word says how long a new network would wait, and she leaves a queue that takes longer | Networks take turns. In a crowd from 60 addresses a new network waits under a second and the crowd's own phones a minute, so all would leave |
| A word says how long the whole queue takes | Strangers from 16 networks can make that as long as they like, with none of it in her way |
| She keeps two places | It doubles the connections that a crowd holds |
| She moves to another queue after a few seconds | The second can be the liar's |

A phone at a liar sees exactly what a phone behind a crowded carrier sees at an honest relay. So any cure must have both of them reach a second relay within 10 s, and we made that as cheap as we could.

The word gives a new network's wait, of which a liar cannot raise the least among a majority. Once that has passed, or 3.2 s, she dials one other replica. Its notice says whether her own turn there is near.
If it is not, she hangs up after one round trip, with no handshake. The signed wait saves even that dial where relays let nobody in, which is when they can least afford it.

We simulated real phones and six real fronts, with ten handshakes a second at each, and all phones starting within 8 s. The simulation has no cost for a dial, and no loss. Each pair is before and after.

| Phones, networks | Last phone served, s | Handshakes | Dials | Most connections | Mean connections |
| --- | --- | --- | --- | --- | --- |
| 2,400 from 20 | 42.7, 42.8 | 2,408, 2,408 | 2,523, 4,725 | 2,514, 2,537 | 2,069, 2,083 |
| 2,400 from as many | 43.7, 43.7 | 2,404, 2,404 | 2,412, 4,457 | 2,412, 2,670 | 2,073, 2,083 |
| 900 from 20 | 18.0, 18.0 | 907, 908 | 947, 1,383 | 936, 1,143 | 604, 663 |

So the dials nearly double, and a short queue holds up to a fifth more connections for a while, since more of its places are near.
We had expected the signed wait to save the second row's dials, and it saved few. We did not trace why.

## Options set aside, on paper

- **The hash first, always.** It adds a round trip to every new question, and a phone still waits on three connections.
- **A notice after the handshake.** It would reach browsers too. But after a restart the handshakes are the queue.
- **ALPN for the mark.** A relay takes any ALPN for a browser's, and would give the wrong certificate.
- **Telling a partner which questions are a large network's,** so that it can drop those first. It would learn who is behind a carrier.

## What it costs, and what is left

- **Where honest replicas have a long queue for her, [a liar can add over a minute to it](bugs/liar-beside-a-long-queue.md).**
- Most phones in a crowd make one short dial to a second replica.
- Stalled callers from 16 networks make each newcomer wait up to 4 s, and 4 s more for every 32 networks.
- One network can still narrow the window with questions that wait behind its own uploads. That slows a crowd, but others are let in beside it.
- A crowd from fewer than 16 networks gets no notices until relays turn it away or fall behind. Until then its phones wait at three relays each.
- An idle relay takes a few round trips to widen its window, so we expect a crowd on quick machines to lose 2 to 3 s. We did not measure that.
- **Browsers get no notices.** They wait for keys under a limit that is eight times looser, and join three queues as before. No crowd of them has been tried.
- While partners' links are down no notice has a majority, and phones dial as before. They could add up the words that several relays give them, which we did not build.
- A phone that was served before the crowd came has had no notice. If her page is late, she dials up to three replicas before she gets one.
- The name shows the network that a connection is for a subscription, which its sizes showed already.
- A relay remembers one byte of each stored question's hashed network, in memory only.
