# Packing: the fewest bytes in a bucket

Every phone reads its whole bucket at about 3,000 bytes a second, so the citywide alert's wait is
the bytes that it takes. The first format made a phone read 648 KB for a Zipf surge. The one in the
product takes 188 KB, which is 32 rounds or 64 s. The aim was 180 KB, so it misses by between one and two rounds.

## Method

`crates/notification/examples/packing` plays a `lantern workload` of 600,000 notifications from 300
organizers through the real packers. In each round every organizer offers its lanes, a random
`pace` of the real parcels is published, and the rest are drafted again. Real readers then check that
each notification is shown once with the right text. There is no network and no round is lost, so
these are floors for a real run.

Figures are **measured KB that a phone reads until the 99th percentile is shown**, page headers
included, with the pace set for about 3,000 bytes a second. One round is 5.9 KB, and that is the
resolution: the same design gave 182 over 8 buckets and 188 over 16, 32 and 64.

## The starting point

The plain record has its own key, wrapped group key and signature: 112 bytes and a 2-byte tag, in
256-byte columns, with one alert to a column. Its code is in experiments/plain-record, and whole at
the `baseline` tag. 15 buckets, 22 columns a page:

| Parcel | Zipf | Equal | One sender | 60 to 3,000 B | Trickle | Personal |
| --- | --- | --- | --- | --- | --- | --- |
| A shard of five buckets | 648 | 736 | 318 | 1,025 | 1,390 | 1,690 |
| One bucket | 489 | 554 | 318 | 789 | 948 | 1,278 |

The paper model had said 491 for Zipf with whole shards. It was wrong by a third, and the real
columns were only 480 KB: the rest is filler in parcels that are real for some of their buckets only.

## Each idea in turn

Each row down to the product adds one idea to the row above. 402-byte columns, 14 a page, one-bucket
parcels, 8 buckets. The losing records were not built: experiments/packing makes the real packer
reserve the bytes that they would need. Trickle is sends of 1 to 40 recipients over two minutes, each
counted from its own send. "Noise" is random UTF-8 that does not compress.

| Design | Zipf | Zipf, noise | Equal | One sender | 60 to 3,000 B | Trickle | Personal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Own 64-byte proof, 114 B | 524 | 524 | 583 | 330 | 783 | 1631 | 2031 |
| Own 48-byte proof, 98 B | 524 | 524 | 583 | 330 | 777 | 1631 | 2031 |
| Joint 48-byte proof, wrapped key, 50 B | 359 | 359 | 371 | 165 | 547 | 1631 | 2031 |
| Group key in the pseudonym's mask, 34 B | 277 | 277 | 277 | 112 | 471 | 677 | 989 |
| Challenge in the mask too | 271 | 271 | 271 | 100 | 453 | 677 | 989 |
| Compressed texts | 182 | 271 | 200 | 100 | 253 | 659 | 989 |
| Several whole alerts in a column | 182 | 271 | 200 | 100 | 253 | 383 | 583 |
| Texts split across columns: the product | 182 | 271 | 200 | 100 | 253 | 389 | 565 |
| The product, with parcels of five buckets | 218 | 330 | 253 | 100 | 300 | 589 | 742 |
| The product, with 16 more bytes a segment | 194 | 277 | 212 | 112 | 265 | 430 | 636 |

- **Short proofs alone** gain nothing at this width, because three records fit either way. The first
  three rows of the last two columns are a cliff: a text and one record just fail to fit a column.
- **The joint proof** is the largest step. It costs a recipient the count of its fellows in the
  bucket, and about twice the time to verify.
- **The recipient can compute its own pseudonym**, so those 32 bytes can deliver 32 others to it
  for nothing. Half carry the group key and half the challenge. That is the end of this road while
  each notification carries its key: `n` recipients who each know one of `n` keys need `n − 1` keys'
  worth of bytes to learn the rest, and 32 more to share a key and a challenge. The price is CPU: a
  pseudonym depends on the salt, so every missed draft is signed again.
- **Compression** is the second largest step: journal/text-coding.md.
- **Sharing a column** does nothing for one big alert each, and nothing until texts are compressed.
  Then it takes 40% off personal texts. We expected splitting texts across columns to matter as much;
  it adds 3%, because two compressed texts happen to nearly fill a column. It stays for lengths
  just over half a column, where a unit test shows 27 columns or fewer against 40. Express alerts and
  the last alert in line are not split to fill a gap, so that a lone alert takes one column. Nor is a
  text for several in the bucket, some of whom would need three.
