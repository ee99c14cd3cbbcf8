# K26: what light reads cannot do in 10 s

## A burst

Whatever a replica sees of a light reader must be the same whether or not anything is for her. So she downloads as many bytes in silence as in her worst 10 s.

All 110 columns that her bucket gets in 10 s can be alerts to her alone, with texts that do not compress. To show those in 10 s she must download them all within 20 s, and if the burst goes on, the whole bucket at its own pace.
So any reader that is never late, and whose traffic shows nothing, downloads the whole bucket all the time. That is whole reads. At any lower rate a long enough burst is late, and the phone then says `FETCHING`.

## The longest text

Measured in the simulation, at the default pace and tick, with 4,096 random characters and no fault. Whole reads take about 2,300 bytes a second.

| Columns in a tick | Longest wait | Bytes a second |
| --- | --- | --- |
| 1, the default | 48.1 s | 459 |
| 4 | 14.5 s | 895 |
| 6 | 12.1 s | 1,183 |
| 7 | 9.7 s | 1,328 |
| 10, which leaves a tick for a failed replica | 7.3 s | 1,763 |

So `--columns 7` does it, for 115 MB a day where it was 40, and seven times the replicas' work. No schedule does much better: 20 columns of 348 bytes in every 10 s are 700 bytes a second, on top of 314 for the rest.
Fetching faster only while a long text waits would show the replica that one had come.

The default stays, and so the bug is open. Light reads exist to save data, and with room for a failed replica they would save a quarter of it. A member who needs every text in 10 s has whole reads, which are the default.

## Forged marks

[Two ways to limit them were tried](bugs/forged-marks.md). A voucher's or a text's mark is made with a key that all recipients hold, so a digest cannot tell a fellow recipient's from the organizer's. A limit on fetches lets him hide the true column behind it.
Ranking a record's marks last once it has had its due would spare her other alerts. But the longest text is due over 20 fetches, which is 50 s, so they would still be late. A cure needs a mark that only the organizer can make for each member, which is a new record format.

Within this format there is none. Before it is fetched, a forged column's digest is drawn just as the true one's is, and the forger can put any number ahead of it. So a reader
that skips any mark can be made to skip the true one, and lose the alert, and one that skips none can be kept fetching. The phone takes the second, and says `FETCHING`, and then `WAITING` if the true one passes out of reach.
