# A leave posted several codes at once

**Found by** a model testing the clients.

**How it showed.** A member who had been invited three times left, and a relay got three posts at once. A join gives it one.

**Cause.** Each enrolment has a leave code, and each code made its own attempt.

**Fix.** The codes of enrolments in use share one attempt's three posts, and each gets copies of its own later. Those of replaced enrolments first go days later. Plain spacing was rejected, since a phone that has left may never run again.

**Cost.** Until the phone runs again an hour or two later, a household's code may be at only one relay. A leave for more than three enrolments in use takes more than three posts, which relays can tell if they compare notes.

**Test.** `a_leave_posts_as_a_join_does_and_each_code_gets_all_its_copies_later`.
