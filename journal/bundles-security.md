# Why record format 3 is secure

An argument on paper, written by one model and reviewed by another in journal/bundles-review.md. No cryptographer has read it, and it is not machine-checked. Format 3 is format 2 with two additions, leading segments and
bundles, so this builds on journal/short-records-security.md and keeps its notation and its models of SHA-2 and AES. The bytes are in docs/notifications.md, and the
reasons in journal/bundles.md. A bundle's tags have since become a polynomial, for which journal/bundle-tags.md has the argument. The new text coding is inside the message, where nothing depends on it but the length.

## The construction

```text
Leading segment    σ ‖ rest = H16(A, r·G)        name = pad_0        record_j = pad_j XOR name, for j ≥ 1
                   c = H16(A, σ, body, pads), where the body ends with rest        s = r + a·Σ cᵏ·b_k

Bundle             q_j = H15(d_j, σ, j)          N = q_0             record_j = q_j XOR N, for j ≥ 1
                   U = H(N, column)              voucher = a cohort's record under the key U, in any signed segment
```

Every hash has a label of its own.

## 1. Only the device key's holder can make a reader show anything

The adversary has every pair's and cohort's secret, other organizers' keys and all relays, and gets honest columns for alerts of its choice. It lacks `a`.

**A leading proof** is the same Schnorr proof, whose first message is a 128-bit hash of `R`, as in Girault and Stern's shortened commitments.

- *Simulation.* Pick `σ ‖ rest` and `s` at random. They fix the pads and `c`, and so `R`. Program the commitment's oracle there. `R` is uniform, so nobody has asked about it.
- *Extraction.* Rewind to the query for `c`, which holds `σ ‖ rest`. Two accepting answers give `R` and `R'` with one hash. If they are equal, `a` follows as in format 2.
- *If they are not*, the forger has a collision, which costs only 2⁶⁴. So the reduction alone would give 64 bits, and we count directly, in the generic group. A forger knows each of its points as `u·G + v·A`.
  It wins when a statement that names that point's hash has `Σ cᵏ·b_k = −v`. If the point comes first, a query for `c` succeeds with probability `t·degree / 2¹²⁸`, where `t` points share the hash. That is
  2 after 2⁶⁴ work and under 32 after 2¹²⁸. If statements come first, a point with a chosen `v` must hit the hash of a statement that has that `v`. Each try has chance 2⁻¹²⁸, unless several statements have the same
  sum, which is a collision in 252 bits since their pads differ. An honest proof's `R` has a `v` that the forger knows too, so it counts as one more point.
- *The name* is not the challenge here, but it is `pad_0`, which the challenge covers. The reader gets her own pad from her day key, and every other pad from the name, as before.
- *The two forms* cannot be confused. The page's format and `first` decide which is checked, and their hashes have different labels.

**A link to a leading head** is a pad and not a hash. The reader takes a head only if its proof covers that pad in slot 0. So another head passes only if the organizer signed it with the same 128-bit pad. That needs the same day key
and salt, with the probability `m² / 2⁶⁵` that format 2 already accepts for a repeated salt. The adversary cannot steer salts, which are hashes of the organizer's nonces.

**Nonces.** A leading nonce cannot hash its statement, since the statement depends on the salt. It hashes `a`, fresh randomness, and all that decides the statement once the salt is known: each record's
key and fields in order, the counts, the link and the data. So a stuck generator repeats only whole proofs. A `Lead` is used up by the one response that it gives.

**A bundle** is shown only after a verified segment has a record under `U`. The proof covers that record's pad, `H16(U, σ', j')`, so the organizer made it for this `U`, short of a 128-bit second preimage. She makes such records only for cohorts' day keys,
whose label differs, and for her own bundles. So she hashed this `N` and this column, bit for bit, which includes the reader's encrypted fields and their length. The reader took `N` from her own pad and the record in her slot, so that pad is the one that the organizer put there.
It opens for another day key, or another slot, only if two pads of 120 bits agree under the organizer's own salt. That is not a search: the adversary has as many tries as there are honest bundles, times slots, times the keys whose owners it wants to fool.

