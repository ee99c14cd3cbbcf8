# After a restart, phones uploaded questions that relays had on disk

**Found by** a model that tested crowds.

**How it showed.** All six relays were restarted with their disks whole. About 45% of 600 phones sent their question again, which made 21 kB for each phone, and fronts passed each on.

**Cause.** In an outage a phone failed at every replica, and then took whichever answered first. It sent the bytes to any front that it had not given them. The front forwarded them without asking the partner.

**Fix.** A front gets the hash first, and so does a partner. In an outage she dials her own pair before each other replica. [The design](../going-back-to-her-pair.md) has the rest.
Phones now sent 6.8 kB each, and relays stored no new copy.

**Cost.** A new question takes one more round trip to the front, and one between the relays. The front encodes it again for the partner. While replicas refuse, she dials twice as often.

**Tests.** `after_an_outage_of_all_she_asks_her_own_pair_and_uploads_nothing`, `she_does_not_wait_for_a_pair_that_stays_away_or_holds_her_up` and `a_partner_that_has_a_question_is_not_sent_it_by_a_front_to_which_it_is_new`.
