# Opt-outs start an alert again in their channel

Open, as `opt-outs-restart-a-channel`.

A run shows nothing until it ends, and one that has a lost phone's record must never end. So each opt-out, removal or new phone
starts the alert again in that channel. While such changes come faster than a run takes, nobody there gets the alert.

At first the alert started again in every channel. These are single runs on real processes, with 30 recipients, a text of 1,500 bytes,
and an opt-out every 3 s until the alert was saved or ten had left:

| Pace | Preview | Starting again everywhere | Only in her channel |
| --- | --- | --- | --- |
| Light, 13 channels, a page each second | 7 s | 37 s | 13 s |
| Whole, one channel, rounds of 200 ms | 4 s | Not run | 34 s |

Two things would help the one channel, and neither was tried: going on with runs that do not have her record yet, and shorter runs after each new start.
