# Defaults for a federation that is not a city

## The problem

`lantern fed found` defaulted to the city's 256 buckets and peak of 600,000. Following the manual, whose example is one
roster of 400, gave a federation in which a bucket names about one member, and each of six relays wrote 50.5 GB a day
and failed its own preflight. The command printed both facts, and the manual said to choose fewer buckets, but nothing
stopped it. `lantern fed show` was worse: it assumed 2,000,000 members, and reported a crowd of 7,812.

## Options

The number of buckets is permanent, and a federation is usually founded before most of its members have joined.

| Option | Verdict |
| --- | --- |
| Refuse small rosters without `--buckets` | It breaks a released command, and asks a newcomer for a number that she cannot judge. |
| A bucket for each 7,800 members, as in the city | The best crowd, but any growth makes phones read more than the city's do, for ever. |
| A bucket for each 1,000 members | Chosen. The federation can grow eightfold before its buckets are as full as the city's, and `found` prints that limit while founding again is still free. |

The peak defaults to one notification for every member, up to 600,000, and can be changed later. A stated peak counts
as members when it is the larger, or `--peak 600000` with a short first roster would put a city in one bucket.

Calculated by `lantern fed found` for a roster of 400:

| | Buckets | Crowd | A phone, MB a day | A replica's disk, GB a day |
| --- | --- | --- | --- | --- |
| The city's defaults, six relays | 256 | 1 or 2 | 238 | 50.5 |
| Sized from the roster, four relays | 1 | 400 | 166 | 0.1 |

We expected phones to save more. The pace still allows for 300 senders at once, although this federation has one,
because organizers join later. The directory does not hold the rosters' sizes, so `show` leaves out what depends on them.
