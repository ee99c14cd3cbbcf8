# Checking an encrypted reader against all six replicas

An encrypted read must not let any coalition of relays learn a phone's channels. The likely way to fail is an oracle: spoil one channel, and watch who reacts.

## The design

`replicas-all` reuses the twin trials of `replicas`. The product's phone, fronts and partners run on one simulated clock, twice with the same coins, and all that the relays note must be equal line for line.
The checker makes the replicas' sealing keys again from their coins and opens her seeds. It computes each false answer from a spoiled table under the true head, and vouches for it. So the phone accepts it, and really decrypts a spoiled row.

| Option | Why not, or why |
| --- | --- |
| Twin clusters of real processes, with a classifier | They find only what stands out from noise, and a reaction to one page in a thousand would need hours. Line-for-line equality finds a single step |
| Flipping bits of the own half, and vouching for that | It hits a slot and not a channel, so both twins are hit alike. It is kept for rounding that depends on the secret, but cannot stand alone |
| Comparing the questions' bytes | They come from the system's generator, and differ in every trial. The cartel notes their order and size, and subtracts every pair of slots |

## The controls

The product has no switch for either flaw, so both are played around it.

- **A phone that reacts** expects its organizer's alert, and connects again when the row that it decrypted has none. It looks alike in both lives until its channel is spoiled, which a test shows.
- **A secret that is used twice** is made from her real first slot, by moving its mark to her second channel. Subtracting the two names both channels.

## Limits

A simulated clock sees no processor time, so this says nothing of how long decrypting takes. The twin clusters of `--reads encrypted` watch real phones' timing, but spoil no channel.
