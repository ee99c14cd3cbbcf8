# A new layout filled the relays' memory for questions

**Found by** a model that tested crowds of phones.

**How it showed.** The administrator adds an organizer. In the minutes before the new layout began, all six replicas refused phones that started or reconnected. In two runs with 2,400 phones, 331 and 567 notifications were late, the worst by 48 s.
Those runs gave two minutes' notice. With the usual 20, relays would have been full for about ten.

**Cause.** Each phone uploads a second question ahead of the change. Both layouts counted against one limit, which in a city is 1.51 times the usual load. A question that was not yet needed had the same right to it as one that was.

**Fix.** Each layout's questions have the whole limit. When together they exceed it, those that nothing reads are parked on disk, and the next reading opens one again. [The design](../room-for-questions.md) has the choices.

**Cost.** In a city about half of the new layout's questions are read from the disk at its first pages, which is 1.6 GB for each relay. A parked question whose file has gone must be uploaded then.

**Tests.** `a_phone_can_return_while_the_others_have_asked_for_a_coming_layout`, `questions_that_waited_on_disk_answer_the_first_page_of_their_layout` and the two after it.
