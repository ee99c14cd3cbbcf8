# Opt-outs start an alert again in their channel

Fixed. This was `opt-outs-restart-a-channel`.

A run shows nothing until it ends, and one that has a lost phone's record must never end. So each opt-out, removal or new phone
started the alert again in that channel, behind all else that was queued. While such changes came faster than a run takes, nobody there got the alert.

At first the alert started again in every channel. These are single runs on real processes, with 30 recipients, a text of 1,500 bytes,
and an opt-out every 3 s until the alert was saved or ten had left:

| Pace | Preview | Starting again everywhere | Only in her channel |
| --- | --- | --- | --- |
| Light, 13 channels, a page each second | 7 s | 37 s | 13 s |
| Whole, one channel, rounds of 200 ms | 4 s | Not run | 34 s |

## The fix

The writer withdraws her alone (`writer/withdraw.rs`). Her run stops, and its other recipients go back to their job, which keeps its place. A changed name in a merged text goes the same way.
From the second stopped run on, the next has a third as many recipients, and each saved run doubles that again. The first shortens nothing, since every further run repeats the text.

In the worker's test, one channel has 97 recipients, three columns a round and a text of 1,500 bytes. One of them loses her phone in each of 50 rounds:

| Design | Of the 47 who stay, have it by then |
| --- | --- |
| Withdrawing her alone | 0, since one run holds the whole channel |
| And shorter runs | 47, whether they leave in the roster's order or scattered, with audience keys or without |

Those furthest from her in the roster go first. In the roster's order, someone who works down a list would stop every run, however short. That was reasoned, and not run.

**Not built:** giving her place in a run to a dummy while her record has yet to go. Records come before the text, so with a long text it would save few runs.

**What remains.** If a cohort's record is still to go when a member loses her phone, the alert starts again in that channel, so that the cohort's other members get records of their own at once.
That retires the cohort, so the new starts are bounded by the channel's cohorts. Estimates do not count the texts that shorter runs repeat.