The 4-byte check proves nothing, and nothing rests on it but the reader's memory.

**Each notification has its own pseudonym.** The voucher encodes 64, as a cohort's record does, and the proof covers all of them. The member's slot picks hers. Her record encodes it, through `N`, `U` and the voucher's pad, and `U` is used for one bundle. A voucher that is signed again has a new salt, and so new pseudonyms.

**Days and devices.** A bundle opens only under the day key of its page's day and device. Its voucher is verified under the device of the voucher's page. A device that the directory has replaced can make neither.

## 2. Without a day key or a link, a column is random bytes

A leading salt is a hash of a point that nobody else can compute without `s`, which is masked. The name is a pad, which is uniform until `(d, σ, 0)` is queried. The other records are that XOR independent pads.

In a bundle the tags and pads are uniform and independent, the fields are under keys of their own, and the shape and check are hashes of `N`. So it is random to whoever cannot guess `N`. The voucher's tag and pad come from `U`, which needs `N`.

**`N` has 120 bits, where a segment's name has 128.** A guess is tested against one column, since every hash of `N` includes its salt, so there is no saving from attacking many at once. Whoever finds one reads one alert, and learns nothing of a day key.
That takes 2¹¹⁹ hashes on average, against about 2¹²⁶ curve operations for the device key itself. The byte buys a twelfth record: journal/bundles.md has what it is worth.

## 3. What a fellow recipient can do

He learns `N`, and so the pads of the bundle's other slots. Each is one value of the oracle, for one salt and slot. He learns how many records the bundle has, and that the voucher's segment has so many more. He learns nothing of whose they are, and no fields.
A bundle is whoever comes next in the alert's list, and lasts for one column. Members who are not sent the alert have no key that is used, so they learn nothing.

He can make **false bundles** that open for the others, under that salt. Unlike a false segment, one cannot be refused at once, so a reader holds it.

- It is never shown, since it has another `U`.
- It cannot push out a true one. A reader drops no bundle within 512 pages, whatever it holds, and the organizer counts one as saved only if its voucher came in that time, or at most 128 pages before.
- So what a reader holds is bounded by the attacker's lanes: 3,072 bundles with six, each of about 50 bytes and its fields, and each a tag search in every page. Past 256, older ones are dropped, but never the earliest under a salt and slot.
- Once a voucher verifies, the others under that salt and slot are dropped, and no later one is held.
- A reader counts a salt and slot as done only once a voucher has verified, so a false bundle cannot make a light reader skip the true one.

He can put the voucher's tag on other columns. A whole reader checks and drops them. A light reader fetches them, so he can delay her, as he can with a link.

A stranger who copies a bundle and changes it fails the check, and nothing is held. An exact copy has the same key, and is the same notification.

## Forgeries tried in code

crates/notification/src/tests/leading.rs and bundles.rs. The random storms of review.rs and delivery.rs, in which drafts are lost, copied, reordered and carried over midnight, run in both formats.

| Forger | Tries |
| --- | --- |
| Another organizer with the pair's secret | Her own leading proof; her own voucher for a true bundle |
| A recipient with the victim's pair secret | A leading segment readdressed in either slot, also with the other record's bytes kept; moved to another salt; the victim put in each slot of a bundle |
| A fellow recipient | Another text, link, count, fields, commitment, name or response; another true head under a link; every bit of a bundle, with the trailer mended; others' fields read or flipped; 512 false bundles around a true one |
| The organizer herself | A leading segment signed in the other form; a voucher as a member's record; an audience key through a bundle; every count and length in a trailer |
| Her stuck generator | One commitment for nine statements |
| Anyone | Every bit of a bundle flipped; a bundle on another day, in format 2, or replayed |
