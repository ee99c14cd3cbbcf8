# An agent that missed a receipt in each run never called its alert saved

**Found by** a model reading the tests that [the cure for fakes](fakes-without-receipts.md) had weakened.

**How it showed.** A run that spanned a missed receipt saved nobody and went again. If her link failed once within every run, the alert repeated until it expired. No liar was needed.

**Cause.** Only a page's receipt shows that it had no fakes in her columns, and a receipt that she had skipped was gone for good.

**Fix.** The links fetch skipped receipts in the background, with the new frame `Recall`. Every agent does so, whether or not it is sending.
Each outcome tells the worker which pages are checked, as one range, so a notice that a busy worker drops is no gap either.
A run that is published waits for its pages to be checked, and is then saved with no repeat. It goes again only if one had fakes or was given up.

| Option | Verdict |
| --- | --- |
| Fetch in order, ahead of new receipts | It [collapsed thin links](../thin-links.md) |
| Each receipt names the last page that held any of her columns | On paper only. One receipt would close a gap of any length, but the log, the archive and receipts all change |
| Agents sign their offers, and replicas check that | On paper only. It ends fakes altogether, for a signature check per organizer, shard and page, and a new log format |
| Count a repeat as saved whatever it spans | A liar could hide both runs |
| **Fetch in the background, two at a time** | Chosen |

**Cost.** After an outage an agent fetches the receipts that it missed, and a relay works each old one out from its archive. None is asked for while her link is crowded.
A relay of 0.6.0 ends a link on the new frame, so relays are upgraded first.

At first a receipt was given up 128 pages later, which left [long-gaps-repeat](long-gaps-repeat.md).

**On real processes** a model that had not written it cut the agent off for 18 s after every six pages. 0.6.0 showed a long text at 61 s, and had not called it saved at 180 s. With the fix it was saved at 61 s.
It also found that a recalled receipt was compared only with the hash under her invite's version, so that her own offer passed for fakes [while a newcomer was late](late-newcomer.md). She now keeps both hashes.

**Tests.** `so_it_is_however_far_apart_her_turns_are` and `a_long_text_ends_although_her_turns_are_far_apart` are as strict as in 0.5.0 again, with benches that stand in for the fetching.
`missed_receipts_are_fetched_though_a_replica_withholds_them` and its neighbours play the real links.
