# A receipt for one's own offer

**Problem.** A receipt had 16 bytes for every column of a shard's pages. With 540 columns in 256 buckets every 4 s, that is 4.4 Mbit/s for each agent, against a target of 0.3.

| Option | A city's agent | Verdict |
| --- | --- | --- |
| Every column's hash | 4.4 Mbit/s | Too much |
| A signature for each agent | About 20 kbit/s | 300 times the signing, and as many certificates to store |
| A tree over the offers that came | About 50 kbit/s | A replica could deny an offer by leaving its path out |
| A tree with a leaf for every listed organizer | 54 kbit/s at most; 108 at the whole pace | Chosen |

The rates are computed. Only the last was built, and a test holds its receipt under 560 bytes.

Nodes have all 32 bytes. Halving them would save 14 kbit/s, and a leader chooses the other leaves, so it could search for a collision.
The leaf names the directory's version and not the layout's id, since the version fixes the layout and exists at both paces.

An offer is saved whole or not at all, so a leader that spoils one column has all of them sent again. Phones drop the repeats.

The archive stores only the root. A relay keeps the trees of a shard's last 12 pages, and works out older ones from the pages, at 20 MB a second at most, since 500 bytes of receipt cost it 660 kB of reading.
