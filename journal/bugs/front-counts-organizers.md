# Relays see about how many organizers she follows (open)

**Found by** a model reading the threat model.

**How it showed.** A light reader makes one sharing for every two organizers, and shares afresh when she joins one.

**Cause.** Sharings follow her enrolments.

**Why it is open.** Each way to close it breaks the 10 s, or the data that she agreed to.

*The count.* Relays cannot tell a real column from cover, so an answer cannot be shorter for cover. Each of her k organizers may send in any page, and she must have that within 10 s. So she receives at least k columns a page, under any scheme.
If her traffic is not to depend on k, every phone must receive as much as the one that follows most. Nothing limits that, and for 300 organizers it is 1.3 GB a day, or half of what whole reads take.

| Short of that | Cost | What still shows |
| --- | --- | --- |
| Pad everyone to four organizers | Twice the data and subscriptions. A city's relay would have 90,000, over its limit of 80,000 | Five or more |
| Round sharings up to a power of two | Up to twice the data, for those with five or more | The rough count. Two and three still differ |
| Use another front for each sharing | More replicas see her address | The count, to her network and to any two fronts |
| Read two organizers at a time, in turn | Unread pages pile up without end | Nothing |

*A join.* A channel can be read only after a new sharing, which her front sees. To hide it, every phone must share afresh on a schedule, and a join must wait for the next time. Keeping the 10 s takes 4.5 kB at every page, or about 100 MB a day, and 11,000 Subscribes a second at a front that takes 6,250. Today's schedule would hold her new alerts for up to 3.5 hours.

Whole reads, and the whole pace, which is the default, show neither.

**Test.** `relays_cannot_tell_whether_she_follows_a_third_organizer`, an expected failure.

**A second reading,** by another model and with no code: the bound of k columns holds. A fix needs padding for all, so it is a redesign.
