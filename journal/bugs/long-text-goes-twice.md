# N85, second part: on a rota with long cycles, a long text went out about twice

**Found** by a model testing the rota as the default.

**How it showed.** With 200 ms rounds and 2 lanes in a cycle of 49 pages, 2,400 characters to one person took 87 s against an estimate of 49. A city's rounds are ten times as long. Nothing was lost.

**Cause,** traced by playing the packer with one column every so many pages. A reader looks back 128 pages from where she learns a link.

- Tails went before the head, and the fullest first, so the one that she needs first could go last. All the others had aged by then: 12 columns took 23 turns.
- A list's vouchers linked to a head that was too old when they landed, and their bundles went again. 130 members took 69 turns for 15 columns.

**Fix.** The packer is told how far apart her turns are (`spacing.rs`). Where a text would age before its repeat was due, records go first and tails in the order of reading, and vouchers go within reach of their head.
A head that is out of reach is replaced before anything more links to it. The formats and the rules for what counts as saved are unchanged.

Over 210 cases, with 1 to 70 pages between turns, the least is 1,920 turns. They took 3,355, and now take 2,029. The text above takes 47 s.

On real processes, with rounds of 200 ms and of 2 s, phones were stopped before a long text or killed in its middle, and came back before its last piece or after it. Whole and light readers, of this release and of 0.4.0,
all showed it within 2 s of its being saved, and the Python reader shows it too. That was ten phones on idle relays, and says nothing of a returning crowd. A text that is corrected halfway is never shown, and leaves phones current.

A tester's lead, of a cycle of 280 pages, showed followers that were signed for heads that they could never reach. With turns that far apart every signed segment is now a head.
With 280 pages between turns, one list of 28 still took 14 turns for an estimate of 12.

Two designs were set aside on paper. Putting the whole message in tails, after all records, would make a standing group wait for its members' own records. Holding a signed head back for its followers needs a second order in the table.

**Cost.** The first members of a list see a long text later, and the last much sooner. In 5 of the 210 cases a standing group's own records need one more head.
The spacing comes from the directory, so while many organizers are offline she packs for turns further apart than they are, and repeats no text for returning phones.

**Tests.** `tests/turns.rs` in `notification`, which failed first, and in the agent's worker. Both seeded tests of fates now also pack for wide turns.
