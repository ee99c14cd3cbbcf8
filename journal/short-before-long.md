# Letting a short alert pass a long one

## The problem

A channel carries one column of 204 bytes every 4 s, and the longest text takes over 20 columns. [Recorded loads](bugs/short-waits-behind-long.md) had short alerts that waited 53 to 199 s behind such texts.
The stream's format already lets a run be interrupted, so only the order had to change. The long text must still end, within the 128 pages that a reader looks back.

## Options

Only the last was built. The others were worked through on paper.

| Option | Against |
| --- | --- |
| Shortest first | A stream of short alerts starves a long one for ever. "All clear" also passes "Leave the building now", if that is a few words longer |
| A deadline: the time of sending, plus twice the time that the text needs | It fails just when it matters. After an outage of five minutes, or behind five long texts, every long one is overdue, and a new short one waits for them all |
| The same, counted in columns served | An outage no longer matters, but the third of five long texts is still overdue before it starts |
| A column each in turn | A short text waits a page for each long one, and every unfinished run ages towards the look-back. The writer's order would have to change with each column, where all its planning assumes a fixed one |
| Count all of an alert's bytes in the channel, records included | It would reorder the lists of a citywide alert, and lengthen the wait of the largest, which sets the p99 |
| **Waves.** An alert's place is twice its text's length, plus the columns of all that has passed another so far | A long text that has let its share pass goes on to its end, and short ones then wait as they did |

The first version charged an alert that passed only for one copy of its text. A model that tested it sent four short merged mailings to 400 people after a 600-byte alert, which then took 145 to 169 s in place of 16. So an alert now passes only those that have the patience for all its columns, and is charged for them all. The test is `a_later_mailing_with_a_short_text_does_not_hold_up_a_longer_alert`.

The first guess was a deadline by the clock, since it needs no state. What mends it is to let only *passing* move the count on. Waiting, and being served, then cost a long text nothing of its patience, and what can pass it is still bounded.

Lengths are rounded up to a power of two, and to at least 2 columns, so ordinary alerts never change places. The factor of 2 lets 60 columns pass a text of the longest class. With its own 26 or so, it ends within the look-back. A factor of 4 would not.

## In the agent's tests

These count pages of one channel, with no faults.

| Case | Before | Now |
| --- | --- | --- |
| A short urgent alert behind 4,000 bytes | After the long text | In the next two pages |
| A short alert to 12 people, sent 25 pages into three long ones | After all three | Within three pages |
| A long text beside two new short ones in every page | | It ends within 100 pages |

The place is kept beside the arrival's number in the same 16 bytes, so a mailing needs no more memory.
