# One upload, and how she tells a full link from a bad front

Phones that shared a link [kept it full](bugs/crowd-shared-link-chokes.md), and on a thin link of her own a phone [never got her question through](bugs/phone-once-starves-on-thin-uplink.md). She took lateness for failure, and her answer to failure was more traffic.
She cannot simply wait, since one liar must not hold her past 10 s, even beside two dead replicas.

## The design

| Question | Answer |
| --- | --- |
| Does the upload move? | Her front ticks for each 4,096 bytes of a slow one. No more ticks count than it has pieces |
| Would another front be quicker? | She dials one. Its **lag** is what its handshake took beyond the quickest that she has timed, or beyond four of the quickest round trips |
| When does she leave? | For a lag within 1.5 s, and twice at most. If the upload moves, the lag must also be less than a link that it filled would have caused. One that [has stopped](bugs/stopped-upload-holds-phone.md) needs only a line that answers |
| How many dials? | Once a line has crawled, three more, and then one a minute. A replica that has her question may always be tried, one at a time |
| What is thrown away? | A socket that she leaves is reset, so the kernel sends no more of it |

The rule for a moving upload needs no rate. It has not ended after a time *t*, so a link that it fills carries less than its size in *t*. A handshake on such a link takes as long as about 8 kB would.
So a liar's hold ends by itself as *t* grows, on a slow path too, and an honest upload on a full link ends first.

A sharing has one of five standings in place of three flags. Waits that no relay's promise fixes come from six constants in `patience.rs`.

## Options

| Option | Verdict |
| --- | --- |
| Read the kernel's count of acknowledged bytes | Not built. Browsers and proxies hide it, it wakes no event loop, and it needs unsafe code for each system |
| A new frame for progress | Not built. Phones of 0.8.0 would take it for a lie, and they accept a tick at any time |
| Judge a probe by one round trip | Not built. A full queue lets small packets through, so most probes would show room |
| Keep the upload, with no limit on dials | In the simulation 41 of 60 phones were still late, after 28 dials each |
| Three more dials, and then one in 30 s, while two lines crawl | 34 were late. The evidence lapsed whenever a line closed, and she began again |
| Count only handshakes that she gave up herself | Relays end a slow one first, so 600 real phones still made 100 dials a second |
| Do without ticks | 128 kbit/s took 24 s where it now takes 12, since she left twice. Relays of 0.8.0 send none |
| Leave only once | It landed, and [two silent fronts then held her for a minute](bugs/stopped-upload-holds-phone.md) |
| Probe again every 30 s while an upload stands still | Some phones were late with 9 of 14 seeds of the simulated link, against 7. Every 15 s made it 12 |
| Wait only 10 s for a replica that has her question | After the cut one alert was late. With 30 s none was, in six runs |
| Hang up after 30 s without a tick, unless half has arrived | 417 of 600 were served after 136 s, against 598 with 60 s |

## What we guessed wrong

- **That an upload with no tick has cost little.** On the full link each had passed about 20 kB, all behind one packet that kept being lost.
- **That her old line was useless after a cut.** The relay's next retransmission revives it, with no handshake. She used to close it after 10 s.
- **That uploads were only about getting in.** Once in, she asked for her backlog, found it late, and took her question to a second pair. On a full link she now stays.
- **That a small first fetch was harmless.** Four pages were too few to time, so her fetches never grew, and that made the backlog late too.

## Results

These are real processes on a busy machine, with 600 phones behind each shared link.

| Case | Before | After |
| --- | --- | --- |
| Opened together, on an uplink that needs 84 s | 340 served after 205 s, at 103 kB each | All after 140 to 160 s, at about 65 kB each. That is 30 kB a minute |
| That link at half the rate, cut for 15 s | Full for 160 s | Full for about 45 s. Alerts were in time again after a minute, but for [one in 1 run of 12](bugs/last-phones-on-a-full-link.md) |
| A one-off run with five organizers on 128 kbit/s | No alert | 12 s, of which her question takes 10 |
| An alert just after a join, on that link | 31 s | Under 1 s |
| An alert that is saved as she returns to a backlog, on 64 kbit/s | Up to 53 s | 8.4 s |
| Sent by each phone after a restart of all relays | 5.9 kB | 4.9 kB |
| A round trip of 900 ms, beside two silent replicas | Up to 11.6 s | 9.8 s, in one run |

## What is left

- **The full link still carries a third that is wasted.** Small packets pass a full queue and large ones do not, so a phone that no replica has answered cannot tell it from hung machines. She must dial those every 5.5 s to keep the 10 s.
- **The margin is thin.** With other seeds for the simulated link's losses, 3 runs of 28 had a phone or two late. The last phones are probably those whose TCP has backed off for most of a minute.
- Each front that swallows her question costs her another upload, so she then sends more than 60 kB.
- A browser cannot reset a WebSocket, and shows nothing of its handshake. So it sees room more readily, though it too leaves only twice. No crowd of browsers has been tried.
- The subscriber has 39 time constants where it had 55. Most of the rest follow from what a relay promises, or from how long a doubt lasts.
