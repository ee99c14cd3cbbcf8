# Open: a new layout fills the relays' memory for questions

**Found by** a model that tested crowds of phones.

**How it shows.** The administrator adds an organizer. In the minutes before the new layout begins, all six replicas refuse phones that start or reconnect. In two runs with 2,400 phones, 331 and 567 notifications were late, the worst by 48 s.
Those runs gave two minutes' notice. With the usual 20, relays would be full for about ten.

**Cause.** Each phone uploads a second question ahead of the change. `Scope::Questions` counts both layouts against one limit, which in a city is 1.51 times the usual load. A question that is not yet needed has the same right to it as one that is.

**Untried cure.** Keep a coming layout's questions on disk only, and decode each when its first page comes. Or let a question for the layout in force push out one that is not.

**Test.** `a_phone_can_return_while_the_others_have_asked_for_a_coming_layout`, which is expected to fail.
