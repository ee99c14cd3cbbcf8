# A light reader's tick of 2.5 s

[light-fetches.md](light-fetches.md) ends with a tick of 3 s at 38 MB a day. This made it 2.5 s at 46.6 MB, and missed the target of 40 on purpose. [light-cost.md](light-cost.md) goes on from there.

## The problem

Three ticks of 3 s left 0.7 s of the promised 10, and a silent replica cost 2.4 s. So a tag that matched by chance and a failure together made an alert to a list late.
The simulation's fault test met that order only by luck, and had stopped meeting it. Then [bundles](bundles.md) made three fetches the usual case for a long list: her column, the voucher and the text.

The test now tries four times as many schedules. A second plants a match before every alert, and a third uses bundles. The longest waits in the first two, over 60 schedules of 40 alerts:

| Tick; a replica's time to answer | Two fetches, and a match only by luck | With a planted match | The worst case by arithmetic | Fetches' MB a day |
| --- | --- | --- | --- | --- |
| 3 s; 2 s | 11.2 s | 11.1 s | 11.6 s | 13.4 |
| 2.6 s; 1.5 s | 9.6 s | 9.6 s | 10.1 s, for a source that is 2 s late | 15.5 |
| 2.5 s; 2 s | 8.7 s | 9.8 s | 10.1 s | 16.1 |
| **2.5 s; 1.5 s** | 8.3 s | 9.2 s | 9.8 s | 16.1 |
| 2.4 s; 2 s | 9.1 s | 9.5 s | 9.8 s | 16.7 |

We guessed that a shorter timeout alone would do. It does not: a source that gets every page 2 s late is never overdue, so it costs 2 s whatever the timeout.

Still late:

- **Four fetches.** A bundle and a match by chance, which comes once in 200 ticks for each enrolment, take up to 10.3 s, and about 12 s if a replica also fails.
- The simulation gives a handshake no round trips. At 60 ms they add about 0.45 s to a change of replica, so the very worst order takes about 10.1 s.

## Measured

Slices on 8 quiet cores, with two of the 8 relays silent for 35 s, by the rows `light-silent` and `light-silent-groups` with `DEAD=2`. Every answer was right.

| Load | Live phones | Their p99 | Late, of those sent one alert | The longest from saved to shown, for those |
| --- | --- | --- | --- | --- |
| Standing groups | 1,000 | 27.4 s | None | At most 6.5 s |
| Lists, three runs | 2,000 | 51.4, 50.3, 51.8 s | 4, 1 and 1 of about 1,885 | 12.2, 10.2, 11.0 s |
| Lists, format 2 | 2,000 | 58.8 s | 0 of 1,883 | 8.4 s |

So **with format 3 the promise is missed for one in a thousand**. Those waits fit four fetches, but the record does not say what each phone fetched. Members with 7 to 13 alerts waited up to 16 s.
A tick of 1.9 s would hold four fetches and a failure, for 51 MB. A voucher that always shared its text's column would do it for nothing.

| Cost | `fed show` | Replayed |
| --- | --- | --- |
| Light reads, 10 minutes, MB a day | 46.6 | 46.3 |
| Dozing at `--fit-mbit 400`, 24 minutes | 14.1 | 13.9 |
| Whole reads at ε = 1, with 256 buckets and 1,700 notifications in 24 minutes | 17.6 | 17.1 |
| A relay's pages on disk in those three, GB a day | 2.15; 0.901; 3.08 | 2.15; 0.895; 3.03 |

No formula changed for dozing or a budget. The [earlier gaps](fitting-the-pace.md) came with runs of 5 to 12 minutes, and closed in longer ones.

## Where the bytes go

By the formula that `fed show` uses, at the default pace:

| Bytes a second | Format 2: 20 × 224 | Format 3: 22 × 204 |
| --- | --- | --- |
| The columns' starts | 260 | 352 |
| A page's root, round and width | 10 | 10 |
| The rest of one column, every 2.5 s | 79 | 69 |
| Its Merkle path | 32 | 32 |
| The query | 39 | 39 |
| Three TLS records, and the frames' fields | 36 | 36 |
| Certificates | 2 | 2 |
| All, and MB a day | 457; 39.5 | 539; 46.6 |

From 37.6 MB, format 3 adds 7.3, the shorter tick 2.7, and pushed digests take off 0.9. With format 3, digests and bare fetches come to 43 MB, so no framing could reach 40.
A federation of light readers can be founded with `--record-format 2`. The same holds for dozing at `--fit-mbit 400`: 14.1 MB where the target is 12, since digests alone take 11.9. Format 2 gives 11.1, and `--pace 6` 11.4.

**Pushed digests.** A fetch says when the next tick is, and the source then sends the digests unasked. The phone goes back to asking whenever it may have
something else to ask first: a certificate, a column in the open, or a tick that follows at once. All of those are public.

Set aside on paper:

| Option | Why not |
| --- | --- |
| Tick just after three of every five pages | 43 MB, and three fetches within 8 s. But the phone must lock on to the pages' arrival, and lost rounds break the lock just when replicas fail |
| The same for three of every four | Room for any failure, for 1 MB less than now. The next thing to try |
| Send a fetch's answer with the next digests | One write a tick for two, but every alert waits a tick more |
| Drop the Merkle path | Cover fetches could not be verified, so the reaction to a wrong answer would show the choice |

## The relay's cores

The target of 1.5 for 41,667 phones is still missed. `cargo bench -p lantern-serve --bench light_readers`, on 8 quiet AMD EPYC cores, in passes that reach about three quarters of the full rate:

| Version | µs a tick | Cores |
| --- | --- | --- |
| Before, every 3 s; 3 passes | 134 to 148 | 1.9 to 2.1 |
| The same every 2.5 s, with 22 columns; 6 passes | 144 to 172 | 2.4 to 2.9 |
| Pushed digests, and a subset expanded in place; 6 passes, alternating with those | 135 to 147 | 2.2 to 2.4 |
| With format 3, whose block fills four cache lines and not five; 3 passes on another such machine | 120 to 125 | 2.0 to 2.1 |

Before these changes, 40% of the time was in system calls. Half of that was loopback delivering to the benchmark's own clients and waking their threads, which a real relay does not do, though its network card has costs of its own.
The sums took a tenth and the allocator a tenth, and the rest was flat. A relay has two threads for this, so **one whose phones all read lightly has no slack**.

## Plain HTTP stays

No phone of ours uses `/digests` and `/columns`. But docs/pages.md offers them, and they are the only light reads for a client that cannot upgrade a connection. Their users would lose that, and gain nothing.
