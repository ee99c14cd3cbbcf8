# A relay's sums for subscriptions

A city's relay holds about 180,000 shares, and answers each for every page of 543 channels. That is the light pace's only heavy arithmetic, and it lies between a page being saved and being shown.

## A wrong start

The design's model used tables of four columns' sums, at 0.20 s a page and 0.12 s more for the products. The old light reads skipped a share's zero bits. Both were ruled out on paper before any code was written.
Three replicas that collude know the fourth share but for one bit. If the honest replica's time follows the share's weight, they learn a bit of her channel for each sharing, and they can time it at leisure over a backlog.
Tables avoid the branch, but find their addresses by the share. So every form here does the same work for every share.

## What was tried

`cargo bench -p lantern-subscription` times one page on one core: 5,600 shares, of which a quarter are long. The processor is an AMD EPYC with AVX-512, on a shared machine. Each figure is the range of three runs' medians.
The narrower forms were forced by editing the dispatch, and their AES was still the library's widest.

| Form | µs a share, 543 channels | 2,542 channels |
| --- | --- | --- |
| Masked XOR on AVX2, and products by integer multiplication (one run) | 15.1 | 78 |
| The same, with PCLMULQDQ for the products | 3.4 to 4.2 | 12.7 to 14.2 |
| That, with one strip of the table kept in the first cache for 16 shares | 3.1 to 3.7 | 13.4 to 15.1 |
| Masked XOR on AVX-512, with PCLMULQDQ | 3.1 to 4.0 | 10.8 to 12.1 |
| GFNI and VPCLMULQDQ, with the library's counter mode | 1.1 to 1.8 | 3.2 to 4.4 |
| **The same, with counter mode written on VAES** | **0.76 to 1.2** | **2.3 to 3.9** |

GFNI is the large step. A sum of rows is a product of bit matrices, and one instruction applies eight of them to 64 bytes. It does the work of a table of eight columns' sums, with no table.

The guess that masked XOR waited for the second cache was wrong: keeping a strip in the first gained nothing, so that was taken out. In a profile, the library's counter mode spent more time building and copying blocks than encrypting them. Our 30 lines are tested against it.

A partner keeps only a seed, and expands it for every page. Keeping the vectors would take 600 MB.

## The roofline

Twelve independent instructions in a loop gave each one's best rate on this machine.

| Work for one share | Count | ns each | ns |
| --- | --- | --- | --- |
| GFNI: 68 groups of rows × 26 words, for four shares at once | 442 | 0.36 | 160 |
| Carry-less products, four at once | 272 | 0.58 | 160 |
| AES rounds for the vector and the mask, four at once | 595 | 0.37 | 220 |
| Sum | | | 540 |

The best run is 1.4 times that. The rest is SHA-256 for two keys, their schedules, and copying. So a city's relay spends 0.14 to 0.22 s of one core on each page, under 6% of it. Its sockets cost more, so the work stopped here.

Making a page's table takes 0.2 ms, nearly all of it SHA-256. That is what a lone backlog costs: 1.4 s on each of four replicas for a night's 7,200 pages.

## What is left

Without GFNI a page takes about 0.7 s of a core. On ARM the products use integer multiplication, which would be about 2.7 s at this machine's rate. PMULL would mend that, but there was no such machine to test it on.
Cache timing was not measured, since no address depends on a share.
