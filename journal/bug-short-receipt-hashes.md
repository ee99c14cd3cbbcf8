# K15: two seats can fake a hash in a committee's receipt (open)

**Found by** a model reviewing the round. A rota's receipts have 16 bytes for each column, and are not affected.

**How it would show.** Two seats that collude know the columns that a page leaves out, and can alter the page. They try pages until one has a column with the
7-byte hash of one that was left out. Its agent then calls it saved.

**It is within reach.** We worked the figures again, and ran no search. Each try changes the key, so all columns are hashed afresh: with 600 left out and 22 in the page, a hash
wins once in 2^52. No one round has time for that, but the chances add up. At 5 billion columns a second for 4 s, about one graphics card, it is one round in 200,000:
five days of rounds in which they hold two seats and 600 columns are left out. Twelve bytes would make it 2^40 times as long.

**Why it is not fixed.** No change was built. Replicas work a receipt out from the entry in their log, and a majority must sign the same bytes. So a wider hash cannot simply follow from the release:
old entries must keep their width, and during an upgrade neither width might have a majority. It needs a setting that the directory signs, and so a new format of the directory.
The agent cannot check more by itself, since to fetch the page would show which buckets she had written to.

**Test.** `a_receipts_hashes_are_too_long_to_search` is expected to fail.
