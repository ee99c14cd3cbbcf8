# The fallback on whole pages counted data that never came

**Found by** a model, as a lead. We then showed it in the phone's simulation.

**How it showed.** A light reader with no team used up her spare data on fewer pages than it covers.

**Cause.** Each request is paid for before it is sent, at the widest layout's size, so that a kill cannot refill the day's data. Nothing came back for pages that were refused, left out or smaller.

**Fix.** When a request ends, she gets back what did not come. A page that was broken off counts whole. After a bad page she gets nothing back, since the rest may have come behind it.

**Test.** `pages_that_a_source_leaves_out_of_its_answer_take_none_of_that`.
