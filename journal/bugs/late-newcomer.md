# Nothing was saved while a shard waited for a newcomer

**Found by** a model testing the core.

**How it showed.** A replacement takes effect before its relay is started, and the old replicas go on. No alert counted as saved, and one of several columns never came.

**Cause.** The pages [go on naming the version before](plan-after-deaths.md), and replicas hash her columns under that. The agent hashed under the version of her invite.
So every receipt seemed to show fakes in her columns, and every run began again. That note's "agents know nothing of it" was the mistake: its tests counted pages, and sent no alert.

**Fix.** She hashes under the version that the receipt names, if the two differ only in their relays. `Directory::differs_only_in_relays` is the one rule for both the replica and the agent.

| Option | Verdict |
| --- | --- |
| The invite names the version that the page will | On paper only. The leader decides that when it proposes, by whom it then hears, so a change of mind would cost a round |
| Leave the version out of the hash | On paper only. It changes receipts, and the version is what fixes the layout |
| **Hash under the named version** | Chosen. No format changes |

**Cost.** A second hash of each offer while a shard waits.

**What it leaves.** Light readers need a majority of the listed replicas, which is a bug of its own: `light-readers-await-newcomer`.

**Test.** `alerts_are_saved_and_shown_while_the_old_replicas_wait_for_a_newcomer`, on real processes.
