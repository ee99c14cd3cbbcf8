# A front's time: less for each page, and who gets it

## The problem

A light phone's page took a relay about 60 µs, of which the sums are a ninth. And a front that had too little time only slowed its queue for keys, while a page was late. It refused nobody until it met a fixed
limit on subscriptions, and encrypted reads run out of processor long before that.

## Method

Figures are from `cargo bench -p lantern-fronts --bench city`, with every answer checked. Relay 0 had virtual cores of a 2.8 GHz Xeon to itself, and the other five relays and all phones shared four more.
The rest of the machine was compiling, at a load of 90 to 300. **The same program varied by up to 15% between runs**, so small gains are not shown to be real. Each figure is of one run.
"0.7.0" is f2266ae2, which has that release's front, partner and benchmark.

## Less work for each page

`--subscriptions 12000 --phones 12000 --cores 2 --scenes`. In µs for a phone's page, by thread. Each group of rows ran back to back.

| Version | Links and adding up | Sums | Writing to phones | In all |
| --- | --- | --- | --- | --- |
| 0.7.0 | 22 | 16 | 19 | 59 |
| With encrypted reads beside it | 22 | 17 | 18 | 59 |
| Flat maps and sweeps, while `perf` ran | 15 | 20 | 23 | 61 |
| | | | | |
| 0.7.0 | 22 | 17 | 19 | 61 |
| Flat maps and sweeps, and many frames for each lock | 12 | 18 | 21 | 53 |
| And a partner's reading keeps its share | 12 | 16 | 21 | 51 |
| | | | | |
| 0.7.0 | 25 | 17 | 21 | 66 |
| All of that, as the machine grew busier | 17 | 20 | 25 | 65 |
| The same in the allocator's huge pages | 15 | 18 | 24 | 60 |

The code that writes to phones hardly changed, so it shows the machine's noise. Against it, links and adding up fell from 1.2 to between 0.57 and 0.68 in every run, and the whole from 3.1 or 3.2 to between 2.5 and 2.7.
**So a page takes about 0.83 of what it did, and the target was two thirds.**

- **The time was in waiting for memory.** Each of a phone's four answers went through a B-tree, a list of replicas and a queue. A reading is now one slot of an array, found by its ticket's low bits, and a batch first touches all its readings, so that the misses overlap.
  Tickets still count up. With a slot's index and a few bits of generation, a stranger could have brought an ended ticket round again in about a minute.
- **Every reading was looked at 60 times for each page,** which was about a tenth of all time. A bucket is now swept once, a second after its page, and only those that wait are watched.
- **The partner looked up each share twice.** That was 6 to 8% of the profile, and is now 3%.

These three were not each timed alone, so their shares come from profiles.

**The roofline** is about 30 µs: 15 in the kernel for one write, which on loopback includes the phone's side, 10 for the sums with their hashes and the long share's 4.5 kB, and 5 for the links and their ciphers.
Of the 20 above that, half is the phone's task and its TLS state, which are cold at every page. The rest is copies between the sums and the front, and the allocator. Writing from the pacer's thread, with no task to wake, is the next thing to try.

When all 12,000 phones subscribed afresh, a return took about 1.4 ms in 0.7.0 and 0.9 ms now, of which the front, links and sums took 0.55 and 0.36. That includes the batching of seals and frames, which was not timed apart.

## Encrypted reads

With `--reads encrypted` and the same options, relay 0 has 24,000 questions. A phone's page took 173 µs: 136 for the products of her question and of one that it vouches for, 23 for writing and 12 for links.
From publication to her check took 0.95 s at the median and 1.23 s at p99, with all 32 buckets published at once.

**The target of 1 s for 83,000 questions on four cores was not measured.** One run of `--subscriptions 41667 --phones 17000 --cores 4` failed while phones subscribed, with a connection reset whose cause we did not find. It was within 500 of the
relay's limit on connections. The machine never had ten cores free for a second. By the figures above those pages take 7.2 core-seconds here, so at least 1.8 s on four cores if all shards publish together.

## Who gets the time

| Question | Chosen | Set aside |
| --- | --- | --- |
| How a front knows that it is full | By how long phones that it was serving wait for a page that it has | A count needs a figure for each processor and kind. The share of time in which a page is owed takes a distant partner's delay for load, once shards publish apart |
| Who refuses | The front, for its own relay and for its partners, which it stops offering | A partner cannot tell a phone that is being served from a new one |
| When to come back | 5 ms later for each phone that it has yet to see again | With 5 s for all, 41,667 refused phones make 8,300 handshakes a second |
| New pages before questions and fetches | The partner gives out no such job while a page that has just come waits for a thread | By their priorities, new pages get about 30% of two cores in a crowd |

**One slow page was the wrong sign.** The first rule refused after one page of 2.5 s. A crowd's own questions and fetches then made pages take 3 s in place of 1.2, and 4,946 refusals kept it waiting for up to 36 s.
So it takes two slow pages, and new pages go first. We did not time that scene again.

### Too many phones

`--reads encrypted --overload --subscriptions 30000 --phones 10000 --pages 30 --cores 1` offers one core 60,000 questions at once. The other relays and the phones shared three cores.

| Pages | Questions held | Slowest new page at relay 0, s | Relay 0, cores |
| --- | --- | --- | --- |
| 0 to 2 | 15,000 | 5.3 | 0.43 |
| 3 to 8 | 16,000 to 27,000 | 15.6 and 19.1 | 0.95 to 0.99 |
| 9 to 11 | 38,000 | 7.6 | 1.0 |
| 12 to 29 | 38,000 to 41,000 | 3.2 to 3.6 | 0.8 to 0.9 |

It settles with those admitted well within the 10 s at its own front, and the rest refused with a time to return. But the offer was one and a half times what it served, and not twice.

**The first 36 s broke the 10 s.** Phones of other fronts, which had relay 0 as their partner, saw up to 15 s until page 14. The benchmark counts a newcomer's first page with the rest, and its other cores were short too, so we do not know how many were being served.
One cause was plain in the code: a newcomer who got in just before the front knew was neither answered nor refused. She is now refused. That change has a test, but the run was not repeated.
We had guessed that taking a phone in costs a dozen of her pages, so that load could not overshoot. But the partner's questions grew by 10,000 in three pages.
