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

The proof: take two histories. In one the agent stops at the snapshot, and starts a day later. In the other it runs on, out of all relays' reach, takes a cut-off, and is put back. At that start the disk, the clock and all that relays know are the same, so the agent does the same. It must send unattended in the first, so it sends in the second.
Only two things break that. One is state off the disk, such as that counter, which was not tried. The other is to refuse a cut-off or a cancel until a relay has heard of it. Then a plain outage would keep her from stopping an alert that goes when the outage ends, which is worse and far more common.
It now has [an expected failure](bugs/disk-snapshot.md).

## `restore-forgets-accepted`

This one was argued later. An agent with no network and no second disk accepts an alert, and its disk is lost. Nothing that is left depends on the alert, so no restore can send it. A whole fix must refuse alerts until a second copy exists.

| Second copy | Why not |
| --- | --- |
| In the backup folder, at each send | There is none by default. It may be copied over a network, and its writes would then show when she sends, which is why backups follow only the roster and the day |
| In that folder, padded and at a fixed rate | It hides the sends, and narrows the loss to one interval. It still needs the folder, and writes to it all day |
| With relays, sealed | It must go at a fixed rate, as columns do, so a long alert would be accepted little sooner than it is saved now. It would help scheduled alerts. It needs a new protocol and storage on relays, and was not built |

A program gets the same safety by keeping each draft until it is `saved`, and handing it in again with its key after a restore. Phones drop the repeat.

## `freed-blocks`

A key that is kept outside the store, say beside the witness, and changed daily would end it only if the old key could be erased. It lies on the same flash, which keeps its old block too.
Overwriting would help only where both the file system and the device write in place, which the agent cannot find out. A secret that is not on the disk does end it, and a new passphrase is one.

## `old-opt-out-in-odd-case`

Releases to 0.3.0 kept HMAC(id) of one spelling. The agent has the key, but the hash answers only "is it this spelling?", so n letters take 2^n tries for each newcomer.
Eight letters cost 256. The fourteen of a short address would cost 16,384, or ten billion hashes for an import of 600,000, and 25 are out of reach for even one person. Working from the few old hashes instead means inverting them.
The harm is bounded: she can be invited again, and gets no alert unless she accepts.
