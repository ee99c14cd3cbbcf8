# The algebra of encrypted reads

## The problem

At the whole pace a phone trusts no relay, and a citywide alert takes 77 s. At the light pace it takes 9 s, but four relays together learn whom she follows.
An encrypted question gives the second wait with the first trust, if relays can afford the arithmetic. A city's relay answers about 83,000 phones for every page, which comes every 4 s.
Two things could make that fail: a night's backlog, whose matrices are too large to keep, and a country's 2,542 channels. So the arithmetic was built and measured before anything used it.

[The crate's README](../crates/encrypted-read/README.md) defines the scheme. The starting design had a ring of 1,024, a 24-bit modulus, four digits of five bits, a fold of 128 and two pages in a backlog's answer.

## Choices

### Three digits in base 43

In the starting design, the four bits that a key switch drops make a twentieth as much error as the key's noise does. So dropping more, and using fewer digits, costs little.

| Digits, at fold 128 | Deviation of the switches' error, on paper | Verdict |
| --- | --- | --- |
| Four of 5 bits | 21,600 | Safe, with a third more key than is needed |
| 5, 5 and 6 bits | 32,500 | About 2⁻⁶⁴ on paper, with nothing to spare |
| **Three in base 43** | 29,600 | 2⁻⁷³ in a city |
| Four in base 21, at fold 256 | 22,000 | 2⁻⁹² in a country. Three would leave too little margin there |

Odd bases have no ties and no bias, and a digit is one rounded multiplication in floating point. A phone's question fell from 44 kB to 38, and a slot's products from 440,000 to 393,000.
The ring and both distributions are unchanged, so the design's estimate of 140 bits carries over. We did not run the estimator again.

### A bound, and not a number of deviations

"11 deviations" treats the secret's weight and the noise as fixed, and the own half's rounding as always at its worst. `noise.rs` computes Chernoff's bound from the exact distributions.

| Channels | 192 | 384 | 545 | 768 | 2,542 | 8,192 |
| --- | --- | --- | --- | --- | --- | --- |
| log₂ of the chance of a wrong value | −119 | −98 | −73 | −72.6 | −92 | −81 |
| Measured deviation; modelled | 30,863; 31,228 | 33,947; 34,569 | | 40,215; 40,431 | | 38,247; 38,141 |

Each measured deviation is of 98,304 values. The bound assumes that digits and rounding errors are independent and uniform, which is the usual heuristic and is not proved.

### Rows of any length

Two pages fill 410 of a polynomial's 512 bytes, and a column of 1,024 bytes does not fit at all. So a row is any length, and is cut into parts of 512 bytes. A run of pages is just a longer row.
That removed the special mode for backlogs. With runs of 32 pages, a night takes 2,925 preparations in place of 3,600, and 8.9 MB in place of 10.

### Products in floating point

| Option | Products in a cycle, with AVX-512; AVX2, on paper | Verdict |
| --- | --- | --- |
| 52-bit integer products | 16; none | Needs a second kernel for most processors |
| **64-bit floating point** | 16; 8 | One kernel for every processor, WebAssembly included. 128 products of centred numbers add up exactly |
| Two 12-bit halves, by Karatsuba's trick | 21; 11 | Too little gain for three sums |
| Two 12-bit primes in place of q | 32; 16 | Not built. It changes the modulus and the transform, and would speed up preparing too |
| The rows' 4-bit values, with no transform | 8; 4, counted as products of the transformed kind | Eight times the products |
| An approximate Fourier transform in 32 bits | 16; 8 | No faster, and its bytes would depend on the order of adding |

### Preparing

The model transforms each row, and then transforms across the rows. Transposing the table first needs only one transform for each group and residue, and then one across the residues.
The key switches run in a frame that turns with τ, so that every step multiplies by the same public halves. Otherwise a bucket would keep 127 turned copies of them.
`tfhe-ntt` does whole transforms. It has no partial one, and its portable code is not written for secrets, so the crate has one short routine for those.

## What it costs

These are three runs each of `cargo bench -p lantern-encrypted-read`, with one core to a run and five or six runs side by side. Each has 2,600 phones of one bucket, and half of their slots are for four channels. Every answer was read and compared.
The AVX2 columns are of an AMD EPYC of family 25. The AVX-512 columns are of one of family 26, a shared virtual machine on which AVX2 took 51 to 74 µs for a city's phone. A night is 7,200 pages in runs of 32, from memory, so no disk or network is counted.

| | City, AVX2 | City, AVX-512 | Country, AVX2 | Country, AVX-512 |
| --- | --- | --- | --- | --- |
| Preparing a new page, ms | 4.7, 4.0, 3.5 | 2.2, 3.1, 2.0 | 9.7, 10.2, 15.0 | 5.8, 5.5, 5.5 |
| A phone's page, µs | 47, 55, 46 | 33, 40, 32 | 166, 170, 163 | 115, 107, 108 |
| A night for one phone, s | 13.7, 15.0, 13.3 | 6.2, 7.7, 7.7 | 45, 49, 47 | 35, 34, 34 |
| A night for 18 phones of one bucket, s | 17.6, 19.1, 17.9 | 13.3, 14.3, 14.0 | 63, 70, 67 | 48, 41, 46 |

| Bytes, for two slots | City | Country |
| --- | --- | --- |
| A question; the same in a relay's memory | 38,052; 60,528 | 70,332; 114,288 |
| A page's answer; a night's | 2,152; 8,920,800 | The same |

| In Chromium, for two slots, in ms | City | Country |
| --- | --- | --- |
| Asking, the first time | 20, 7, 4 | 14, 17, 24 |
| Reading a page | 0.08, 0.07, 0.07 | 0.07, 0.06, 0.06 |
| Reading 32 pages | 0.7 in each run | 0.7 to 0.8 |
| Computing a page's answer herself, for an audit | 22, 18, 21 | 52, 51, 51 |

The browser ran on the second machine, and not on a phone.

### Against the targets

These are computed from the medians, for 83,000 phones on a relay and a page every 4 s. No relay has run them.

| Measure | Target | AVX2 | AVX-512 |
| --- | --- | --- | --- |
| Cores for a city's new pages | 1; 0.5 | 1.0 | 0.7 |
| The roofline, at an assumed 3 GHz | | 0.7 | 0.34 |
| Memory for a city's questions | 7 GB | 5.0 GB | 5.0 GB |
| Cores and memory for a country's | To be stated | 3.5; 9.5 GB | 2.3; 9.5 GB |
| One phone's night | 20 s in all | 14 s | 8 s |
| Cores to scan all 32 buckets every two minutes, for a fifth of the phones in an hour | | 4.8 | 3.7 |
| The same every five minutes | | 2.6 | 2.6 |

**A crowd's backlog is the risk that remains.** Beside the new pages, a relay of four cores could just serve it in five minutes, and not in two. Each further phone adds 0.25 to 0.37 s to a scan, so shared scans alone do not cure it.
If phones prefer one pair of replicas for a bucket, a relay scans 11 buckets and not 32, which on paper takes 2.4 cores for two minutes. Two 12-bit primes would shrink both parts. A country's night needs several cores even for one phone.

### Folds and digits

Three runs each of a city, with AVX2.

| Fold; digits | Question, bytes | Memory for 83,000 | A phone's page, µs | A night for one, s |
| --- | --- | --- | --- | --- |
| 64; three | 57,672 | 8.0 GB | 43, 57, 43 | 8.5, 10.9, 8.4 |
| **128; three** | 38,052 | 5.0 GB | 47, 55, 46 | 13.7, 15.0, 13.3 |
| 128; four | 44,196 | 5.7 GB | 52, 66, 55 | 15.6, 15.8, 15.4 |
| 256; four | 34,386 | 4.2 GB | 74, 105, 73 | 25.4, 28.2, 23.3 |

A fold of 64 takes over a third off a night. But it is over the 7 GB, and a crowd with new addresses would upload half as much again. So 128 stays until a relay has been measured. Each variant is one line of `Shape::new`.

## What each change gained

Three runs each of a city, on one core of an AMD EPYC of family 25, which has AVX2 and no AVX-512. Every answer was read and compared.

| Version | Preparing a new page, ms | A phone's page, µs | A night for one phone, s |
| --- | --- | --- | --- |
| Plain loops, left to the compiler | 6.4, 6.2, 8.5 | 63, 65, 72 | 19.3, 18.6, 21.2 |
| The vectors written out with `pulp` | 5.1, 5.0, 5.4 | 71, 68, 69 | 14.8, 14.0, 14.9 |
| And aligned to the cache's lines | 3.5, 3.1, 2.9 | 66, 63, 63 | 14.8, 12.5, 12.1 |
| And the next questions prefetched (dropped) | 3.2, 3.6, 3.4 | 67, 66, 68 | 14.5, 13.6, 13.9 |

In a later comparison, keeping six questions in the first cache while the matrix passes took a phone's page from 65, 64 and 68 µs to 47, 55 and 46. The same tile slowed portable code from 164 µs to 252, so that keeps the earlier tile.

**Wrong guesses.** We expected 1 ms to prepare a full part, from counting butterflies, and the first version took six. The compiler ran the butterflies one at a time, and kept bounds checks in the products, which pushed their sums out of registers.
Laying the questions out vector by vector made it use scatter instructions, which cost more than the products did. We then blamed memory for the products' time, but prefetching gained nothing.

## Checks

- The vectors come from [a second implementation](../experiments/encrypted-read/README.md), which follows the README with no transform. It gave the same bytes at all four folds.
- Valgrind was told that the channel and the fresh bytes were uninitialized. On x86-64 it found one branch that depends on them, which refuses a channel that the layout lacks, and it found a planted one.
- A second model read the crate against the design, and recomputed the bound. It found no fault in the cryptography. It found that a row's length could overflow on a 32-bit phone, which is now refused.
