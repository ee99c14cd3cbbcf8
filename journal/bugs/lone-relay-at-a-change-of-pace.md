# A relay that was cut off at a change of pace held phones back (fixed)

**Found by** a recorded load with both kinds of subscriber, seed 9102. The pace went from light to whole while one relay was cut from the others. Three phones got no page until the cut healed 16 s later, and blamed nobody.

**Cause.** A reader that has just started, as it does when the member answers its question, has no page to tell it the pace. It goes by the last relay's word.

1. By the clock the pace is whole, so it opens a feed at its first relay, which is the lone one. That relay's newest page is light, so the phone subscribes.
2. The lone relay has no partners, so another is her front. That one says that the next page is whole, so she goes back to 1.

Both relays told the truth. One relay that changed its word was left, but two that took turns were not, and each turn began its deadlines afresh. It lasted as long as the cut, with dials all the while.

**A wrong guess.** The first simulated test left one replica behind without cutting its links, and passed. Such a replica borrows pages as a front, and so contradicts itself.

| Option | Result |
| --- | --- |
| On paper: ignore a word about a page that she has already | It fails when she was away, and so lacks the lone relay's newest page too |
| On paper: believe the later version | One liar could then keep her from a version that is published late |
| Taken: when a word names another layout than the last, with no page between, rest the last word's relay | The longest wait is 2.4 s. If that relay was right, she loses one more turn |

`a_replica_that_is_cut_off_at_a_change_of_pace_holds_no_phone_back` tests it for light and encrypted readers. Without the fix, 6 of 36 simulated light readers never got a page, and made 65 to 127 dials.
The change from whole to light did not have the bug. We did not try 0.7.0.
