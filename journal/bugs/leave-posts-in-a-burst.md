# A leave posts several codes at once (open in part)

**Found by** a model testing the clients.

**How it showed.** A member who had been invited three times left, and a relay got three posts at once. A join gives it one.

**Cause.** Each enrolment has a leave code, and each code made its own attempt.

**A first fix was undone.** The codes of enrolments in use shared one attempt's three posts, and those of replaced enrolments first went days later. A model testing that found two lost leaves, since a phone that has left may never run again:

- With one relay of four down, one person of a household of three had her code at no relay, in six runs of six.
- After a restore, the agent needed the code of the replaced enrolment, which had not gone.

**Fix.** Enrolments that end together have [one code](../joint-leave.md), which fits one post.

A phone used to wait for a notice before it made such a code, for the sake of agents of 0.6.0. It no longer does.

**What is left.** A leave of over 11 enrolments takes a second code. If one person's enrolments are split between the two, [a reply can be entered between them](reply-between-leaves.md).

**Tests.** `a_leave_posts_as_a_join_does` and `a_leave_posts_as_a_join_does_before_any_notice_has_come`. `a_leave_of_twelve_enrolments_posts_as_a_join_does` is expected to fail.

**A second reading,** by another model and with no code: what is left needs a larger post or a delayed code, and delay has lost leaves. That is a cost, and no proof.
