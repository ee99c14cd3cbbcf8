# Noticing a folder that was copied back

A [local witness](bugs/copied-folder.md) has since been added, and [backups no longer wait](bugs/backup-offline.md).

## The problem

A restore asks for a review, since a backup knows nothing of later cut-offs. But any backup program puts back the whole folder,
and the agent took that for an ordinary start. In a trial of 0.3.0 a stolen phone got alerts again, its replacement got none, and
every status was clean. Nothing inside a folder can show that the folder is old, so the witness must be outside it.

The answer had to meet three conditions. One lying relay must not stop the organizer. A crash must not ask for a review. Nothing
that a relay sees may depend on real traffic.

## Options

These were weighed on paper, and only the last was built.

| Witness | Why not |
| --- | --- |
| The file's inode or change time | A disk image or a snapshot keeps both, and moving the folder to a new disk loses nothing and changes both |
| A second file in the home folder | The same backup program puts it back too |
| Relays say in which round she last offered, and the agent compares that with its lease | This was the first plan. The lease runs up to 10 s ahead, so a copy of a running agent passes for that long. `agent.db` copied back without the lease passes for ever. A relay's word is no proof, so it takes two, and on a rota only the leader gets offers |
| **Relays hand back a value that the store sealed** | |

## What was built

The store writes a *mark*, the time, at each start and after each change, at most twice a second. The links seal the latest mark
with random padding (AES key wrap, 32 bytes), and send one such *stamp* at each tick to the next relay in turn. A relay keeps the last and
returns it on the next link. A mark is on disk before it is sent, so a crash loses none. A stamp that opens, with a mark that this
store never had, proves that a later state existed. One honest relay is enough, and a liar can only keep silent or replay.

- **Stamps go by the clock and are sealed afresh each time.** Marks follow real work, so a relay must not see them move.
- **One relay a tick.** A stamp to each of 48 relays every second would add an estimated 35 kbit/s, which a thin link feels.
- **No mark is written until relays have answered.** Otherwise an old copy that was started offline would overtake what it lost.
- **The agent remembers the marks of this run, and not only the latest.** A relay that answers late, or a machine that is
  resumed from a memory snapshot, then still shows a mark that falls between two of its own.
- **The automatic backup waits too, and then takes a new name.** The old folder would otherwise overwrite the one newer copy that she has.
- **A clean stop waits 100 ms, stamps every relay, and waits 100 ms more.** With the database copied while the agent ran, a person removed,
  and the agent stopped at once, the copy was noticed 5 times in 10 without the waits and 10 in 10 with them, on a crowded machine.

It costs a start 2 s when a relay is dead, and up to two more syncs a second while the store is changing.

It misses changes that no relay was told of, and a start at which every relay that was told is unreachable or lying.

## The proxy

A backup from before she chose a proxy has none, and the restored agent dialled every relay at once. The backup cannot know, so
a restored agent with no proxy dials nothing until she has confirmed the review or named a route. A folder that is copied back
has to dial to learn that it is old, so there the same leak remains.

## The backup stick

With the stick out, its mount point is an empty folder that can be written. Remembering the device number fails because it changes
between insertions, and testing for a mount point fails for a folder inside a synced one. So the folder gets a label file when it is
chosen. The agent also looks for its last backup every 5 s, which catches a deleted file and a swapped stick.
