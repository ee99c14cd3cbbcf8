# A leave posts several codes at once (open)

**Found by** a model testing the clients.

**How it showed.** A member who had been invited three times left, and a relay got three posts at once. A join gives it one.

**Cause.** Each enrolment has a leave code, and each code made its own attempt.

**A first fix was undone.** The codes of enrolments in use shared one attempt's three posts, and those of replaced enrolments first went days later. A model testing that found two lost leaves, since a phone that has left may never run again:

- With one relay of four down, one person of a household of three had her code at no relay, in six runs of six.
- After a restore, the agent needed the code of the replaced enrolment, which had not gone.

**Fix.** Enrolments that end together have [one code](../joint-leave.md), which fits one post.

**What is left.** A leave of over 11 enrolments takes a second code. A phone that has had no notice since its agent was upgraded from 0.6.0 makes one for each.

**Test.** `a_leave_posts_as_a_join_does`. Two tests of what is left are expected to fail: `a_leave_of_twelve_enrolments_posts_as_a_join_does` and `a_leave_posts_as_a_join_does_if_her_only_notices_came_from_release_0_6_0`.

**A second reading,** by another model and with no code: what is left needs a larger post or a delayed code, and delay has lost leaves. That is a cost, and no proof.
