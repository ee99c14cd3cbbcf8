# A reply that is accepted between two leaves enrolled erased keys

**Found by** a model, while fixing [earlier-reply-undoes-leave](earlier-reply-undoes-leave.md).

**How it showed.** She answers a second slip and then leaves, which makes two leave codes. Only the first has come when the organizer enters her reply by hand. She counts as enrolled until the second comes.

**Why the agent cannot tell.** A leave code depends only on her key and its own pair. A reply depends only on her key, the slip and fresh randomness. So "answered, then left" and "left, then answered" give the agent the same bytes, and [the second must enrol her](member-app-leave-voids-new-invitation.md).

**Fix.** Enrolments that end together have [one code](../joint-leave.md). The agent keeps it for replies that come later.

At first a phone made that code only once a notice had shown that the agent reads it, since an agent of 0.6.0 did not. Those agents are no longer supported, so it always does.

**Not covered.** Codes that an older phone has already made stay separate, and the two histories above prove that no agent can be right about them. So does [a leave of over 11 enrolments](leave-posts-in-a-burst.md).

**Tests.** `a_reply_that_is_accepted_after_her_leave_enrols_no_erased_keys`, and on real processes `a_reply_that_is_accepted_after_any_of_her_leave_codes_enrols_no_erased_keys`.
