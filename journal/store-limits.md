# Three bugs that are limits

Each was listed as having no fix. We tried to break each argument on paper, and all three held. They are now in [the threat model](../docs/threat-model.md#what-a-device-cannot-know-or-erase), each with an ordinary test.
A fourth [did not hold](resumed-links.md).

## `disk-snapshot`

| Idea | Why not |
| --- | --- |
| A gap in the clock | A laptop that was switched off has the same gap |
| A review after every reboot | Agents must come back unattended, and a snapshot can be restored with no reboot |
| Ask the relays first | That is dialling, and they know only what they were told. It is done already |
| A counter in a TPM | It would work where there is one that the snapshot leaves alone. A virtual machine's is commonly rolled back with it |

## `freed-blocks`

A key that is kept outside the store, say beside the witness, and changed daily would end it only if the old key could be erased. It lies on the same flash, which keeps its old block too.
Overwriting would help only where both the file system and the device write in place, which the agent cannot find out. A secret that is not on the disk does end it, and a new passphrase is one.

## `old-opt-out-in-odd-case`

Releases to 0.3.0 kept HMAC(id) of one spelling. The agent has the key, but the hash answers only "is it this spelling?", so n letters take 2^n tries for each newcomer.
Eight letters cost 256. The fourteen of a short address would cost 16,384, or ten billion hashes for an import of 600,000, and 25 are out of reach for even one person. Working from the few old hashes instead means inverting them.
The harm is bounded: she can be invited again, and gets no alert unless she accepts.
