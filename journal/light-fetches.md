# Light reads that keep the 10 s

[light-reads.md](light-reads.md) ends with a tick of 4.7 s at 40 MB a day, and 1.2% of alerts late in a surge with faults.

## The problem

An alert to a list is two fetches in a row, so 4.7 s left no room for a failed replica or for a tag that matches by chance. Three ticks must fit in 10 s.
Short records made that harder: digests take 270 bytes a second for 218, and a text may now lie 128 pages before its record, so a listed subset grows
from 116 bytes to 385. 40 MB a day leaves 190 bytes a second.

## Bytes in a tick

Calculated for 20 columns of 224 bytes, one change at a time.

| Design | Blocks | Query | Framing | The tick that 40 MB buys |
| --- | --- | --- | --- | --- |
| As before | 556 | 385 | 138 | 5.7 s |
| The source passes on the partner's sum | 278 | 385 | 116 | 4.1 s |
| A distributed point function for the query | 556 | 97 | 138 | 4.2 s |
| **Both** | 278 | 97 | 116 | 2.6 s |

We had set point functions aside because at 900 columns a key was as long as the subset. What we missed is that both replicas' keys have the same corrections.
With seeds drawn from a shared key the phone sends them once, and the source can pass them on in the clear. The design's encrypted query is not needed.

The branch left the wire too. Each mask is keyed by the last page's head, so an answer from another branch fails for every choice.

The partner's key could have come from its long-term key, with no connection. Then whoever seized the partner could open every fetch that a source had ever recorded.
The phone instead connects once a visit for a key that the partner derives from a secret in memory.

We took 3 s. Other ways to spend the same bytes, on paper:

| Option | Why not |
| --- | --- |
| One exchange a tick, with digests in the fetch's answer | Saves 11% of a tick, and adds a whole tick to every alert |
| Two fetches back to back every 6 s | Fewer exchanges, but a match by chance then costs 6 s |
| Three every 7 s | No cheaper for the relay, and no room for a failure |
| The source pushes digests | Saves 25 bytes and perhaps a sixth of the relay's time. [Built later](light-tick.md) |

20 MB a day is out of reach: digests alone take 23.

## The relay pays for it

The target was 1.5 cores for 41,667 phones, and it is missed. `cargo bench -p lantern-serve --bench light_readers`, on a shared machine with a load of 20 to 110 on 32 cores, so
only large differences count:

| Version | µs a tick | Cores |
| --- | --- | --- |
| 0.2.0, every 4.7 s | 110 to 142 | 1.0 to 1.3 |
| First version, on two servers | 183 to 247 | 2.5 to 3.4 |
| Wide vectors, and a real relay's number of queries in each batch | 126 to 187 | 1.7 to 2.6 |
| Sums kept in registers, AES a level at a time, batches of 128 ms | 6% less in one pair of runs | |
| The same on one server that is its own partner | 153 to 165 | 2.1 to 2.3 |

The sums fell from a third of the time to a tenth. The rest is flat: sockets, TLS and waking threads, for 57% more ticks. A first try at wide vectors gained
nothing, because the closure was not inlined into the function compiled for them.

The benchmark found one fault: a ticket counted as in use until its whole batch of answers had been written, so a quick phone was refused.

## Coming back

The design hoped for a fixed number of columns for any backlog. Tags match by chance in 0.27% of pages for each enrolment, which is 800 in a week, and the phone
cannot tell those from alerts. So fetches must grow with the pages. One for every 8 pages serves a member with 25 enrolments, and adds a tenth to the digests.

A long text to a list is three fetches in a row, so a step's query also covers the two steps before it. Steps of 512 pages use about a third of a 10 Mbit/s link: each has three
round trips and the keeper's 100 ms. Steps of 1,024 would reach about half, for twice the relay's sums. Asking for the next digests before the fetch should do better, and was not built.

A week's backlog ended in a false `WAITING` twice.

- After midnight the new day's key was tried on older pages, and matched by chance in some that were out of reach. Records are now wanted only within reach.
- It happened again on an overloaded machine. We suspect the checkpoint in every step, which kept the keeper at the disk while its columns passed. A backlog now has one in 16 steps.

Whole reads used half the link, since each batch asked for the head and took two answers. With one answer a batch, an hour's backlog went from 14.5 s to 11.0 s.

## Measured

Slices: an eighth of the city on 8 relays, with the full load in each bucket, each on a virtual machine of 8 AMD EPYC cores, on loopback. One run each, with the options of
`benches/targets.sh` and 250 to 2,000 live phones. Waits are those of live phones. Bytes are TCP payload both ways, scaled from the run to a day.
"Faults" is two of the 8 relays killed for 40 s. No run had a wrong answer.

| Reads | Load | MB a day | p99 | Lone p99 | Longest from saved to shown, with one alert |
| --- | --- | --- | --- | --- | --- |
| Light | Silence, 8 minutes | 37.2 | | 5.0 s | |
| Light | Standing groups | 37.7 | 27.6 s | 4.7 s | 4.4 s |
| Light | Standing groups, faults | 43.4 | 30.3 s | 4.9 s | 5.3 s, of 1,969 |
| Light | Lists | 35.9 | 54.4 s | 4.5 s | 7.4 s |
| Light | Lists, faults | 41.9 | 58.0 s | 4.9 s | 8.8 s, of 1,969 |
| Light, dozing, `--fit-mbit 400` | Silence, 8 minutes | 10.5 | | 60 s | |
| Light, dozing, `--fit-mbit 400` | Lists | 9.3 | 185 s | 59 s | |
| Whole, `--fit-mbit 400` | Lists | 75.2 | 145 s | 2.0 s | |
| Whole, ε = 1 | Lists | 186 during the surge | 56.8 s | 2.0 s | |
| Whole, ε = 1 | 620 notifications in the first 8 minutes of a federation | 75 | 2.1 s | 2.1 s | |

With faults four notifications were late, by up to 2.9 s, all for members who were sent six to nine. The formula gives 435 bytes a second for light reads against 431 measured,
and 128 for dozing against 121. A dozing phone woke the radio about 1,420 times a day. A stream or a tick of 3 s never lets it sleep.

The three runs with standing groups at `--fit-mbit 400` or ε = 1 were still delivering audience keys after 11 minutes, and were stopped.

Alternately on a quiet machine, six passes each, light readers took 1.9 to 2.0 cores for 41,667 phones, and 1.1 to 1.3 in 0.2.0.

Coming back over 10 Mbit/s with a round trip of 60 ms, by `cargo bench -p lantern-serve --bench coming_back -- --link-mbit 10`, one run each:

| Away | Whole: newest alert, all, MB | Light: newest alert, all, MB |
| --- | --- | --- |
| An hour | 0.3 s, 10.9 s, 8.5 | 1.6 s, 5.2 s, 1.2 |
| 8 hours | 0.3 s, 79 s, 68 | 1.6 s, 22 s, 8.9 |
| A week | Not run to its end; about 28 minutes and 1,430 if scaled | 1.6 s, 417 s, 182 |

A day of whole pages wrote 8.6 MB to the phone's disk.

While 300 light readers came back from 8 hours away, 600 that stayed had every alert within 6.2 s. With each uplink cut to a gigabit's share of 3 Mbit/s the result is open.
200 light readers took 120 s over half an hour's backlog, and the stayers' median was 4.7 s, but a fault in the benchmark spoiled their longest wait. With 36 minutes, and so with the newest pages
followed too, the run had not ended after 5 minutes. Nor had one with whole reads after 10. The benchmark's relays do not lower the pace as real ones do. Refused phones
pay for new handshakes, which may be the cause.
