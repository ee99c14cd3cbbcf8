# Cheaper answers for a returning crowd

## The problem

After a restart of all relays, a returning phone took 1,970 µs of their time. Opening her question at two relays was 360 of that, and her first pages and backlog 535. The aim was a third.
A steady page was to take two thirds of its time, and the slowest backlog of a morning 100 s in place of 209. **None of the three is fully met here.** Each section ends with what stands in the way.

## Method

The machine is a virtual AMD EPYC (Zen 5, 3.7 GHz) whose other cores were compiling throughout. The same program varied by up to a half from minute to minute, so only ratios mean much.

- **Arithmetic.** Both versions of the crate ran alternately in one process, seven times, on random questions, and every answer was compared. A cell has the median ratios of three such runs.
- **Relays.** Three relays of 0.8.0 and three new ones served one federation on the same cores, with 18,000 phones and 40 channels. Time is by thread, so other changes of this release are left out.

| Shape | Channels | A row, bytes | A question on the wire; in memory, kB |
| --- | --- | --- | --- |
| Town | 40 | 205 | 24; 37 |
| City | 545 | 205 | 38; 60 |
| Wide | 364 | 512 | 45; 72 |

## On real relays

In µs for each phone. The last two rows cover the 24 s after a restart on two cores, so the last includes her steady pages from her return on.

| Threads | 0.8.0 | Now | Ratio |
| --- | --- | --- | --- |
| A steady page's products, in three runs | 29.8, 35.9, 32.2 | 22.9, 27.7, 24.7 | 0.77 in each |
| Opening her question | 267 | 118 | 0.44 |
| Her first pages | 294 | 162 | 0.55 |

Two earlier restarts on one core gave 0.85 and 0.66 for opening, and 0.89 and 0.94 for first pages. The first was before the heap grew once for each job. A quarter of the phones were still out when they ended, and we did not count how many each kind of relay had let in.

## Opening a question

| Change | What it gains by itself |
| --- | --- |
| Bits are read in words, and widened in 32 bits | Decoding takes 0.31 to 0.46 of its time: 16 µs for a city's question, where it took 50 |
| A CRC stands in for the hash when a file is read | One SHA-256 of the question at each relay. It was not timed apart |
| A job's seeds are unsealed together | Eight key agreements take the time of one with IFMA. It was not timed apart |
| The heap grows once for each job | 247 samples became 152, with both kinds of relay on one core |

The CRC covers the question's name, bucket and layout, so a file serves only what it was hashed for. A file without one, such as those of 0.8.0, is hashed.
It was first appended to the file, which broke tools that take a question's length from its file. It is now an extended attribute.

Six relays with 6,000 phones were upgraded from 0.8.0, and later restarted again. Before each start, a tenth of their files were cut short or had a bit flipped. No alert was late, lost or wrong.
The upgrade rewrote none of the sound files, and phones replaced 1,201 of the 1,203 damaged ones.

| Set aside | Why |
| --- | --- |
| Storing the decoded form | It saves 16 µs, and reads 22 kB more. That takes a disk of 1 GB/s longer, and a city's restart would read 5 GB in place of 3.2. Not built |
| Mapping the files | The same bytes, and 83,000 mappings are over Linux's default limit. A disk's error would kill the relay. Not built |
| A slab of huge pages | Touching 60 kB took 13 µs in small pages, and 15 to 17 if they were asked for at once. In huge pages it took 3 µs once, but 130 the first time, probably while the host supplied the memory |
| Opening stored questions at the start | Phones come back at once, so there is no idle time to use, and many files belong to phones that will not come. Not built |

**What is left** at each relay is about 12 µs of decoding, 8 of page faults on a quiet machine, and the file's four system calls. We put that floor at 30 µs, against 59 measured. In a profile, page faults were over a third of this thread.

## First pages

Each job for a published page hashed the page and masked all its rows again, even when its matrices were kept. Each gathering of fetches prepared its blocks again. And a newcomer was answered alone, which costs three or four times as much as in a batch.

A block now keeps its matrices, its span and its statement until it has gone unused for 5 s. All buckets share 384 MiB, of which fetches may fill a third. Nothing in use is pushed out, since a city's restart wants more than fits, and would otherwise pay for fresh memory at every job.
A published page's followers are gathered for 0.2 s from its ninth job on. These two changes were not timed apart.

Gathering fetches for less than 2 s would bring a phone's backlog sooner. On paper it takes two thirds of a core of a city's relay in place of a quarter, so it stays.

## A steady page

With AVX-512's VNNI, a number is cut into two limbs of 12 bits, and three 16-bit products replace one in floating point that has a quarter of the lanes. The [earlier entry](encrypted-read-tuning.md) set that aside because 52 residues fill 64 lanes. The last four now share one vector among four pairs of inputs.
Sums are 32-bit integers in both kernels, and take a quarter to a half of the memory.

