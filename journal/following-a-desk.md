# Following a desk

A citywide alert needed 300 organizers to act at once. Now an agent follows a desk as a phone does, and passes its marked alerts on ([the manual](../docs/passing-on.md)).
This entry is about the follower, and [another](marked-alerts.md) is about the format. The hard part was "exactly once", since the follower can crash, be away for days, or come back from a backup that knows nothing of what it has sent since.

## Where the phone lives

| Option | For | Against |
| --- | --- | --- |
| `Phone::run` on a folder inside the agent's | No new shell | Its keys would be unsealed and outside backups. Its inbox and the outbox would be two stores, with no common commit |
| `Phone` over a trait for storage | One shell for both | Three threads for each agent, and a keeper that blocks on the worker. The simulated world could not step it |
| **The two halves that the browser uses** | The keeper is a value in the worker, and its rows are rows of the sealed store, written in one transaction with the ledger. The reader has no key and can be stepped | About 200 lines of shell in `links/reading.rs` |

Only the last was built. The reader starts before the worker has read the outbox, takes orders only as a second of its own clock begins, and drops pages when 64 MiB wait. So the worker's load cannot show in its requests.
When the store has a fault, the worker reads everything again but the follower, which instead rewrites its rows from memory. A reader that began again would tell relays that a write had just been tried.

## Exactly once

The plan was an idempotency key made from the desk's id, since a keyed draft gets the same id after a restore and phones drop it. **That is wrong for corrections**, which was found on paper. A correction's id comes from the version that it corrects,
so it depends on which versions this copy of the store has sent:

1. The agent passes on an alert and its correction, which has a later expiry. Then its disk dies.
2. The restored agent finds that the alert has expired, and so sends the correction as a first version, with a new stem.
3. Members see it twice, and the next correction marks only one of the two.

Reading a backlog's newest pages first does the same, and so does a change of group after the backup.

| Option | Why not |
| --- | --- |
| Keys, and pass on every version in the order of the pages | It fails as above, and a fresh alert would wait behind a day's backlog |
| After a restore, all that came since the backup waits for her | She cannot tell what went either, and the alert that came while the machine was dead waits too |
| **The copy's stem is a keyed hash of the desk's stem. Its tag and revision are the desk's** | Chosen |

Any copy of the store then gives a version the same id and revision, whatever else it has read. Phones already drop a known id and order a stem by revision. So the ledger keeps only the newest version of each alert, and needs no order.
The outbox is committed first and the ledger about a second later, so the ledger costs the alert no sync. After a crash between them, the phone reads the page again, and the outbox is found to have that id.

What a restore cannot know is a decision that she made after the backup. An alert that she dropped under the rate or under approval waits again, but one that she cancelled in mid-send goes again. The review tells her to look.

## Choices that could have gone the other way

- **Under approval, corrections wait too.** A member then keeps a wrong text until her organizer wakes. But otherwise a thief at the desk could "correct" any approved alert into anything, and approval would mean nothing. Corrections are exempt only from the rate.
- **The rate goes by the pages' certified times,** and not by when the agent read them. A week's ordinary alerts are then not held after an outage, and a flood is held however slowly it is read.
- **While it catches up, only alerts of the last minute go.** The middle of a backlog is read in order, so an old alert could go just before its "all clear" is read. The newest pages come first, so a fresh one need not wait.
- **The follower's own field chooses the language.** The desk names its field, but obeying that would let a thief send a different meeting place to those with some value, and see who comes.
- **Any change of the desk's key counts as a revocation,** as it does on phones. The directory does not say whether a replacement was planned.

A first draft brought a rule's group up to date from the roster's list of old names at every step. That walks along a chain such as "Floor 1" to "Floor 2" and "Floor 2" to "Floor 3". Rules are now renamed once, in the import's own transaction.
