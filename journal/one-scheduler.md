# The reader as one scheduler

**Problem.** One struct held 37 fields, and 17 files changed them. Whole reads and subscriptions each had a loop, with its own copy of the rules for being level, searching and dozing. Parts told each other things by setting flags.

| Option | Outcome |
| --- | --- |
| A trait for sources, with one policy for all ranges | Not built. A feed takes one range, when it is opened, and sends it backwards. A subscription takes many at any time. One policy would change what crowds ask of relays, and the city's restart has no room for that |
| **One loop, with a policy for each kind of backlog** | Chosen |

The cursor, the clock's check, repairs and the search each own their state now. What all parts share has 11 fields, and nothing about which pages the phone has. Feeds return what happened and what they can do about a range, and subscriptions return what relays claim.

## How we knew that nothing changed

Passing tests would have allowed any change that still meets their limits. So for a while each simulated connection logged, as it closed, the time, the last request, dial and frame, and the bytes each way. That gave 136,000 lines from 211 tests.

Before and after, 209 tests had the same lines, so even the coins were drawn in the same order. The other two differ in 24 lines. Both have a dozing subscriber, and we put it down to the one intended change: like a whole reader, she now forgives old failures when she wakes.
