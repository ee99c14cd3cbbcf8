# The agent's store

## The problem

A laptop holds up to 600,000 people, their pair secrets and an outbox that may not lose an accepted alert. All of it
must be unreadable without a passphrase, fit in 256 MiB, and take a surge that comes as one alert to everyone or as
600,000 alerts to one person each.

## Encryption: sealed rows, not SQLCipher

Measured with [experiments/sqlcipher-roster](../experiments/sqlcipher-roster): 600,000 rows of 200 bytes, 4,000 to a
transaction, the same pragmas, three runs on a shared machine.

| Design | Write all | Read in order | Read at random |
| --- | --- | --- | --- |
| SQLCipher 4.20, whole pages | 2.4 to 3.4 s | 0.74 to 0.84 s | 7.3 to 10.2 s |
| SQLite, each row sealed with AES-GCM-SIV | 1.6 to 2.2 s | 0.43 to 0.64 s | 1.7 to 2.8 s |

Random reads are what a surge does, since each bucket's texts and merge fields are scattered over the file. SQLCipher
decrypts and authenticates 4 KiB to give 200 bytes. Speed did not decide it, though: 15 µs a row would have done. The
SQLCipher build links the system's OpenSSL, which nothing else here needs, and Cargo would have given it to the phone
library too.

The price is that SQL sees nothing. There is no index on a name, so search is a scan, and the file shows row counts and
lengths. Ids, buckets and groups are indexed in memory instead, which takes about 2 s for 600,000 people.
Rows are sealed under their own place, so they cannot be swapped, but someone who can write the file can delete one or
put back an older one.

A pair secret that has been ratcheted must leave the file. `secure_delete` and a truncating checkpoint are relied on for
that, and a test searches the folder for every 16-byte piece of 1,200 replaced rows. The ratchet keeps yesterday as well
as today. A new pair starts a day early, so erasing up to today would rewrite every row on the day it is enrolled.

Free blocks are another matter. The truncated log leaves old rows on the raw disk
([second-review.md](second-review.md)), and we did not give the agent the phone's cure. Each backup frees a whole copy of
the store, and each clean stop frees the log, so blanking the log after the ratchet would not be enough. It would also
mean writing to a live log behind SQLite, where a crash half way replays old commits over new ones. And the remnants need
the passphrase, which already gives every text and its recipients. They add the details of people who were removed.

## Pairs stay in the store

Pairs were first kept in memory, on the guess that a read for each recipient would slow a surge. But a row takes 3 to 5 µs,
far less than its signature, and every bucket goes through the roster in the same order. Now only a person's bucket is
kept. With 600,000 people the process starts at 75 MiB instead of 140, most of that Argon2's, and one alert to all
peaks at 99 MiB and takes 21 CPU-seconds (`surge --load shared`, one run). A cold spinning disk was not tried. The table
below is from before this change.

## The outbox: a row for each alert, not for each notification

A row for each notification was set aside on paper: at the write rate above, a citywide alert would wait 2 s to be
accepted, and be rewritten in scattered order as it is saved. An alert's row holds two compressed bitmaps of person
numbers instead, at most 150 KB for 600,000. Accepting that alert takes 90 ms. Progress is written once a second, and a
crash repeats at most that second and what was in flight. Because rows name people by number, a number is never reused:
otherwise a correction to an old alert could reach a stranger.

One task owns the store. Whatever sends have arrived while it was busy share its next transaction, so group commit needs
no timer: 50,000 sends, a request each over 32 connections, took 20 s. In memory a waiting notification is 8 bytes, and texts stay on disk until a packer wants them.

Measured with `cargo bench -p lantern-agent --bench surge`, peak memory of the `org run` process, 600,000 people:

| Design | Load | Peak |
| --- | --- | --- |
| A whole alert is pushed to the packers at once (plain record, 46 lanes) | One alert to all | 226 MiB |
| Packers are fed 64 recipients at a time, two rounds ahead (joint record, 14 lanes) | One alert to all | 173 MiB |
| The same | 600,000 personal alerts, all handed in but not yet drained | 215 MiB |
| The same, 56 lanes | Six alerts to all: two accepted, four refused | 225 MiB |
| The same, 56 lanes | 600,000 personal alerts | 309 MiB |
| Plain record, 184 lanes | 600,000 personal alerts | 420 MiB |

Memory follows the lanes and not the surge: every column that is queued, shelved or in flight keeps its text and keys.

## Wrong guesses

- The ratchet first followed certified receipts alone, on the guess that a majority's time is safer than a laptop's. A
  review on paper found that one lying leader can have a round of any year certified, which would have erased every
  enrolment in the federation for good. It now follows the earlier of the two clocks.
- Personal texts were first encoded on the one thread that owns the store, on the guess that signing would be the cost.
  Text compression then came in at about 0.2 ms, more than a signature. Encoding moved to the signers.
- The index from alert id to row is keyed by a hash, so a transaction of 4,000 alerts dirties nearly 4,000 pages. Handing
  in 600,000 personal alerts took 38 to 65 s (158 s on an overloaded machine). That is still faster than the mesh carries
  them, so it stays.
