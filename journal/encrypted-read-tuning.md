# Tuning the arithmetic of encrypted reads

## The problem

[The first kernel](encrypted-read-algebra.md) took about 47 µs for a phone's page, against a target of 24 with AVX-512 and 48 with AVX2. A night took 12 to 20 s of one core, and a crowd's morning depends on that.
A profile of a night put only a fifth of the time in the library's transforms. A fifth went to clearing and copying memory, since each part's matrix has 3.9 MB, and most of the rest to our own passes over it.

## What changed

The bytes are the same, so the vectors and the bound stand.

| Change | Why |
| --- | --- |
| A vector's lanes are residues, and no longer a question's inputs | No lanes are added together, and the rows need no transposing |
| The rows' transforms run down columns, and their first levels are the matrix | They shuffle nothing, and those levels were computed twice |
| A run's matrix is multiplied in panels of 16 kB as it is made | It is never stored |
| Decoding uses the processor's vectors | A restart decodes 83,000 questions |

The first three depend on each other, and were not timed apart.

## The figures

These are three alternating runs of `cargo bench -p lantern-encrypted-read -- city`, on one core of a quiet AMD EPYC with AVX2. Every answer was read and compared.

| | Before | After |
| --- | --- | --- |
| A phone's page, µs | 46.6, 47.8, 45.4 | 46.1, 46.0, 43.7 |
| A night for one phone, s | 12.5, 12.0, 12.4 | 9.5, 9.5, 9.2 |
| Preparing a new page, ms | 3.0, 3.8, 3.4 | 3.1, 3.8, 3.0 |
| One phone alone at a prepared page, µs | 275, 319, 277 | 329, 358, 322 |
| Decoding a question, µs | 90, 91, 90 | 89, 94, 88 |

The only processor with AVX-512 was a busy Xeon (Ice Lake), whose speed swung by half. There both versions ran in one process, alternately, 15 times. These are the median ratios of new to old, in three such runs. They checked no answers.

| | AVX-512 | AVX2 | A country with AVX-512, once |
| --- | --- | --- | --- |
| A phone's page | 0.94, 0.95, 0.87 | 1.00, 1.01, 0.97 | 0.87 |
| A night for one phone | 0.70, 0.60, 0.63 | 0.73, 0.74, 0.74 | 0.58 |
| A night for 18 | 0.71, 0.66, 0.67 | 0.75, 0.82, 0.78 | 0.65 |
| Decoding | 0.71, 0.63, 0.83 | 0.65, 0.73, 0.83 | 0.85 |

Portable code prepares a page about 13% more slowly than before.

| For 83,000 phones | Target | The kernel alone | In a server |
| --- | --- | --- | --- |
| Cores with AVX2 | 1 | 0.91 to 0.96 | 1.2 to 1.4 |
| Cores with AVX-512, on the busy Xeon | 0.5 | 0.74 to 1.1 | Not measured at this size |

**The target for AVX-512 is missed.** Its roofline at 2.8 GHz is 17.5 µs, and the best median was 36. About half of the time is in the loop of products. The rest is spread over converting each question's numbers, waiting for
memory, reducing and rounding. With one question used over and over, so that nothing came from memory, a page took 5 to 10 µs less.

## Rivals

[experiments/encrypted-rivals](../experiments/encrypted-rivals/README.md) has these. Each cell has three runs on the busy Xeon, for one slot of a city's page, with every answer checked.

| Scheme | A slot, µs | Bytes to ask | Bytes to answer |
| --- | --- | --- | --- |
| This one | 19.5, 29.6, 24.7 | 19,026 | 1,844 |
| `spiral-rs` 0.2.1-alpha.2, with n = 1 | 50,091; 80,069; 66,490 | 1,523,776 | 7,680 |
| The same with n = 2 | 35,549; 52,371; 43,275 | 1,458,240 | 20,480 |

Spiral is built for large tables and one-off questions. It expands the question for every answer, and we did not tune it beyond its tests' parameters. So this shows what a standing question and shared public halves are worth, and not that Spiral is slow. `inspire` was not tried.

| Arithmetic | A slot, µs | Verdict |
| --- | --- | --- |
| **Floating point, the whole answer** | 18.8, 19.0, 19.2 | Kept |
| Two 12-bit primes with VNNI, the product alone | 13.4, 17.3, 13.4 | At most 1.4 times as fast, before any reducing or rounding. It needs a new modulus, transform and bound |
| Two 12-bit halves by Karatsuba's trick | Not built | 52 residues fill 64 lanes, so it would save a seventh of the instructions |

## Wrong guesses

- We expected the new layout to bring a page near the roofline, and it gained a tenth at most. We expected a night in a third of the time, and got two thirds.
- The first version was twice as slow as the old one. One index that was not a constant made the compiler store every sum at every step. The second loaded all six questions' numbers before any factor, and ran out of registers.
- Unpacking the rows seemed to be slow code, and was rewritten twice. It was missing the cache, and a table that keeps each part's rows together cured it.

## Other widths

All arithmetic, and a night's bytes, go with a column's bytes in a second, since a run is one long row. These are computed for two slots. The days count only answers.

| Column, bytes; a page every | Arithmetic | A night, MB | A live day, MB | A dozing day, MB |
| --- | --- | --- | --- | --- |
| 204; 4 s | 1 | 9.2 | 52.4 | 33.0 |
| 255; 4 s | 1.25 | 11.3 | 55.7 | 36.3 |
| 255; 5 s | 1 | 9.1 | 44.5 | 29.4 |
| 306; 5 s | 1.2 | 11.0 | 47.2 | 37.9 |
| 306; 6 s | 1 | 9.2 | 39.3 | 32.3 |
| 408; 5 s | 1.6 | 14.5 | 52.5 | 48.2 |
| 408; 6 s | 1.33 | 12.1 | 43.7 | 40.6 |

[A morning](encrypted-backlogs.md) on four cores with AVX2 has room for about 1.2.

## A second pass, which gained little

A profile of a night on the busy Xeon put 12% in page faults, since each run got its working memory afresh, and 11% in the barrel shifter.
Keeping that memory for each thread and shifting in registers made preparing a new page 0.82 to 0.93 times as long there, and left a night at 0.97 to 1.02. Both versions ran alternately in one process, and gave the same bytes.
The faults did not come when the versions alternated, and the shifter's time was in missing the cache. On the quiet EPYC a night then took 10.5 s in one run beside other work, which is no gain on the figures above. So the memory is kept, and the shifter is in [experiments/](../experiments/encrypted-rivals/README.md).

These were counted on paper, and not built.

| Idea | Why not |
| --- | --- |
| A full part's key columns stay as values until the end | It saves about a tenth of preparing, and each slot then needs a transform. So it gains little for 40 phones, and is a second path |
| A cheaper route for few askers | Their products are under a tenth of a lone night. The rest is the shared half, which every route needs |
| Expanding a question once, for a whole night | The expansion's error would be multiplied by the rows, and a 24-bit modulus has no room for that |
| Keeping each part's digits | They are as large as the pages, and save under half of preparing |
| More bits in a value, or fewer in the selector | A city's bound is 2⁻⁷³, against a limit of 2⁻⁶⁴. A fifth bit halves the margin. Other widths of either half change only bytes, and no products |

A page's p99 on four cores stays at 1.45 s, against a target of 1 s, when all 32 buckets publish at once: that is 5 s of a core. With AVX2 the kernel takes 46 µs for a phone's page, and its roofline is 33, so even a perfect one would leave about 1.2 s.
