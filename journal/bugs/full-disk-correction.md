# K1: after a full disk and a crash, a correction missed people who had the original

**Found by** the project's own review, and shown by a model testing the whole system.

**How it showed.** The cancel said that nobody had it, and the correction was refused as needless.

**Cause.** A full disk must not stop an accepted alert, so it went without the note of who may have it, and nothing remembered that.

**Fix.** An empty file says that the store is ahead of the offers. It is deleted when that write fails, which a full disk allows, and made again after a flush. An agent that starts without it takes every open alert whose time has come to have reached everyone.

**Cost.** After such a crash, and at the first start after an upgrade, a correction goes to more people than it need. If the file cannot be deleted either, alerts wait.

**Test.** `a_correction_misses_nobody_who_was_sent_the_original_while_the_disk_was_full` in `worker/tests/corrections.rs`.

A rota's leader that publishes an original late has [its own entry](rota-late-original.md).
