# A reader that can be stepped

## The problem

The reader blocked on one socket, on a thread of its own, beside the keeper's thread. A thousand simulated phones took 0.27 core and 1.2 GiB, and 12,000 of them
used most of a machine's threads. So the main job had been measured with a twentieth of its phones, on uplinks that were 5% full. Blocking also
meant one connection at a time, and [not waiting for the dead](choosing-a-relay.md) needs several.

## Options

| Option | Verdict |
| --- | --- |
| Smaller stacks | No. The threads' number is the limit, and a simulated clock cannot drive them |
| An async runtime in the library | No. An app would have to link and start it, and simulations would need a second |
| A state machine throughout | Light reads and the check of the clock are dialogues of up to ten steps. Each step would be a variant that carries its locals, and the order of a light tick, on which its privacy rests, would no longer be read off the page |
| Futures throughout, a task for each connection | Whole reads decide about all connections together. Tasks would share that state through cells, and cancel each other |
| **Futures with no runtime and no wakers, behind one `step`** | Built |

`Reader::step` sets the time and polls one future. Whatever cannot go on notes the earliest time at which it wants another step, and a connection is just
asked whether it has more. A step too many does no harm, so a host needs only a timer and a sign that some socket is ready. Dialogues stay `async` functions, which
made their conversion mechanical: of 65 tests, 62 passed at once. Whole reads are one loop over explicit states, since they are concurrent.

The price is that a dialogue holds up that loop. It has only two, the check of the clock and a new directory, and no page can be used before either.

The boundary is requests and the bytes of answers. Below it, at TCP, every simulation would pay for TLS and write HTTP. Above it, at pages, none could cut a
page in half or trickle it. Connections are read on demand, so a relay that pushes too much fills its own socket, and not the phone's memory.

## Where the cost went

Estimated for one phone, from the sizes of the structures and the known cost of a certificate:

| Cost | Alone | Shared |
| --- | --- | --- |
| The 129 pages in which a text may lie, with their index of tags | 770 KB | 11 KB of handles |
| A certificate and a digest for each page | A tenth of a core for a thousand | A comparison of 4.7 KB |
| The last page, kept as evidence of a fork | 4.7 KB, twice | A handle |
| A new directory | A copy, and a signature | A handle |

Sharing had to leave every verdict alone, so the pool answers only for equal bytes under the same signed directory. Replicas hold different majorities' signatures
for one page. Keyed by all its bytes, a page would be held once for each, so the pool keeps one page and a list of the certificates that have passed.

Dealing phones to processes by bucket would share more. It would also tie a machine's network to a few buckets, whose pages come in bursts, so we did not.

## Measured

`lantern replay` on loopback, on a shared machine with a load of 100 to 500 on 32 cores, one run each. The process also holds the workload and a phone for each bucket.

| Phones; buckets; length | Build | Cores a thousand | MiB a thousand |
| --- | --- | --- | --- |
| Release 0.3.0 | Release | 0.27 | 1,200 |
| 12,000; 16; 44 s, so the look-back was not full | Test | 0.037 | 34 |
| 15,000; 256; 285 s | Release | 0.026 | 59 |

The aim of 50 MiB is missed at 256 buckets. By estimate 14 of the 59 are the shared pages. The next thing to cut is each phone's 9 KB of handles to indexed columns.

## What went wrong

- A write to a socket that is still connecting fails without a trace, so a relay that was busy with handshakes looked as dead as one without power. The first
  write that succeeds now counts as a sign of life.
- A look-up or a proxy still needs a thread. A name with one known address does not, or 15,000 phones dialling a silent relay by name would have started 30,000.
- On a link of 4 kbit/s the check of the clock spent a minute on second opinions, because every page came late. A small change in the simulation's timing showed it.
