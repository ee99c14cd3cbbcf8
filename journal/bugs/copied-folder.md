# K2 and K3: a folder that was put back went unnoticed, or dialled round its proxy

**Since 0.6.0** the count is in [the tally](../whole-store.md), and `disk-snapshot` is [a stated limit](../store-limits.md).

**Found by** the model that built [stamps](../copied-folders.md), and shown on real processes by a model testing under load.

**How it showed.** A phone was cut off while no relay answered, and an older folder was put back. The phone got alerts again. A folder from before the proxy
dialled every relay, to learn that it was old.

**Cause.** Relays were the only witnesses.

**Fix.** Two witnesses that had each been set aside cover each other's gaps (`store/witness.rs`).

- A file outside the folder follows the store's count of commits. It is written before a change is answered, and synced for a cut-off.
- The store and that file each note their own file's birth time, which no program that copies files can keep.

| Put back | Shown by |
| --- | --- |
| The folder, or `agent.db` | The witness is ahead |
| The whole home folder, or the folder on another computer | The store is a copy, and the witness is a copy or missing |
| A copy that lacks nothing | Nothing: the witness is no copy, and agrees |

All this comes before the first link. The agent then acts as a restored one, so with no proxy it dials nobody, unless the witness says that there was none.

**What cannot be fixed.** A snapshot of the whole disk brings back every bit that the agent can read. That state is the very one from which an honest
restart must dial and send, so the agent cannot dial in one case and not in the other. Once it dials, only a relay that heard of the change can tell it.
Refusing cut-offs until a relay had heard would leave the stolen phone enrolled in both cases. Overwriting both files in place is the same as a snapshot.

**Cost.** One small write for each commit. A folder that is moved to another computer, or copied with its home folder, needs a review though it lacks nothing.

**Tests.** `regressions/agent_store/copies.rs`, whose last test is expected to fail. The older test of a copied folder now deletes the witness, so that it still tests the relays.
