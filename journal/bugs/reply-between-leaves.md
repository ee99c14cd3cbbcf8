# A reply that is accepted between two leaves enrols erased keys (open)

**Found by** a model, while fixing [earlier-reply-undoes-leave](earlier-reply-undoes-leave.md).

**How it shows.** She answers a second slip and then leaves, which makes two leave codes. Only the first has come when the organizer enters her reply by hand. She counts as enrolled until the second comes.

**Why the agent cannot tell.** A leave code depends only on her key and its own pair. A reply depends only on her key, the slip and fresh randomness. So "answered, then left" and "left, then answered" give the agent the same bytes, and [the second must enrol her](member-app-leave-voids-new-invitation.md).

**Left to try.** A new format of leave code could name the phone's other replies. It would not help phones of earlier releases.

**Test.** `a_reply_that_is_accepted_between_her_two_leaves_enrols_no_erased_keys`, expected to fail. It also checks that the second leave ends the enrolment.
