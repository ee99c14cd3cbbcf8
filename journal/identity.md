# A person is not her id

## The problem

Release 0.3.0 knew a person by the organizer's id for her, and many organizers use a flat's number. Trying it as they would gave these, all with one cause:

| Step | What 0.3.0 did |
| --- | --- |
| 4B goes from Maria Garcia to Maria Lopez | It asked only if the two names shared no word, so Garcia's phone got Lopez's alerts |
| A new name is typed in Edit, or posted | It never asked |
| Garcia's phone is cut off first | It never asked, so Lopez got Garcia's fields, her scheduled alert and her opt-out |
| Sent lists an old alert to 4B | It looked up today's holder |
| `noor@` opts out, is removed, and comes back as `Noor@` | The hash that stayed was of the exact bytes |

Looking for relatives found more. A draft, an open form's Remove and an old row's Invite all acted on the id's next holder. A successor whom the file marked as opted out was
not, if her predecessor had been. Replacing someone who had opted out forgot that, so last year's file brought her back as willing. A removed person's id, often an
email address, stayed in every alert that had named her. And someone whose row held only her id was taken for a note, and removed as missing.

## The identity

Alerts already named recipients by a number that is never reused. The faults were all in what lay round it, so that number became public as a uid.

| Option | Why not |
| --- | --- |
| The bare number | A restored roster gives out again the numbers from after its backup |
| A keyed hash of the number and the id | It needs no migration, but changes with the id, and repeats after a restore when the same flat is added again |
| A random uid with an index | Another hash table for up to four million people |
| **The number and 32 random bits** | Taken. Four bytes a person in memory, and a lookup is an array's |

A uid is taken wherever an id is, so no route gained a second form, and alerts keep uids in the field that held ids. The first plan was a new field beside the ids, to go on showing
"4B" for someone who has left. That would have kept a removed person's id on the disk, and left in `to` a label that any script would resolve to the wrong person.

The migration gives everyone the salt zero, so that restoring an older backup twice gives the same uids. An old alert's id becomes its holder's uid only if her number is among the
recipients. Otherwise it was a former holder's, or its holder lost her phone before it went, and the store cannot say which: it becomes "4B (at the time)".

## The question

A better guess was no cure: a married name and a next tenant can look the same. So any difference that can be seen is asked about, case included, and one answer covers many.
We first let any nameless entry take a name unasked, as having nothing to differ from. But a flat that is listed as vacant for a month then passes its phone on, so only
an entry with no phone, invitation or opt-out does. An answer counts only where there is a question, or `renamed: "new"` on every entry of a nightly sync would cut off every phone.

## Opt-outs

Two wishes conflict: Noor stays out under any spelling, and the next tenant of an opted-out flat does not. An id alone cannot serve both, so what stays is a keyed hash of the folded id and one of the
folded name. With both equal she is opted out unasked, and with only the id equal the organizer is asked. Hashes from before cannot be folded, so four usual spellings are tried against them; `nOOr@` from an old store is missed.

Making all ids blind to case was rejected: stored rosters may hold both `a1` and `A1`, and some databases' keys differ only in case.

## Forms that were left open

A person's version is a keyed hash of her uid and details, and not a counter, so it needs no storage and a restore cannot repeat it for other details. Enrolling does not change it,
so a reply code does not spoil a colleague's form.

An import is such a form too. Sending back the confirmed ids would fix the removals alone, and does not fit a query. The preview instead gives a hash of every change and of the versions that they replace,
and the import is refused if its own differs. A counter of all edits would have been simpler, and would refuse a long import whenever anyone enrolled. Between comparing and applying,
edits and removals wait for the import. Cut-offs and opt-outs do not, since no import undoes them.
