# Marking an alert to pass on, and saying whose it is

An agent may pass on only what its desk signed as one to pass on, and a member must see whose it is. The header's first byte had no spare flag.
[Following a desk](following-a-desk.md) has the agent in the middle. This is about the two ends.

## The budget

A column has 129 bytes for a coded text under the short header. A text that needs a second column costs a page, 4 s, at each of two hops.

## Where the mark goes

| Option | Bytes | Why not |
| --- | --- | --- |
| Record format 5 in the directory | 0 | Raising it cuts off every phone and reader of 0.7.0, for all alerts. Until an administrator raised it, nothing could be passed on |
| Spare text codings for both messages, with the writer after the header | 0 and 4 | **A phone of 0.7.0 drops an unknown coding without a word.** It would say "up to date" and miss the citywide warning |
| The writer in the stem, and a mark in the revision's unused top range | 0 | It leaves 32 bits to tell one writer's alerts apart. Two that collide would pass for an alert and its correction |
| **Spare codings for the mark, and the credit among the outranked tags** | 0 and 9 | Chosen |

The first plan was the second row, since every byte counts. Reading what an old decoder does with coding 6 ended that. The one list that it reads and can safely misunderstand is that of outranked tags, and no version outranks itself.
So a list that begins with the alert's own tag carries a credit. It costs 5 bytes more than the tightest form. An old phone shows the text as its organizer's, which is true, and rings for each copy.
It may also take the writer's id for a version's tag, and put that version too early. That happens to one correction in 32,768.

## Who gets all the languages

| Option | A channel of the desk carries, for eight languages |
| --- | --- |
| Every recipient gets the marked form, with her own text first | 64 texts. A phone does not know its member's language, so each language needs a message of its own |
| **Only followers get the marked form** | 8 texts for followers, and then the ordinary 8 |

The second also keeps the unknown codings away from old phones. It needs the desk to know its followers, which the preview's count needs anyway.
A group that the desk keeps by hand would fail silently whenever she forgot someone. So the follower's reply says it, by another label in its confirmation. The code's size and shape stay the same.

In the outbox the followers' form is one more of the alert's texts, so parts, threads and cohorts needed no change. Followers are a standing audience apart: in a cohort with members they would break it for every marked alert.

## Folding

The design said to fold copies whose text, kind, urgency and expiry agree. That is too much: a desk that repeats "Test" a week later would be silent, and an organizer could send a likely warning ahead of time to mute the real one.
A time limit would be a guess. The credit carries two bytes of the writer's stem instead, which nobody knows in advance.

Three more cases ring although a twin is there, each for a way in which she could be left with the wrong idea:

| The twin | Otherwise |
| --- | --- |
| Was blocked, muted or came in quiet hours | She would hear of neither |
| Has been corrected, and this copy has not | One organizer could take back another's warning |
| Came before a text that this one corrects | The last that she heard would be the wrong text |

Which copy rang is stored. Choosing by page time would change the listed copy when a backlog's earlier page came, and the app would withdraw the only notification.

## Against the target

The target is a p99 of 10 s for 140 bytes and 18 s for 280, from one press to all 3,000,000 enrolments.

These are single runs of `SLICE=32 benches/targets.sh LANTERN ROW -- --reads light`: all 300 agents, 8 buckets, 8 relays, 93,750 enrolments and 4,000 live phones.
They had a development build and four cores of a busy machine. No answer was missing, doubled, altered or unasked in any.

| Row | p50 of all | p99 of all | p99 of live phones | Late |
| --- | --- | --- | --- | --- |
| `passed-on` | 5.7 s | 9.2 s | 9.4 s | 0 |
| `passed-on-280` | 5.1 s | 8.7 s | 10.3 s | 0 |
| `passed-on-languages` | 32.8 s | 45.2 s | 45.7 s | 0 |
| `passed-on-silent`, one relay of eight | 6.0 s | 14.0 s | 19.3 s | 6 of 5,661 |
| `passed-on-killed`, 30 agents | 29.2 s | 92.3 s | 84.1 s | 2,824 of 5,661 |

- Two hops of one column each take two pages at most, 8 s, and the rest is saving and reading.
- **The 280-byte row is flattered.** Its seed draws Russian, at two bytes a letter, and the waits are those of one column. English is likely to need two, and so about 8 s more. `benches/presses.sh` uses English.
- Eight languages are bound by a channel's one column a page. By estimate the desk's message takes four or five, and a follower's eight texts about seven.
- **The last two rows broke the ten seconds, and the cause was not found.** In the last, online phones were up to 75 s behind a save, which no killed agent explains. The 30 extra processes may have starved the four cores.

At full size, on 32 cores of its own, `benches/presses.sh` played four alerts in one run: 140 and 280 bytes, one with 30 agents killed, and one with five relays silent.
All 12,000,000 copies were saved and shown once with the right text, and none was late. **Its waits were lost:** a time limit of 740 s ended the script while it sorted them.
The last was sent at second 92, and the run ended at about second 136.

The twin clusters compared a warning that two agents pass on with silence, in 25 trials at the light pace. All 75 alerts went out in their trials, the sizes were the same, and the classifier guessed 7 of 24.
A phone of release 0.7.0 showed a passed-on alert and its correction as its organizer's own.
