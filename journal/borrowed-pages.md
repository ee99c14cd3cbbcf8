# A light reader with a bare majority

**Problem.** A sharing needs four of six replicas, and each answers from the page itself. Any four in reach have only two that surely hold a saved page.

| Way | Verdict |
| --- | --- |
| Share among the holders alone | Fewer could collude than she agreed to |
| The phone reads the page whole | 111 kB in a city, for 450 bytes. Kept as a last resort |
| A replica fetches the page over HTTP, inside its job | Not built. It would block a lane for everyone, and wait among the lender's phones |
| A replica that is behind follows the shard | Not built. It costs the uplink when nobody asks, and fills no hole |
| **A replica borrows the page on the partners' links** | Chosen. One copy serves every phone, the pacer meters it, and simulations run the real code |

## Borrowing

A job that finds no page takes its readings back. The replica asks the last lender, then the front that wants the page, and then each other replica. It checks the certificate, and keeps the page in memory for a minute.
One that is out of touch also asks each front for the new pages that it follows there. Each front has its own requests, so a liar delays only its own phones.

A phone with a replica to spare is served sooner by replacing this one. So a reading waits 1 s in all if a majority of others is linked, and otherwise 7 s.

**Costs.** Borrowed pages take 32 MiB, and their tables as much. Every table now keeps its page for lending, which is up to 140 MB more at a city's relay. A partner of 0.6.0 would end the link at a new frame, so it is never asked. We measured none of this under a city's load.

## Whole pages, where no replica can borrow

A replica that is cut off has no lender, and a newcomer that has not started can take no share. The phone then reads whole pages, newest first.
Her consent lets data double before she is asked again, so that may take one subscription's day of data each day, less any growth since she agreed. The count is stored with her consent.

It must not start under overload, which it would make far worse. So it needs the replicas' own answers, and no timeout of a page: no front offers enough keys, and too few hold the page.
Our first rule also started when a minority in reach said that the shard was current. A test requires that a phone without a majority asks for nothing less, so that case is now only for a missing newcomer.

## Why the rest cannot be closed

Take three replicas that hold a page and can send nothing to any fourth. She has agreed that those three together learn nothing, so they count as one server.
Without new cryptographic assumptions, a private read from one server takes the whole page: if it could have sent less, it would know some column that she does not want. Carrying the page to a fourth takes it whole twice.

That is 2.4 GB a day in a city, where she agreed to 10 MB. Her spare data covers about 90 pages, or six minutes. One bucket's 7,800 phones would also take 1.7 Gbit/s, and a relay has 32 buckets on 1 Gbit/s.
Lattice schemes read privately from one server with less. [Encrypted reads](auditing-encrypted-reads.md#a-light-readers-fallback) are one, and she now takes them first if two of the holders hear each other.
