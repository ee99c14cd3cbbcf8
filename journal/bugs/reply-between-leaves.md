# A reply that is accepted between two leaves enrols erased keys (open)

**Found by** a model, while fixing [earlier-reply-undoes-leave](earlier-reply-undoes-leave.md).

**How it shows.** She answers a second slip and then leaves, which makes two leave codes. Only the first has come when the organizer enters her reply by hand. She counts as enrolled until the second comes.

**Why the agent cannot tell.** A leave code depends only on her key and its own pair. A reply depends only on her key, the slip and fresh randomness. So "answered, then left" and "left, then answered" give the agent the same bytes, and [the second must enrol her](member-app-leave-voids-new-invitation.md).

**Fix.** Enrolments that end together have [one code](../joint-leave.md). The agent keeps it for replies that come later.

**What is left.** A phone of 0.6.0 still makes two codes. So does one that has had no notice since its agent was upgraded.

**Test.** `a_reply_that_is_accepted_after_her_leave_enrols_no_erased_keys` has a joint code. `a_reply_that_is_accepted_between_her_two_leaves_enrols_no_erased_keys` has two, and is expected to fail.
