# Two reviews of subscriptions

**Problem.** Subscriptions trust a majority for privacy, and the ways to break XOR retrieval lie in what a phone does next, not in the algebra. So a model that wrote none of it attacked the protocol on paper, and another read the code.

## On paper

The algebra held. The first two rows changed intended choices, and the others added rules.

| Attack | Rule |
| --- | --- |
| One front relabels a page, to revive a revoked device | The head covers the directory's version |
| An organizer picks ids that put a victim in a channel alone | The channel comes from the member's key |
| A leader drops an organizer and flips the absent mark | One verdict, before any content is read. Absence causes nothing visible |
| Three time the fourth's sums, whose weight depends on her channel | Sums never branch on a share |
| Two long shares over the same seeds differ only at her channels | Every sharing is fresh |
| A withdrawn layout's number is used again | A layout is named by a hash |
| A front calls honest partners dead | A cooperative holds a share once it is sealed to it |
| Resizing one organizer shows who shares afresh | All do, at every layout |

## In the code

The second review read sharing, sealing, tables, frames, the phone's subscriber, backlog and consent, and the relay's links. It did not read `crates/front`, the x86 sums or most of the keeper, which only the scenarios cover. It found no way for three replicas to learn a channel.

The `forgery` scenario found a fault that the reading had missed. Pages that were pushed just after a forked one were dropped, and not asked for again until a later page showed the gap. The backlog now reaches to the newest verified page. The first guess, that the phone was resting all six liars, was wrong.

The threat model discloses three things that the paper warned of: joining shares afresh at once, a member may ask to be told of an absence, and cache timing is unmeasured.

## How to check it

| Option | Outcome |
| --- | --- |
| Twin clusters of real processes, with a classifier | Kept for alerts against silence. A comparison can raise a false alarm once in 2,000 and takes minutes, which CI cannot have |
| A relay or phone with a switch for attacks | Not built: the switch would ship |
| The real code on a simulated clock, twice with the same coins | Chosen. The colluders' notes must be equal, so one differing frame is a verdict |
| Liars on real processes | The checker holds the relays' keys, ends TLS before each and flips bits. Chosen for the 10 s |

A phone with no check at all is a useless control: it never reacts, so it shows nothing. The danger is the check that someone would write in its place. So the control refuses only a column that is marked absent and is not zeros.
