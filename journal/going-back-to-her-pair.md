# Going back to the pair that holds her question

A question has 38 kB, and two relays keep it on disk. Yet [45% of phones uploaded it again](bugs/crowd-restart-uploads-again.md) after a restart of all relays, and [a rolling restart](bugs/crowd-rolling-restart-herds-phones.md) gave one relay twice its share of the questions.
The rules that chose her relays were made for light reads, where a new sharing is cheap. Any cure had to keep the 10 s beside one liar or two dead replicas.

## The hash first

Every front now gets the hash first, even of a new question. So a front that is dead, full or silent is sent no bytes, and the phone no longer guesses who has them.

Two things would have gone wrong unnoticed.

- The relay's door counted a subscription that had ended as served, and widened for it. A phone that is called on for her bytes now keeps her place while she uploads.
- On a thin link a hash waits behind her last upload. It gets the same time as an upload once one has gone unanswered. Otherwise hashes that timed out would have pushed out the sharing whose bytes were nearly through.

## When to forgive

| Option | Verdict |
| --- | --- |
| Forgive a replica as soon as a front offers its new key | Not built. A liar makes its own keys, so it could hold her for 3.7 s, hang up, and be her first choice again. By arithmetic it would not have spread the load either: if nobody moves back, the fourth relay has 1.7 times its share after three restarts |
| Wait for the review, which moves her after minutes | That was the rule, and gave 2.1 times the share |
| **Go back beside a sharing that works, and prefer her pair only after an outage** | Chosen. An ordinary failover is as it was, so no liar gets a second turn at a late page |

She goes back at most four times with one question, and that gives a front no second stand-in.

| Rolling restart of six relays, on two cores | The most that one relay had, in shares of the questions |
| --- | --- |
| Before, 2,400 phones | 2.1 |
| Not going back for five minutes after a crowd, 2,400 phones | 1.33. A third had queued when they all started, and so stayed away |
| The same, 400 phones | 1.14 |
| Going back unless a crowd lasts, 2,400 phones | 1.06 |

## After an outage

The first replica to answer a phone that goes round all six lacks her question two times in three. She could then dial her pair, but that is a second handshake, and in a crowd a second queue.
So she dials one of her pair before each other replica. A refusal lets the other go at once, so two dead holders cost her nothing. A dial that gets no answer takes the whole turn, which keeps a cut link's dials as few as they were.
If another replica answers first and hears one of her pair, that one gets a single chance.

A front that had just started gave its keys once a majority had dialled it. So about one phone in eight found her partner missing, and had her question forwarded to a third relay. In its first second a front now waits for all.

## A link that runs out

Nothing ran out in the phone's simulations: a dial and a lost packet were free. They can now have an uplink with a rate, a queue and loss, which counts each phone's bytes. A rough TCP runs over it, and goes on sending for a socket that was closed.
It has no acknowledgements, and its downlink has no queue. With 60 phones whose question and handshake take 24 kB, and the rules above:

| Case | Late at the end | Sent by each |
| --- | --- | --- |
| Opened in turn, on a link that carries all in 84 s | 0 | 32 kB |
| [Opened together](bugs/crowd-shared-link-chokes.md), after 160 s | 57 | 353 kB |
| Served, on half that link | 0 | 31 bytes |
| [The same after a cut of 15 s](bugs/crowd-shared-link-outage-lasts.md), a minute later | 47 | 122 kB |

So the hash does not cure a choked link. We did not build "one upload at most" here. Without a sign that an upload moves, it would let a front that swallows one hold her for as long as the slowest link needs.

The new coins also showed an old fault. A review could move her to a front that had just said that it lacked her pages. It no longer does.
