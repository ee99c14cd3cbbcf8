# N7: a commit that failed was taken for undone

**Found by** three models, testing the send path, testing under load, and reading SQLite.

**How it showed.** One sync failed. The send got an error, its keyed retry got "accepted", and the alert never went and was
overwritten. In the same way a replaced phone went on reading, and a former member got a group's alerts.

**Cause.** SQLite ends a commit by emptying its journal and syncing that. If this sync fails it reports an error, although the commit
stands. Every caller left its memory as it was.

**Fix.** All access goes through `store/access.rs`, with one rule: a write that returns an error has not happened, unless the store has a *fault*.

- Each commit flips a bit in the file's header. After a failure the store reads the bit. If it is as before, the error is true.
- If it has flipped, a second commit makes the first one last, and the caller is told of success.
- If that fails too, or the bit cannot be read, the store has a fault and refuses everything. Before its next piece of work the worker
  forgets the roster, the keys and the outbox, and reads them as at a start (`worker/reload.rs`). The next transaction syncs even if it
  changes nothing, so a repeat is never answered from rows that a power cut could take.
- After a failed write, no later one in that transaction runs. SQLite may have ended it, and would commit each by itself.

Two simpler cures were set aside on paper. An agent that stops comes back locked, and sends nothing until someone types the passphrase.
One that reloads after every failed commit would, on a disk that keeps failing, lose its progress each second and send the same people
their alert for ever.

**Cost.** One more page in each commit, and no more syncs. A reload is a crash to the outbox, so up to a second's progress is sent again.

**Test.** `worker/tests/faults.rs` fails each read, write, truncation and sync of four kinds of work in turn, once and for good, and compares
with the phones and with a restart.
