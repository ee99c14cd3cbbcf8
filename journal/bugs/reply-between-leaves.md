# A reply that is accepted between two leaves enrols erased keys (open)

**Found by** a model, while fixing [earlier-reply-undoes-leave](earlier-reply-undoes-leave.md).

**How it shows.** She answers a second slip and then leaves, which makes two leave codes. Only the first has come when the organizer enters her reply by hand. She counts as enrolled until the second comes.

**Why the agent cannot tell.** A leave code depends only on her key and its own pair. A reply depends only on her key, the slip and fresh randomness. So "answered, then left" and "left, then answered" give the agent the same bytes, and [the second must enrol her](member-app-leave-voids-new-invitation.md).

**Fix.** Enrolments that end together have [one code](../joint-leave.md). The agent keeps it for replies that come later.

**What is left.** A phone of 0.6.0 still makes two codes. So does one that has had no notice since its agent was upgraded.

**Checked by a second model.** The two histories above prove that no agent can be right about a phone of 0.6.0. A newer phone with no notice reads the same pages whether its agent was upgraded or not.
An agent of 0.6.0 needs the two codes, so the phone must make them in both cases. A joint code beside them would not end it, since a single one can still come first.

**Test.** `a_reply_that_is_accepted_after_her_leave_enrols_no_erased_keys` has a joint code. `a_reply_that_is_accepted_between_her_two_leaves_enrols_no_erased_keys` has two, and is expected to fail.
