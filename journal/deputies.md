# Deputies: several passphrases for one store, and taking one away

**Problem.** After a reboot an agent waited for its owner, and scheduled alerts with it. Others should be able to unlock it. One who is removed must stay out, though she may have copied the files and the store's key, and removing her must not need the others' passphrases.

## Sealing the key

Only the last was built. The others were weighed on paper.

| Option | Why not |
| --- | --- |
| Seal the same key under each passphrase, and delete her copy | She may have the key itself |
| Change the key, and seal it under each passphrase again | Everyone has to come and type |
| Keep each one's stretched passphrase inside the store, to seal with | She has read the store, so she has theirs, and they open the new key |
| **Derive an X25519 key from each passphrase, and keep only the public halves** | Chosen. A slot is 116 bytes |

The owner gets such a key too, when she first names a deputy. Otherwise a deputy's change of passphrase, or a rollback that relays report, could not change the store's key. A store that never had a deputy keeps its old form, so there is no migration.

The public keys are in a sealed row, so nobody who can only write to the file can add her own. The slots share the cell of the old wrapped key: they get its second copy, and commit with the rows. A side file would have needed two steps, with a crash between them locking every deputy out. Slots carry no names, since a seized laptop should not list her colleagues. Deputies share a salt that is mixed with the name, so a try costs one Argon2 however many there are.

## Wrong first guesses

- **That the key need only change at a removal.** A backup from before she was named would have the key that she later got, and know nothing of her. Restoring it would let her read on. So the key changes when she gets a slot, too.
- **That whichever copy of the wrapped key opens is right.** One passphrase now opens both a stale copy and a fresh one, to different keys. The key that opens the later tally wins, and a deputy must be in both.
- **That a login's limits were enough.** Whoever can run `lantern org unlock` can read the token, which was the owner. Now the token acts as whoever unlocked, and changes when the owner takes over or a deputy goes. The cost is that the owner's scripts run as the deputy meanwhile.
- **That a new store key shuts her out.** With the device's key and members' chains she reads every alert from the public pages. Members' day keys are bound to the device's key, so replacing that is enough, and nobody enrols again. Audience keys use only its public half, so they are dropped.

The only way to a new device key was a restore, which stops all sending until the administrator acts. Now the next key waits in the store while the old one works, and a start takes it once it is listed. A key that was waiting while a later-removed deputy served does not end the warning about her.

## Failures

A removal is two commits. The first is small, ends her login and notes that the key is due. The second reseals every row, and is tried again until it works. A change of passphrase is one commit, or a crash could leave her with none that works. If a commit's fate is unknown, the store keeps both keys until it can read which the file has. Tests fail each read, write and sync of both in turn.

Any state that needs a review may be from before a removal, so all deputies are suspended, and the owner names each again.

## Cost

Resealing holds up the worker. With 600,000 people who were not enrolled (91 MB), a removal took 8.7 s and a deputy's new passphrase 10.0 s, in a development build under a load average of 80 on 32 cores. Links go on with cover. Resealing in slices would avoid the wait, but every proof, salvage and backup would have to handle two keys, for something that happens a few times a year.
