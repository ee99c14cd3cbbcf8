# K9: one flipped bit lost alerts or people, or stopped the agent

**Found by** the model that wrote [the first defences](../agent-damage.md): 123 of 3,000 flips lost rows, and 10 stopped the agent.

**Cause.** A seal can mend a row, but not SQLite's own page headers and cell pointers, and there was one copy of everything.

**Fix.** Every row, and the wrapped key, has a second copy in another table of the same file, which triggers write in the same commit (`store/spares.rs`).
A second file, as the phone has, was set aside on paper: it doubles the syncs, and a crash can fall between the two.

| Damage | Cure |
| --- | --- |
| A row, or its number | The other copy. A start compares the two tables |
| One table's structure, or an unreadable page | The file is rebuilt from the other table: at a start, or by a running agent whose second reload fails |
| The header or the schema | The first page of an empty store is put on a copy of the file, if the second copy of the format's number agrees |
| The index of ids | Made again from the alerts in a rebuild |

Of 4,500 flips in a store of 200 people and 20 open alerts, a third of them in the first page, none lost a row or stopped the agent
(`LANTERN_FLIPS=4500`). Trying every bit of the header then found two more kinds: one makes the file read-only, and one makes every page seem broken. Both are now mended, and the test
aims a quarter of its flips there. With that, none of 6,000 flips lost a row or stopped the agent.

The first version wrote a mended row at once, as before. With a second copy to mend from, that could happen in the scan of a broken tree, which then
went round for ever. Mended rows are now written after the structure has been checked.

A flip inside the index of ids that left its order whole at first went unnoticed: it hid an ended alert, and freed its idempotency key. Making the index again from the alerts would not
bring back an erased alert's key, so it too has a second copy (`store/index.rs`, format 9), and a search asks both.

A flip in the header's count of commits can make the store seem older than its witness. That asks for a needless review, and loses nothing.

**Cost.** The store and its backups are twice as large, each row is written twice, and a start reads the file once more. There are no more syncs.

**Tests.** `any_flipped_bit_in_the_file_loses_nothing`, which used to allow a loss that was reported, `a_flipped_bit_in_the_index_*` and
`a_page_that_is_ruined_under_a_running_agent_is_rebuilt_from_the_other_copy`.