| New to old | Town | City | Wide |
| --- | --- | --- | --- |
| A page in a batch, VNNI | 0.77, 0.75, 0.79 | 0.90, 0.85, 0.87 | 0.83, 0.80, 0.79 |
| The same, AVX-512 without VNNI, once | 0.90 | 0.99 | 0.96 |
| The same, AVX2 | 0.95, 0.93, 0.96 | 0.97, 0.96, 0.93 | 0.94, 0.95, 0.94 |
| One phone alone, VNNI | 0.89, 0.79, 0.81 | 1.10, 1.17, 1.11 | 1.09, 1.13, 0.99 |
| One phone alone, AVX2 | 1.14, 1.08, 1.06 | 1.05, 1.09, 1.07 | 1.01, 1.07, 1.04 |
| A run of 32 pages for one phone, VNNI | 0.92, 0.90, 0.92 | 0.98, 0.94, 0.96 | 0.95, 0.92, 0.97 |
| The same, AVX2 | 0.89, 0.89, 0.90 | 0.92, 0.92, 0.92 | 0.93, 0.93, 0.93 |

**The roofline.** A loop of nothing but multiplications takes 0.137 ns for each, at every width, and memory gives one core 30 GB/s. These are µs for a phone's two slots at one relay.

| | Town | City | Wide |
| --- | --- | --- | --- |
| Reading her question | 1.2 | 2.0 | 2.4 |
| Multiplications in limbs; the best median | 1.9; 5.7 | 10.1; 17.5 | 14.7; 23.4 |
| In floating point with AVX2; the best median | 5.1; 9.7 | 26.9; 33.7 | 39.3; 47.1 |

So a city's page is within twice its limit with either, and **two thirds of 0.8.0's time is below the limit with AVX2.** With VNNI the loop of products takes 12 µs. The rest is spread over cutting limbs, reducing sums and rounding. Memory is not the limit: with eight questions used over and over, a page took a tenth less.
A town's blocks have only 144 inputs and 13 residues, so that rest is most of its time. A wide page costs 1.35 times a city's.

Limbs with AVX2 would lower the limit by a seventh on this processor, and by our count not at all on Intel's, so they were not built.

## A morning

The scan's timetable is unchanged, so phones of 0.8.0 gain too. What changed is who gets the spare time. It went to whoever had waited longest for one job, so every phone crept ahead of the clock on her own. Now it goes to the oldest backlog, which runs through those ahead of it and takes them along.
[The model](../experiments/backlog-trains/README.md) gives these medians and slowest backlogs, in seconds, for six minutes of a morning. Its columns are a night's preparing, a phone's own products, and the cores for new pages.

| Spare time goes | 4.5 s; 0.14 s; 0.8 | 6.5; 0.2; 1.0 | 9.5; 0.25; 1.4 |
| --- | --- | --- | --- |
| By waiting, as in 0.8.0 | 97; 192 | 147; 199 | 184; 215 |
| To the fullest block | 108; 196 | 153; 202 | 183; 215 |
| By all its readers' ages | 95; 183 | 132; 202 | 175; 205 |
| To the oldest backlog, but by waiting in one job of eight | 108; 128 | 141; 158 | 179; 199 |
| **To the oldest backlog** | 79; 96 | 125; 146 | 179; 198 |

A phone that has asked for under four blocks goes first, so a short absence does not wait behind nights. One that lacks an hour now does wait behind older backlogs, which was not measured. A backlog's age starts again after a turn.

Real servers played half of a city's relay on two cores, with every answer checked: `cargo bench -p lantern-fronts --bench city -- --reads encrypted --cores 2 --buckets 16 --subscriptions 20833 --phones 3000 --calm-start --scenes morning --morning-seconds 200`. It scans 12 buckets, where half a relay has 11. Each column is one run, and the full size was not played.

| | An earlier build | 0.8.0 | Now |
| --- | --- | --- | --- |
| A backlog: median; p99; slowest, s | 126; 144; 145 | 119; 195; 201 | 111; 131; 132 |
| A new page meanwhile, p99, s | 1.6 | 1.4 | 1.3 |

**The slowest takes 0.66 of its time, and the target was 0.48.** Both cores are full. Preparing has 63% of the scans' time, the phones' products 16%, and hashing pages 9%. By the model, 100 s needs a night in 4.5 s, and here it takes between 5 and 6.
Preparing a part is about 550,000 vector multiplications modulo q, of 11 instructions each. That is 0.45 ms at four instructions a cycle, against 1.3 measured, and no step has over a fifth of it.

| Tried in preparing | A run for one phone: AVX-512; AVX2 | |
| --- | --- | --- |
| The barrel shifter in one pass, since neighbouring points are evenly spaced round their cycle | 0.94; 0.97 | Kept |
| With that, three levels of each transform in one pass | 0.97; 1.07 | In [experiments/](../experiments/encrypted-rivals/README.md) |
| Always storing a part's matrix, for longer panels | 1.05; 1.12 | Kept only for over 16 slots with VNNI, where a town's run went from 1.2 to 1.0 |

## Wrong guesses

- We expected huge pages to be the cure for page faults, and memory to be what held the products back. Neither was.
- We expected the transforms to be waiting for loads and stores. Saving two thirds of those gained nothing.
- Rewriting two loops as one iterator, to satisfy a lint, made a lone question three times as dear. No test could see that, and the earlier build in the table above has it.
- We took 64 jobs for lone newcomers to be harmless, since they waste only what one preparing takes. But that is a large part of a small bucket's crowd, and each job also writes to its links.
