# What a return costs

**The question.** Six relays share one core, with 18,000 phones that read encrypted. All relays are killed in a surge, and start again 10 s later. Is every alert that is saved after that shown within 10 s?
The first alerts are saved about 3 s after the restart, so all phones must be back within 13 s. In 0.8.0 about 10,000 of 24,400 notifications were late.

The core is one thread of an EPYC with AVX-512, on a busy host. The phones have four others, and the network is loopback, where a write also pays for the receiver's kernel. Questions have 24 kB, and stores are in memory.

## Where the time goes

These are microseconds for each phone, from `perf` on that core. The steady service of those who were already in has been taken off. The first column is from an earlier sitting.

| Stage | 0.8.0 | Now | What it is now | At least |
| --- | --- | --- | --- | --- |
| The door | 150 | 40 | Accepting 20, one notice 10 | 15 |
| TLS and the upgrade | 225 | 160 | X25519 30, ML-KEM 19, the key schedule 15, the signature 8; allocation and page faults 35; the kernel 20; rustls and hyper 20 | 95 |
| The front, and its writes | 260 | 90 | Half is the kernel's sending | 50 |
| Links to partners | 230 | 45 | Hardly a question is forwarded | 15 |
| Opening her question, at two relays | 360 | 100 | Decoding 26, reading the files 26, page faults 22 | 60 |
| Storing it again | 95 | 5 | Listing the store, once | 0 |
| First pages and the backlog | 535 | 80 | She is in before she has a backlog | 60 |
| The mesh's start, and the rest | 115 | 45 | | 20 |
| **A return** | **1,970** | **565** | | **315** |

The last column counts only cryptography, arithmetic, and the system calls and page faults that no design with TCP and TLS avoids. So a return is within twice its floor.
The two columns are not of one sitting, and the host's speed varies. [Alternating runs](a-steady-page.md#a-return) put a return at 0.41 and 0.71 of 0.8.0's, so **the aim of a third is not shown to be met.**
Steady service takes 0.36 of the core, where it took 0.52. The mesh has 0.1 of that.

| Seconds after the restart | Phones in | The core |
| --- | --- | --- |
| 1.1 | None. The shards have recovered | Full: the mesh, and accepting every phone |
| 9 | Half | Full |
| 12 | 90% | Full |
| 13.5 | All | A third busy from then on |

The core never waits while phones do, and there is no tail. The last are last because they stood last in the queue.

## Step by step

Each row is one run, and adds to the one above. Several changes landed between two runs, so most were not timed alone here. Their own entries have their own figures.

| With | Late, of about 24,000 | Worst | All in after |
| --- | --- | --- | --- |
| Phones go [back to their pair](going-back-to-her-pair.md) | 7,004 | 52 s | Over 32 s |
| [The new window](a-door-that-keeps-up.md), keys with the upgrade, and a checksum in place of a stored question's hash | 5,592 | 46 s | Over 30 s |
| No wait for the dispatcher, no handshake during recovery, and cheaper products | 450 | 16 s | 18 s |
| New pages written with no task woken | 418 | 14 s | 17 s |
| Returning phones share their first pages' matrices. Four of the six relays grew their heaps in steps | 65 | 12 s | 14 s |
| All did, and phones keep one upload and dial less | 1 | 13 s, and then 9.7 | 13.5 s |

The second and third rows' builds were incremental, which slows the products. There is a cliff at about 16 s: a phone that comes later has missed over four pages, and must fetch them, which gets no time until the crowd is in.
The third row crossed it. Uploads played no part in any row: relays passed under 50 MB to their partners, where 18,000 uploads are 455.

**The target is met only on a quiet host.** Six runs of that last build had 0, 1, 1, 273, 582 and 1,425 late, and the worst took 18 s. All phones were in after 9 to 21 s, where 13 would do.
The builds and the work were the same. Other programs filled the machine's other cores in all of them, and we did not trace which shared resource made the difference.

A lone late phone had another cause, which we found by logging every phone's frames. She had queued at a replica that lacked her question. She then waited for the crowd's word to run out before she dialled one that had it, although she was in no queue.

## The heap

Allocation and page faults were 15 to 20% of the core. glibc grows a thread's heap by only what is asked for, so each question cost an `mprotect`. We gave two relays each a variant, on the one core in one run.

| Variant | Allocation and faults | A relay's time for the storm | Kept |
| --- | --- | --- | --- |
| As it was | 20% | 2.55, 2.67 s | |
| Each job of questions first asks for 1 MiB, and frees it | 15% | 2.42, 2.34 s | Yes |
| Heaps padded by 64 MiB, and larger thread caches | 12% | 2.29, 2.34 s | No. It needs unsafe code or a variable in the environment, and makes a relay's mapped memory far larger |
| The same with huge pages, in another run | 13% and 37% | One gained nothing, and the other lost 6% and took 100 MiB more | No |

## Not built

- **X25519 in eight lanes for handshakes** would save about 25 µs. It means reading key shares out of greetings before rustls does, and a key exchange of our own.
- **Parsing the upgrade without hyper** would save about 15 µs, for a second HTTP parser.

## Wrong guesses

- We expected fixed limits at the door to be the main gain. The first run with the new window was little better, since the core was full either way. A door can only avoid idling a relay, and refusing to make work.
- We expected huge pages to end the page faults. On this virtual machine a huge page could cost more than its 512 small ones.
