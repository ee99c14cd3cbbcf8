# An upload that had stopped held a phone for a minute

**Found by** a model that tested [the new rules for uploads](../one-upload.md). No release had it.

**How it showed.** Two fronts fell silent, each during her upload, and an alert took 63 s on a fast link. On 128 kbit/s one cut of 4 s was enough, if it killed her connection. Release 0.8.0 took 8 and 9.5 s.

**Cause.** She left only one upload, although two replicas may be faulty. And she judged her link by a probe that she had timed while it was full or cut.

**Fix.** She leaves two. An upload that has not moved for twice its usual step, and at least 3 s, goes to any line that answers, unless her link has lost a handshake. The two cases now take 6 and 9 s.

**Cost.** A crowd on a full link throws a few more uploads away.

**Tests.** `two_fronts_that_fall_silent_during_her_upload_do_not_make_her_late` and `nor_does_one_on_a_thin_link_hold_her_for_long`.

## In a crowd

A model that timed restarts found a second fault of the same rules. A phone queued at a replica that lacked her question, and took that wait for a slow link. So she held her upload back for a replica that had it, which the crowd's word forbade her to dial. She waited until that word ended.
A wait that came with notices now says nothing of her link, and in a crowd she uploads where she is. No simulation shows this one yet.
