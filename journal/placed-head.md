# A head that a light reader can work out, and a member's channel

## The head

A subscriber must work out each page's head, since the masks are bound to it. The old head hashed the start of every column: 13 kB for 543 channels. The target of 10.5 MB a day leaves 486 bytes for each page of 4 s.
Two rows, the check, framing and TLS take 454 of those.

| Option | Bytes a page | MB a day | Verdict |
| --- | --- | --- | --- |
| A body hash of 32 bytes | 486 | 10.5 | Leaves nothing for sharing afresh |
| 16 bytes, as the old Merkle nodes had | 470 | 10.15 | A collision takes 2^64, and a leader that stalls has time |
| **20 bytes, salted by the head before** | 474 | 10.24 | 2^80 between one page and the next |

The first draft named the layout in the head, and not the directory's version. The review on paper found that one front could then relabel a page to revive a revoked device. The head now covers the whole header.

The absent marks follow the columns, and a flag in the count of signers says that they are there. A new format byte was the other way. But that byte is in the context, which a feed leaves out because it follows from the page before.
An absent column keeps its zeros on the wire, so that every page of a version has one size.

## The channel

Both sides must work out a member's channel with no notice.

| Hashed | Why not, or why |
| --- | --- |
| The invitation's id, or the person's | The organizer chooses them and the slip shows them. Old invitations have no person's id. A shared phone would need a slot for each person |
| The pair's secret | It steps every day, and earlier values are erased |
| **The member's public key, with the organizer's id** | Both sides have always stored it, so nothing is migrated. A phone needs one slot for each organizer |

The jump hash moves only the members that a new channel takes. It is written in integers, so that every language agrees.

## Sealing

A share lasts as long as the key that it was sealed to. An expiry chosen by the phone would have shown its clock to every partner.
The terms first went in HPKE's associated data. Writing the Python reader showed that a common library takes only `info`, so they moved there.
