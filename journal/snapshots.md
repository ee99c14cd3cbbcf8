# Spoiled copies, and generators that repeat

## The problem

Two trials of release 0.3.0 lost an alert that the agent called saved, and both ended in the phone's list of salts that it had opened.

- A leader on a rota published a column with one record spoiled, and then the true column. The first copy opened for the member's other alert, so the
  second was taken for a replay.
- A virtual machine was resumed from a memory snapshot. The generator gave the same salt to another alert, which phones skipped.

The second is worse than a lost alert. Two columns with one salt share their masks and blinds, two offers with one seed can be subtracted, two pages
with the same cover show it to be cover, and two light queries with one subset give the column away.

## What a phone remembers

| Key | Verdict |
| --- | --- |
| The salt | The fault |
| A hash of the whole column | Flipping a bit of filler makes a new column without end, and the list exists to stop such replays from pushing out a record that waits for its text |
| Salt and slot | Mends the first case and not the second |
| **Salt, slot and the record's bytes** | A record is its pad XOR the name, and the name is the proof's challenge. So one that opens with the same bytes says the same thing |

A digest has no records, so a light reader goes by salt and slot. It reads repeated salts in the open anyway, while they are within its reach.
A test spoils each of a column's 224 bytes in turn. Before the change it failed at the first byte of a tag.

## What must be fresh

Two guards, since either alone leaves something out.

1. **A column's salt and filler** are masked under a hash of the device key and all that the column says. With a generator that is stuck, different
   columns still differ. That does nothing for cover, shares, nonces or queries, which have no content to hash.
2. **`protocol::fresh`** reseeds from its own output, the kernel's entropy and the wall clock in nanoseconds whenever it is used in a new millisecond.

| Rival for the second | Why not |
| --- | --- |
| The kernel's generator alone | It is in the snapshot too. Linux reseeds on resuming only if the hypervisor tells it |
| Reseeding at every call | A system call and a hash for every word that a shuffle draws |
| Reseeding when a caller makes a generator | Some are kept for the life of the process |
| A counter on the disk | The disk goes back with the memory, and a write for each column would show which are real |

A snapshot also holds columns that were signed and had not gone. Offered in both lives, they would be seen twice, and so known for real. An agent whose wall
clock has moved over 10 s since she last read it signs them all again. She offers nothing under a clock that is further out than that.

## What is left

- Links' keys and packet numbers are used again by a resumed copy. So was [a relay's noise](bugs/resumed-snapshot.md).
- If the kernel repeats and the clock agrees to the nanosecond, only the first guard holds.
- No real hypervisor was tried. The tests copy a generator's state.
