# K15: two seats can fake a hash in a committee's receipt (gone with the committee)

**Found by** a model reviewing the round. A rota's receipts have 16 bytes for each column, and are not affected.

**How it would show.** Two seats that collude know the columns that a page leaves out, and can alter the page. They try pages until one has a column with the
7-byte hash of one that was left out. Its agent then calls it saved.

**It is within reach.** We worked the figures again, and ran no search. Each try changes the key, so all columns are hashed afresh: with 600 left out and 22 in the page, a hash
wins once in 2^52. No one round has time for that, but the chances add up. At 5 billion columns a second for 4 s, about one graphics card, it is one round in 200,000:
five days of rounds in which they hold two seats and 600 columns are left out. Twelve bytes would make it 2^40 times as long.

**Fix, with six replicas.** Their receipts have the rota's plain hashes of 16 bytes, which every agent already reads. Replicas work a receipt out from the entry in their log, and a majority must sign the same bytes,
so the width must follow from the version that the entry names. Release 0.4.0 refuses a version with six replicas, so under one no replica can still make the short hashes, and no stored entry changes.

**Cost.** By the model, a city's agent with a committee downloads 0.53 Mbit/s where it was 0.32, about as much as on a rota. It was not measured again.

**Still open** with a committee and five replicas or fewer.

**Tried, and not kept: long hashes for all.** Five real relays of 0.4.0 with a committee were upgraded one by one, 12 s apart. With short hashes every stage made about 25 pages.
With long ones the first upgraded relay and its peers named each other as dissenters, as they would a liar. With two and with three upgraded, the shard stood at page 49. It went on at the fourth.
So every such upgrade would stop alerts and raise a false alarm.

**Why it takes a new format.** The width is in the bytes that replicas confirm and sign, so all must derive it from the entry and the version that it names. For any pair that 0.4.0 accepts, its choice is fixed.
The only one for which it chooses long hashes is an attestation with no list of absent organizers. Its seats always sign that list, and agents need it for `left_out`.
So long hashes need a version that 0.4.0 refuses, which means a new setting, and a step of the upgrade that locks out older phones. That was not built.
The agent cannot check more by itself, since to fetch the page would show which buckets she had written to.

**Tests.** `a_receipt_includes_its_columns_and_no_others` and `a_receipts_hashes_are_too_long_to_search_among_six`. Its twin with five is expected to fail.