- **One-bucket parcels** save a sixth, and a quarter or more for small sends. They cost 256 sealed
  parcels a lane and round where there were 48, and tell a colluding gatherer and opener the bucket
  rather than the shard.
- **Metadata** is 15 bytes. The last row shows that 16 more would cost two rounds, so the few still
  to be had, from a shorter id or whole seconds, were left.

## Width

Zipf senders, 16 buckets. "Licences" is the text of five software licences, and "words" is words
drawn at random from two of them; these four columns swap the texts of the natural workload.

| Width × pace | Natural | Licences | Words | Random letters | Base64 | Noise |
| --- | --- | --- | --- | --- | --- | --- |
| 130 × 43 | 222 | 228 | 228 | 257 | 281 | 310 |
| 198 × 28 | 191 | 197 | 203 | 215 | 226 | 273 |
| 266 × 21 | 181 | 187 | 187 | 210 | 228 | 245 |
| 334 × 16 | 179 | 185 | 185 | 196 | 241 | 263 |
| 375 × 15 | 182 | 188 | 188 | 200 | 229 | 259 |
| 402 × 14 | 188 | 188 | 188 | 200 | 218 | 271 |
| 436 × 13 | 190 | 196 | 196 | 202 | 219 | 255 |
| 470 × 12 | 201 | 201 | 201 | 206 | 218 | 248 |
| 512 × 11 | 206 | 206 | 212 | 218 | 224 | 236 |

Narrow columns repeat the salt and proof; wide ones leave more empty in each alert's last column.
From 266 to 436 the two cancel, and the ups and downs follow where one text length happens to fall.
So another need decides. A lone 280-byte alert with an expiry and a correction takes up to 389 bytes,
and must fit one column to go in one round on one lane. 402 is the narrowest width above that which
wastes nothing on ten records, and 14 of them come to about 2,960 bytes a second.

## Lanes

An organizer publishes at most its lanes in a round, so a long roster with too few finishes alone,
into pages that it cannot fill. Zipf, with one lane for so many members, up to the pace:

| Members to a lane | Lanes in all | p99 | Last |
| --- | --- | --- | --- |
| 3,200 | 615 | 188 | 188 |
| 6,400 | 453 | 188 | 194 |
| 25,600 | 335 | 188 | 194 |
| 51,200 | 314 | 188 | 206 |
| One lane each | 300 | 336 | 371 |

The default is one for about 21,000, rounded up to a power of two: 346 in all. Real columns fill 31.3
of the 32 rounds, so we thought that no order of service could gain much. journal/order-of-service.md
found 5% here, and far more in the median and for sends that are spread out. The first rule gave every organizer of a
small federation one lane of an idle pace; the share is now of all rosters when they are less than the peak.

## Where the 188 KB go

| | KB | |
| --- | --- | --- |
| Pseudonyms and tags | 80 | 2,344 × 34 |
| Texts and metadata | 31 | estimated |
| Salts, headers, responses and links | 23 | estimated |
| Empty room in last columns | 42 | the remainder of the measured 176 |
| Page headers and the last round's rest | 12 | |

The empty room is the only large item left, and no organizer can use another's. Cutting parcels to
several lengths would need the opener to rank each length apart, with lanes for each. That is modelled
in journal/order-of-service.md, and gains 6%.

## Other costs

Measured in the same runs, on a busy AMD EPYC; they vary by a factor of two with the load.

| | Plain record | Product |
| --- | --- | --- |
| Drafting a column, Zipf mean | 48 µs | 120 µs |
| Scanning a column, for each organizer | 9 ns | 25 to 30 ns |
| Verifying and decoding a notification | 140 µs | 350 µs |
| Personal texts that do not compress, against the plain record | 1 | 0.58 |

## Set aside on paper

| Design | Why not |
| --- | --- |
| One proof for all of an alert's columns | A recipient would wait for every column, and a light reader would have to fetch them. |
| One proof for all alerts in a column | Saves 32 bytes an alert, but shows a recipient the pseudonyms of alerts that it was not sent. |
| Leaving the pseudonym out, as the recipient can compute it | About 18 bytes a record, but then a notification carries no key of its own. |
| Pseudonyms that survive a miss | They need a nonce in each record, 6 to 9% more, to save an agent tens of milliseconds a lane and round. |
| Numbered text fragments under one hash | A fellow recipient can post false fragments, and the reader must then try combinations. A hash chain costs 16 bytes a part. |
| Tags of 3 or 4 bytes | With two, one column in 5,500 matches by chance and costs a curve operation or a spare fetch. Each byte more is 3% on records and 12 bytes on a digest of 32. |
